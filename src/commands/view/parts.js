// Elements, numbers, tables and charts. Strings become text nodes, and never markup.

// Right-to-left words, with what is between them up to the end of a name. Each such run is isolated, which keeps the
// figures that follow it in their place. A mark would do that too, but would become part of a name that is copied.
const LETTER = String.raw`[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]`;
const RIGHT_TO_LEFT = new RegExp(String.raw`(${LETTER}(?:[^\p{L}",:;%]{0,32}?${LETTER})*)`, "gu");

function build(element, attributes, children, isolate) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  const runs = (text) => text.split(RIGHT_TO_LEFT).map((part, at) => at % 2 ? Object.assign(isolate(), { textContent: part }) : part);
  element.append(...children.flat(2).flatMap((it) => typeof it === "string" ? runs(it) : it));
  return element;
}

export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children, () => html("bdi", {}));
export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children, () => svg("tspan", {}));

// Gives an element new content. Only what differs is touched, so a selection, a tooltip and the focus stay.
export const show = (id, ...children) => patch(document.getElementById(id), html("div", {}, ...children));

function patch(parent, model) {
  const [olds, news] = [[...parent.childNodes], [...model.childNodes]];
  // A row keeps its element when others come before it.
  const keyed = new Map(olds.filter((old) => old.dataset?.key).map((old) => [old.dataset.key, old]));
  const wanted = news.map((fresh, at) => {
    const key = fresh.dataset?.key;
    const old = key ? keyed.get(key) : olds[at];
    keyed.delete(key);
    if (old?.nodeName !== fresh.nodeName || old.dataset?.key !== key) return fresh;
    if (old.nodeType === Node.TEXT_NODE) return patchText(old, fresh.data);
    [...old.attributes].filter(({ name }) => !fresh.hasAttribute(name)).forEach(({ name }) => old.removeAttribute(name));
    [...fresh.attributes].filter(({ name, value }) => old.getAttribute(name) !== value).forEach(({ name, value }) => old.setAttribute(name, value));
    patch(old, fresh);
    return old;
  });
  const staying = new Set(wanted);
  olds.filter((old) => !staying.has(old)).forEach((old) => old.remove());
  let next = parent.firstChild;
  for (const child of wanted) child === next ? next = next.nextSibling : parent.insertBefore(child, next);
}

function patchText(node, text) {
  const { data } = node;
  let [start, end] = [0, 0];
  while (start < data.length && data[start] === text[start]) start++;
  while (end < Math.min(data.length, text.length) - start && data.at(-1 - end) === text.at(-1 - end)) end++;
  if (data !== text) node.replaceData(start, data.length - start - end, text.slice(start, text.length - end));
  return node;
}

export function size(bytes) {
  const [unit, name] = [[1e9, "GB"], [1e6, "MB"], [1e3, "kB"]].find(([unit]) => bytes >= unit) ?? [];
  return unit ? `${(bytes / unit).toFixed(1)} ${name}` : `${Math.round(bytes)} B`;
}

export function span(ms) {
  const [unit, name] = ms >= 2 * 3600e3 ? [3600e3, "h"] : ms >= 120e3 ? [60e3, "min"] : [1e3, "s"];
  return `${Math.round(ms / unit)} ${name}`;
}

export const percent = (share) => `${Math.round(share * 100)}%`;

// The cells that tell a row from the others.
const NAMING = ["Task", "ID", "To"];

export function table(headings, rows, length) {
  if (!rows.length) return html("p", { class: "note" }, "None.");
  const keyOf = (cells) => JSON.stringify(cells.filter((_, at) => at === 0 || NAMING.includes(headings[at])));
  const line = ({ class: kind, cells }) => html("tr", { class: kind, "data-key": keyOf(cells) },
    cells.map((cell, at) => html("td", { "data-heading": headings[at] }, cell)));
  return [
    html("table", {}, html("tr", {}, headings.map((heading) => html("th", {}, heading))), rows.slice(0, length).map(line)),
    rows.length > length ? html("button", {}, `Show more of ${rows.length} rows`) : [],
  ];
}

const BREAK_MS = 5e3;
const SERIES = 8;

// Draws the largest series. A sample has a `time`, and `values`: pairs of a series' name and its value.
export function chart(pairs, label, leastTop, width) {
  const [left, height] = [64, 130];
  const samples = pairs.map(({ time, values }) => ({ time, values: new Map(values) }));
  const peaks = new Map();
  for (const { values } of samples) values.forEach((value, name) => peaks.set(name, Math.max(value, peaks.get(name) ?? 0)));
  const names = [...peaks].sort((a, b) => b[1] - a[1]).slice(0, SERIES).filter(([, peak]) => peak).map(([name]) => name).sort();
  const top = Math.max(leastTop, ...peaks.values());
  const end = samples.at(-1).time;
  const duration = Math.max(30e3, end - samples[0].time);
  const point = (time, value) => `${width - (end - time) / duration * (width - left)},${height - value / top * (height - 10)}`;
  const rules = [0, 0.5, 1].flatMap((share) => {
    const y = height - share * (height - 10);
    return [svg("line", { x1: left, x2: width, y1: y, y2: y }), svg("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, label(share * top))];
  });
  // A line breaks where nothing is known.
  const step = (name) => ({ time, values }, at) => {
    const goesOn = samples[at - 1]?.values.has(name) && time - samples[at - 1].time < BREAK_MS;
    return values.has(name) ? `${goesOn ? "L" : "M"}${point(time, values.get(name))}` : "";
  };
  const lines = names.map((name, index) => svg("path", { class: `series-${index}`, d: samples.map(step(name)).join("") }));
  const keys = names.map((name, index) => html("span", { class: `key series-${index}` }, `\u25a0 ${name}`));
  const ends = [svg("text", { x: left, y: height + 16 }, `${span(duration)} ago`), svg("text", { x: width, y: height + 16, "text-anchor": "end" }, "now")];
  return html("div", {}, svg("svg", { class: "chart", viewBox: `0 0 ${width} ${height + 20}` }, rules, lines, ends), keys);
}
