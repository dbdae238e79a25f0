// A picture of who hears whom.

import { svg } from "./parts.js";

// A larger team gets smaller dots, and the page's whole width.
export const CROWD = 16;
const [MARGIN, LABEL_HEIGHT] = [26, 14];
// The rounds of the layout's two steps. Both have settled by then with 128 nodes.
const ROUNDS = 100;
const LONGEST_LABEL = 24;

let layout = { of: "", points: [] };
const ruler = new OffscreenCanvas(1, 1).getContext("2d");
ruler.font = "bold 12px system-ui, sans-serif";

const sum = (values) => values.reduce((total, value) => total + value, 0);
const spread = (values) => Math.max(...values) - Math.min(...values);

// The hops between all nodes. Those without a way between them are put just beyond the furthest.
function distances(count, pairs) {
  const hops = Array.from({ length: count }, (_, from) => Array.from({ length: count }, (_, to) => from === to ? 0 : Infinity));
  for (const [a, b] of pairs) hops[a][b] = hops[b][a] = 1;
  hops.forEach((onward, via) => hops.forEach((row) => onward.forEach((rest, to) => { row[to] = Math.min(row[to], row[via] + rest); })));
  const apart = 1 + Math.max(...hops.flat().filter(Number.isFinite)) / 2;
  return hops.map((row) => row.map((it) => Number.isFinite(it) ? it : apart));
}

// Classical scaling, by power iteration: the two directions in which the nodes lie furthest apart. It never twists a grid.
function principalAxes(hops) {
  const squares = hops.map((row) => row.map((it) => it * it));
  const centred = (vector, mean = sum(vector) / vector.length) => vector.map((it) => it - mean);
  const dot = (a, b) => sum(a.map((it, at) => it * b[at]));
  const axes = [];
  for (const start of [Math.cos, Math.sin]) {
    let [axis, length] = [centred(hops.map((_, at) => start(at * 2.4))), 1];
    for (let round = 0; round < ROUNDS; round++) {
      // The added part keeps the direction from flipping where the hops fit no plane.
      let next = centred(squares.map((row, at) => -dot(row, axis) / 2 + axis[at] * hops.length / 4));
      for (const [first] of axes) next = ((share) => next.map((it, at) => it - share * first[at]))(dot(next, first));
      length = Math.hypot(...next) || 1;
      axis = next.map((it) => it / length);
    }
    axes.push([axis, Math.sqrt(length)]);
  }
  return hops.map((_, at) => axes.map(([axis, length]) => axis[at] * length));
}

// Stress majorisation: moves each node to where its distances best match its hops.
function arrange(count, pairs) {
  const hops = distances(count, pairs);
  const points = principalAxes(hops).map(([x, y], at) => [x + Math.cos(at * 2.4) / 20, y + Math.sin(at * 2.4) / 20]);
  for (let round = 0; round < ROUNDS && count > 1; round++) {
    points.forEach((point, index) => {
      let [x, y, weights] = [0, 0, 0];
      points.forEach((other, at) => {
        if (at === index) return;
        const wanted = hops[index][at];
        const [weight, stretch] = [wanted ** -2, wanted / (Math.hypot(point[0] - other[0], point[1] - other[1]) || 1)];
        x += weight * (other[0] + (point[0] - other[0]) * stretch);
        y += weight * (other[1] + (point[1] - other[1]) * stretch);
        weights += weight;
      });
      points[index] = [x / weights, y / weights];
    });
  }
  return points;
}

// The places in pixels, and the picture's height. On a phone its long side runs down the screen.
function fit(points, width) {
  const isUpright = width < 500;
  const axes = (isUpright ? [1, 0] : [0, 1]).map((axis) => points.map((point) => point[axis]));
  const [wide, high] = axes.map((values) => Math.max(spread(values), 1));
  const height = Math.min(Math.max(width * high / wide, 160, 60 * Math.sqrt(points.length)), isUpright ? 700 : points.length > CROWD ? 520 : 340);
  const [xs, ys] = axes.map((values, axis) => {
    const [room, extent, margin] = axis ? [height, high, MARGIN] : [width, wide, MARGIN * 1.6];
    const middle = Math.min(...values) + spread(values) / 2;
    // The first node lies to the left, or at the top.
    const sign = values[0] > middle ? -1 : 1;
    return values.map((value) => Math.round(room / 2 + sign * (value - middle) * (room - 2 * margin) / extent));
  });
  return [xs.map((x, at) => [x, ys[at]]), height];
}

