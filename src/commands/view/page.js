// Asks for the team's state once a second, and draws it. `content.rs` has judged and worded all of it.

import * as mesh from "./mesh.js";
import { chart, html, percent, show, size, span, table } from "./parts.js";

const [REFRESH_MS, ANSWER_MS, HISTORY_MS] = [1e3, 5e3, 600e3];
const CLASSES = { header_bytes: "headers", control_bytes: "control", urgent_bytes: "time-sensitive", bulk_bytes: "bulk" };
const HEADINGS = {
  nodes: ["Node", "Role", "State", "As of", "Version", "Waiting", "Drain", "Links, with loss"],
  claims: ["Task", "State", "Node", "Fence"],
  wants: ["Node", "Type", "Keys"],
  transfers: ["Type", "File", "ID", "Size", "From", "To", "Done", "State"],
};
// A table starts with so many rows, and each click shows more.
const ROWS = 50;

// The charts' samples, each node's last two words that were some seconds apart, and the tables' lengths. They outlast a reload.
let kept = JSON.parse(sessionStorage.getItem("kept"));
addEventListener("pagehide", () => sessionStorage.setItem("kept", JSON.stringify(kept)));
let [last, answeredAt] = [null, null];

const alert = (lines) => show("alerts", lines.map((line) => html("p", {}, line)));
const widthOf = (id) => document.getElementById(id).clientWidth;

function record(samples, time, values) {
  samples.push({ time, values });
  while (samples[0].time < time - HISTORY_MS) samples.shift();
}

function airShares(nodes, now, rate) {
  const pairs = nodes.flatMap((node) => {
    const word = { counts: Object.keys(CLASSES).map((key) => node[key]), time: now - node.age_ms };
    const key = `of ${node.node}`;
    const [, before] = kept.words[key] ?? [];
    if (!before || word.time - before.time > 3 * REFRESH_MS) kept.words[key] = [before, word];
    return kept.words[key][0] ? [kept.words[key]] : [];
  });
  kept.counted = pairs.length;
  // A restart sets a node's counts back.
  const share = (at, [first, second]) => Math.max(0, second.counts[at] - first.counts[at]) * 8e3 / (second.time - first.time) / rate;
  return pairs.length ? Object.values(CLASSES).map((name, at) => [name, pairs.reduce((sum, pair) => sum + share(at, pair), 0)]) : [];
}

function sample({ team, node, nodes, rate_bps }, now) {
  const of = JSON.stringify([team, node]);
  if (kept?.of !== of) kept = { of, backlogs: [], air: [], words: {}, lengths: {} };
  const current = nodes.filter((it) => it.state === "up" && it.age_ms !== null);
  const backlogs = current.map((it) => [it.label, it.waiting.reduce((sum, { bytes }) => sum + bytes, 0)]);
  record(kept.backlogs, now, backlogs);
  record(kept.air, now, airShares(current, now, rate_bps));
}

function render({ team, node, nodes, links, alarms, problems, census, rows }) {
  document.title = `Team ${team}`;
  show("title", html("span", {}, `Team ${team}, as ${nodes.find((it) => it.node === node)?.label ?? "a retired node"} sees it`));
  alert([...alarms, ...problems]);
  show("census", census);
  document.getElementById("picture").classList.toggle("wide", nodes.length > mesh.CROWD);
  show("mesh", mesh.draw(nodes, links, node, widthOf("mesh")));
  show("backlogs", chart(kept.backlogs, size, 1e3, widthOf("backlogs")));
  show("counted", kept.counted < nodes.length ? `from ${kept.counted} of ${nodes.length} nodes` : "");
  show("air", chart(kept.air, percent, 0.1, widthOf("air")));
  for (const [id, headings] of Object.entries(HEADINGS)) {
    show(id, rows[id] ? table(headings, rows[id], kept.lengths[id] ?? ROWS) : "Files are held up.");
  }
}

addEventListener("click", ({ target }) => {
  const id = target.closest("button")?.closest("[id]").id;
  if (!id) return;
  kept.lengths[id] = (kept.lengths[id] ?? ROWS) * 4;
  if (!document.body.className) render(last);
});

async function ask() {
  const answer = await fetch("team.json", { signal: AbortSignal.timeout(ANSWER_MS) }).catch(() => null);
  if (!answer) throw new Error("rille view does not answer. It may have been stopped.");
  if (!answer.ok) throw new Error(await answer.text());
  return answer.json();
}

async function refresh() {
  try {
    last = await ask();
    sample(last, answeredAt = Date.now());
    render(last);
    document.body.className = "";
  } catch (cause) {
    alert([`${answeredAt ? `This page is ${span(Date.now() - answeredAt)} old` : "There is no data"}: ${cause.message}`]);
    document.querySelectorAll("#nodes td:is([data-heading=State], [data-heading='As of'])").forEach((cell) => cell.replaceChildren("unknown"));
    document.body.className = "stale";
  }
  setTimeout(refresh, REFRESH_MS);
}

refresh();
