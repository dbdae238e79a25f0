// Who hears whom: the links that are up and that have gone, and a picture of them.

import { size, svg } from "./parts.js";

const [WIDTH, HEIGHT, MARGIN] = [600, 340, 40];
const POOR_LOSS = 0.25;
// A link that has gone is shown for this long, or for as long as an end of it is out of reach.
const GONE_MS = 120e3;
// The rounds of the layout. It has settled by then with 128 nodes.
const ROUNDS = 200;

const links = new Map();
let layout = { of: "", places: new Map() };

// Follows the nodes' latest word. Marks each node that `me` has a way to, and returns the links.
export function follow(nodes, me, now) {
  const byName = new Map(nodes.map((node) => [node.node, node]));
  for (const node of nodes) {
    for (const { node: other } of node.hears.filter((heard) => byName.has(heard.node))) {
      const ends = [node.node, other].sort();
      const key = JSON.stringify(ends);
      if (!links.has(key)) links.set(key, { ends, upAt: now - node.age_ms });
    }
  }
  for (const [key, link] of links) {
    const [newer, older] = link.ends.map((name) => byName.get(name)).sort((a, b) => (a?.age_ms ?? Infinity) - (b?.age_ms ?? Infinity));
    if (!older) { links.delete(key); continue; }
    const [there, back] = [[newer, older], [older, newer]].map(([listener, sender]) => listener.hears.find((it) => it.node === sender.node));
    const isOneWay = older.age_ms !== null && !back && !older.hears_more;
    link.isUp = Boolean(there || (back && newer.hears_more));
    link.isUnlisted = !link.isUp && newer.hears_more > 0;
    link.isPoor = isOneWay || Math.max(there?.loss ?? 0, back?.loss ?? 0) >= POOR_LOSS;
    if (link.isUp) link.upAt = now - newer.age_ms;
  }
  const reached = hops(me, [...links.values()].filter((link) => link.isUp));
  nodes.forEach((node) => { node.isReached = reached.has(node.node); });
  return [...links.values()].flatMap((link) => {
    const ends = link.ends.filter((name) => reached.has(name)).length;
    if (link.isUnlisted || (!link.isUp && ends === 2 && now - link.upAt > GONE_MS)) return [];
    return { ...link, isBorder: ends === 1, state: !link.isUp ? "gone" : ends === 0 ? "unknown" : link.isPoor ? "poor" : "up" };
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

export function draw(nodes, shown, me) {
  const names = nodes.map((node) => node.node);
  const of = JSON.stringify([names, shown.map((link) => link.ends)]);
  if (layout.of !== of) layout = { of, places: arrange(names, shown) };
  const isCrowded = nodes.length > 16;
  const lines = shown.map(({ ends, state }) => {
    const [[x1, y1], [x2, y2]] = ends.map((name) => layout.places.get(name));
    return svg("line", { class: state, x1, y1, x2, y2 }, svg("title", {}, `${ends.join(" and ")}: ${state}`));
  });
  const dots = nodes.toSorted((a, b) => (b.role === "relay") - (a.role === "relay")).map((node) => svg("g",
    { class: node.node === me ? "me" : node.isReached ? "" : "old", transform: `translate(${layout.places.get(node.node)})` },
    svg("circle", { r: (isCrowded ? 5 : 9) - (node.role === "relay" ? 1 : 0) }, svg("title", {}, node.node)),
    // The names of dozens of relays would hide the robots'.
    isCrowded && node.role === "relay" ? [] : svg("text", { y: isCrowded ? -8 : -14 }, node.node),
    node.bytes && !isCrowded ? svg("text", { y: 24 }, size(node.bytes)) : []));
  return svg("svg", { class: isCrowded ? "mesh crowded" : "mesh", viewBox: `0 0 ${WIDTH} ${HEIGHT}` }, lines, dots);
}
