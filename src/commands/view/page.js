// Asks for the team's state once a second, and fills the page with it.

import * as mesh from "./mesh.js";
import { chart, html, named, percent, size, span, table } from "./parts.js";

const [REFRESH_MS, ANSWER_MS, HISTORY_MS] = [1e3, 5e3, 600e3];
const CLASSES = { header_bytes: "headers", control_bytes: "control", urgent_bytes: "time-sensitive", bulk_bytes: "bulk" };

const history = { backlogs: [], air: [] };
// For each node, its last two words that were some seconds apart.
const words = new Map();
let answeredAt = null;

// What has not changed stays, and so does a selection in it.
function show(id, ...children) {
  const [before, after] = [document.getElementById(id), html("div", {}, children)];
  if (before.innerHTML !== after.innerHTML) before.replaceChildren(...after.childNodes);
}

const alert = (lines) => show("alerts", ...lines.map((line) => html("p", {}, line)));
const some = (names) => names.length > 6 ? `${names.slice(0, 5).join(", ")} and ${names.length - 5} more` : names.join(", ");
const backlog = (node) => node.waiting.map(({ type, bytes }) => `${size(bytes)} of ${named(type)}`).join(", ");

function record(samples, time, values) {
  samples.push({ time, values: new Map(values) });
  while (samples[0].time < time - HISTORY_MS) samples.shift();
  return samples;
}

function airShares(nodes, now, rate) {
  const pairs = nodes.flatMap((node) => {
    const word = { ...node, time: now - node.age_ms };
    const [, last] = words.get(node.node) ?? [];
    if (!last || word.time - last.time > 3 * REFRESH_MS) words.set(node.node, [last, word]);
    return words.get(node.node)[0] ? [words.get(node.node)] : [];
  });
  // A restart sets a node's counts back.
  const share = (key, [first, last]) => Math.max(0, last[key] - first[key]) * 8e3 / (last.time - first.time) / rate;
  return Object.entries(CLASSES).map(([key, name]) => [name, pairs.reduce((sum, pair) => sum + share(key, pair), 0)]);
}

function troubles(status, nodes, links, now) {
  const away = nodes.filter((node) => node.isAway);
  const isAway = (name) => away.some((node) => node.node === name);
  const gone = links.filter((link) => link.state === "gone" && link.isBorder);
  const owed = status.peers.filter((peer) => isAway(peer.node)).map((peer) => ({ ...peer, bytes: peer.owed_bytes.mission_critical + peer.owed_bytes.key }));
  const owing = nodes.filter((node) => !node.isAway && node.node !== status.node && isAway(node.slowest));
  const largest = (among) => among.filter((node) => node.bytes).sort((a, b) => b.bytes - a.bytes).slice(0, 2);
  const sentences = [
    `Out of reach: ${some(away.map((node) => named(node.node)))}.`,
    gone.length ? `Gone: ${some(gone.map(({ ends, upAt }) => `the link of ${ends.map(named).join(" and ")}, for ${span(now - upAt)}`))}.` : [],
    largest(owed).map((peer) => `${named(status.node)} holds ${size(peer.bytes)} for ${named(peer.node)}.`),
    largest(owing).map((node) => `${named(node.node)} holds ${backlog(node)}, and needs longest for ${named(node.slowest)}.`),
    largest(away).map((node) => `${named(node.node)} held ${backlog(node)}, ${span(node.age_ms)} ago.`),
  ];
  return away.length ? [sentences.flat().join(" ")] : [];
}

function silences(nodes) {
  const silent = nodes.filter((node) => !node.isAway && !mesh.isFresh(node)).sort((a, b) => b.age_ms - a.age_ms);
  const since = (node) => `${named(node.node)} ${node.age_ms === null ? "yet" : `for ${span(node.age_ms)}`}`;
  return silent.length ? [`No word from ${some(silent.map(since))}.`] : [];
}

function render({ status, nodes, claims, transfers }, now) {
  const roles = new Map([status, ...status.peers].map(({ node, role }) => [node, role]));
  nodes.forEach((node) => Object.assign(node, { role: roles.get(node.node), bytes: node.waiting.reduce((sum, it) => sum + it.bytes, 0) }));
  const links = mesh.follow(nodes, status.node, now);
  const current = nodes.filter((node) => !node.isAway && mesh.isFresh(node));

  document.title = `Team ${status.team}`;
  show("title", `Team ${named(status.team)}, as ${named(status.node)} sees it`);
  alert([...troubles(status, nodes, links, now), ...silences(nodes), ...status.problems]);
  show("mesh", mesh.draw(nodes, links, status.node));
  show("backlogs", chart(record(history.backlogs, now, current.map((node) => [node.node, node.bytes])), size, 1e3));
  show("air", chart(record(history.air, now, airShares(nodes.filter((node) => !node.isAway && node.age_ms !== null), now, status.rate_bps)), percent, 0.1));
  show("nodes", table(["Node", "Role", "As of", "Version", "Waiting", "Drain", "Hears, with loss"], nodes.map((node) => [
    named(node.node), node.role, node.age_ms === null ? "never" : `${span(node.age_ms)} ago`, node.version, backlog(node),
    node.slowest && `${span(node.drain_ms)} for ${named(node.slowest)}`,
    [...node.hears.map((it) => `${named(it.node)} ${percent(it.loss)}`), node.hears_more ? `${node.hears_more} more` : []].flat().join(", "),
  ]), (row) => current.includes(nodes[row]) ? "" : "old"));
  const open = claims.toSorted((a, b) => (b.state === "held") - (a.state === "held"));
  show("claims", table(["Task", "State", "Node", "Fence"], open.map((it) => [named(it.task), it.state, named(it.node), it.fence])));
  show("wants", table(["Node", "Type", "Keys"], (status.wants ?? []).map((it) =>
    [named(it.node), named(it.type), some([...it.keys, ...it.prefixes.map((prefix) => `${prefix}*`)].map(named))])));
  show("transfers", transfers === null ? "Files are held up." : table(["File", "From", "State", "Here"],
    transfers.map((it) => [named(it.name), named(it.origin), it.state, `${size(it.bytes)} of ${size(it.size)}`])));
}

async function refresh() {
  try {
    const answer = await fetch("team.json", { signal: AbortSignal.timeout(ANSWER_MS) });
    if (!answer.ok) throw new Error(await answer.text());
    render(await answer.json(), answeredAt = Date.now());
    document.body.className = "";
  } catch (cause) {
    alert([`${answeredAt ? `This page is ${span(Date.now() - answeredAt)} old` : "There is no data"}: ${cause.message}`]);
    document.querySelectorAll("#nodes td:nth-child(3)").forEach((age) => age.replaceChildren("unknown"));
    document.body.className = "stale";
  }
  setTimeout(refresh, REFRESH_MS);
}

refresh();
