// Who hears whom: the links that are up and that have gone, and a picture of them.

import { named, size, span, svg } from "./parts.js";

const [WIDTH, HEIGHT, MARGIN] = [600, 340, 40];
const POOR_LOSS = 0.25;
// A link that has gone is shown for this long, or for as long as an end of it is out of reach.
const GONE_MS = 120e3;
// The rounds of the layout. It has settled by then with 128 nodes.
const ROUNDS = 200;

const links = new Map();
let layout = { of: "", places: new Map() };

// A node's word counts as old after this long.
const OLD_MS = 30e3;
export const isFresh = (node) => node.age_ms !== null && node.age_ms < OLD_MS;

// What the latest words of a link's two ends say of it, or null if they say nothing.
function judge(link, ends, now) {
  const words = ends.map((node, end) => {
    const heard = node.hears.find((it) => it.node === ends[1 - end].node);
    return { heard, denies: !heard && node.age_ms !== null && !node.hears_more, at: now - node.age_ms, isFresh: isFresh(node) };
  });
  words.forEach(({ heard, denies, at }, end) => {
    if (heard) [link.heardAt[end], link.lostAt[end]] = [at, null];
    else if (denies && link.heardAt[end]) link.lostAt[end] ??= at;
  });
  // Only a word from after one end has lost the other shows that it still works one way.
  const claims = words.filter(({ heard, at }) => heard && at >= Math.max(...link.lostAt));
  if (!claims.length) return link.lostAt.some(Boolean) ? { state: "gone" } : null;
  const isDenied = words.some((word) => word.denies && word.isFresh);
  if (!claims.some((word) => word.isFresh)) return { state: "unknown", mayBeUp: !isDenied };
  return { state: isDenied || claims.some(({ heard }) => heard.loss >= POOR_LOSS) ? "poor" : "up", mayBeUp: true };
}

// Follows the nodes' latest word. Marks each node that `me` is known to have no way to, and returns the links.
export function follow(nodes, me, now) {
  const byName = new Map(nodes.map((node) => [node.node, node]));
  for (const node of nodes) {
    for (const { node: other } of node.hears) {
      const ends = [node.node, other].sort();
      const key = JSON.stringify(ends);
      if (!links.has(key)) links.set(key, { ends, heardAt: [0, 0], lostAt: [null, null] });
    }
  }
  const judged = [...links.values()].flatMap((link) => {
    const ends = link.ends.map((name) => byName.get(name));
    const verdict = ends.every(Boolean) && judge(link, ends, now);
    return verdict ? { ends: link.ends, upAt: Math.max(...link.heardAt), ...verdict } : [];
  });
  const reached = hops(me, judged.filter((link) => link.mayBeUp));
  // Anybody may be behind a node that has yet to speak.
  const isKnown = nodes.every((node) => node.age_ms !== null || !reached.has(node.node));
  nodes.forEach((node) => { node.isAway = isKnown && !reached.has(node.node); });
  return judged.flatMap((link) => {
    const ends = link.ends.filter((name) => !byName.get(name).isAway).length;
    if (link.state === "gone" && ends === 2 && now - link.upAt > GONE_MS) return [];
    return { ...link, isBorder: ends === 1, state: ends === 0 && link.state !== "gone" ? "unknown" : link.state };
  });
}

function hops(start, among) {
  const found = new Map([[start, 0]]);
  for (const [name, count] of found) {
    for (const { ends } of among) {
      if (ends.includes(name)) ends.filter((end) => !found.has(end)).forEach((end) => found.set(end, count + 1));
    }
  }
  return found;
}

// Stress majorisation: moves each node to where its distances best match its hops.
function arrange(names, shown) {
  const distances = names.map((name) => hops(name, shown));
  const apart = 1 + Math.max(...distances.flatMap((row) => [...row.values()])) / 2;
  const far = [...distances[0].keys()].at(-1);
  const points = names.map((_, index) => [(distances[index].get(far) ?? apart) + Math.cos(index * 2.4), Math.sin(index * 2.4)]);
  for (let round = 0; round < ROUNDS && names.length > 1; round++) {
    points.forEach((point, index) => {
      let [x, y, weights] = [0, 0, 0];
      points.forEach((other, at) => {
        if (at === index) return;
        // A little under the hops, so that a long line curls up to fit.
        const wanted = (distances[index].get(names[at]) ?? apart) ** 0.75;
        const [weight, stretch] = [wanted ** -2, wanted / (Math.hypot(point[0] - other[0], point[1] - other[1]) || 1)];
        x += weight * (other[0] + (point[0] - other[0]) * stretch);
        y += weight * (other[1] + (point[1] - other[1]) * stretch);
        weights += weight;
      });
      points[index] = [x / weights, y / weights];
    });
  }
  const fit = (axis, room) => {
    const values = points.map((point) => point[axis]);
    const [least, most] = [Math.min(...values), Math.max(...values)];
    return values.map((value) => room / 2 + (value - (least + most) / 2) * (room - 2 * MARGIN) / Math.max(most - least, 1));
  };
  const [xs, ys] = [fit(0, WIDTH), fit(1, HEIGHT)];
  return new Map(names.map((name, index) => [name, [xs[index], ys[index]]]));
}

// Long names tend to differ at their ends.
const shortened = ([...letters]) => (letters.length > 13 ? [...letters.slice(0, 5), "\u2026", ...letters.slice(-7)] : letters).join("");
const caption = (node) => node.age_ms === null ? "no word yet" : !isFresh(node) ? `${span(node.age_ms)} ago` : node.bytes ? size(node.bytes) : "";

export function draw(nodes, shown, me) {
  const names = nodes.map((node) => node.node);
  const of = JSON.stringify([names, shown.map((link) => link.ends)]);
  if (layout.of !== of) layout = { of, places: arrange(names, shown) };
  const isCrowded = nodes.length > 16;
  const lines = shown.map(({ ends, state }) => {
    const [[x1, y1], [x2, y2]] = ends.map((name) => layout.places.get(name));
    return svg("line", { class: state, x1, y1, x2, y2 }, svg("title", {}, `${ends.map(named).join(" and ")}: ${state}`));
  });
  const dots = nodes.toSorted((a, b) => (b.role === "relay") - (a.role === "relay")).map((node) => svg("g",
    { class: node.node === me ? "me" : isFresh(node) && !node.isAway ? "" : "old", transform: `translate(${layout.places.get(node.node)})` },
    svg("circle", { r: (isCrowded ? 5 : 9) - (node.role === "relay" ? 1 : 0) }, svg("title", {}, named(node.node))),
    // The names of dozens of relays would hide the robots'.
    isCrowded && node.role === "relay" ? [] : svg("text", { y: isCrowded ? -8 : -14 }, named(shortened(node.node))),
    isCrowded ? [] : svg("text", { y: 24 }, caption(node))));
  return svg("svg", { class: isCrowded ? "mesh crowded" : "mesh", viewBox: `0 0 ${WIDTH} ${HEIGHT}` }, lines, dots);
}