// Puts each name on a free side of its dot, or else leaves it to the tooltip. That of a node with an alarm may cover dots.
function labels(nodes, places, me, width, radius) {
  const rank = (node) => node.state === "out-of-reach" || node.state === "one-way" ? Number(!node.witnesses.length) : node.node === me ? 0 : 2 + (node.role === "relay");
  const dots = [...places.values()].map(([x, y]) => ({ x, y: y + 4, half: radius - 2, high: radius - 2 }));
  const taken = [];
  return nodes.toSorted((a, b) => rank(a) - rank(b)).flatMap((node) => {
    const letters = [...node.label];
    const text = letters.length > LONGEST_LABEL ? [...letters.slice(0, 11), "\u2026", ...letters.slice(-12)].join("") : node.label;
    const [[centre, middle], half] = [places.get(node.node), ruler.measureText(text).width / 2 + 2];
    const [inside, aside] = [Math.min(Math.max(centre, half), width - half), half + radius + 2];
    const sides = [[inside, middle - radius - 4], [inside, middle + radius + 12], [centre + aside, middle + 4], [centre - aside, middle + 4]];
    const freeOf = (boxes) => sides.find(([x, y]) => x >= half && x <= width - half
      && boxes.every((box) => Math.abs(box.x - x) >= box.half + half || Math.abs(box.y - y) >= box.high + LABEL_HEIGHT / 2));
    const [x, y] = freeOf([...taken, ...dots]) ?? (rank(node) === 0 && freeOf(taken) || []);
    if (y === undefined) return [];
    taken.push({ x, y, half, high: LABEL_HEIGHT / 2 });
    return svg("text", { class: node.node === me ? "me" : node.state, x, y }, text);
  });
}

function line({ ends, state, evidence }, places) {
  const [[x1, y1], [x2, y2]] = ends.map((name) => places.get(name));
  const [x, y, angle] = [(x1 + 2 * x2) / 3, (y1 + 2 * y2) / 3, Math.atan2(y2 - y1, x2 - x1)];
  const barb = (turn) => `M${x},${y}l${-9 * Math.cos(angle + turn)},${-9 * Math.sin(angle + turn)}`;
  const arrow = state === "one-way" ? barb(0.5) + barb(-0.5) : "";
  return svg("path", { class: `link ${state}`, d: `M${x1},${y1}L${x2},${y2}${arrow}` }, svg("title", {}, evidence));
}

export function draw(nodes, links, me, width) {
  const names = nodes.map((node) => node.node);
  const pairs = links.map(({ ends }) => ends.map((name) => names.indexOf(name)).sort());
  const of = JSON.stringify([names, pairs]);
  if (layout.of !== of) layout = { of, points: arrange(names.length, pairs) };
  const [points, height] = fit(layout.points, width);
  const places = new Map(names.map((name, at) => [name, points[at]]));
  const radius = nodes.length > CROWD ? 6 : 9;
  const dots = nodes.map(({ state, role, evidence }, at) =>
    svg("circle", { class: state, cx: points[at][0], cy: points[at][1], r: radius - (role === "relay" ? 1.5 : 0) }, svg("title", {}, evidence)));
  const lines = links.toSorted((a, b) => (b.state === "up") - (a.state === "up")).map((link) => line(link, places));
  return svg("svg", { class: links.length > Math.max(60, 2 * nodes.length) ? "mesh dense" : "mesh", viewBox: `0 0 ${width} ${height}` },
    svg("g", {}, lines), svg("g", {}, dots), svg("g", {}, labels(nodes, places, me, width, radius)));
}
