// Elements, numbers, tables and charts. Strings become text nodes, and never markup.

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// A user's text, with what would be obeyed or unseen spelled out. Text that may run from right to left is kept apart from what is around it.
export function named(text) {
  const spelled = (text ?? "").replace(/[\p{Cc}\p{Zl}\p{Zp}\p{Bidi_Control}]/gu, (it) => `\\u{${it.codePointAt(0).toString(16)}}`);
  return /^[ -~]*$/.test(spelled) ? spelled : `\u2068${spelled}\u2069`;
}

export function size(bytes) {
  const [unit, name] = [[1e9, "GB"], [1e6, "MB"], [1e3, "kB"]].find(([unit]) => bytes >= unit) ?? [];
  return unit ? `${(bytes / unit).toFixed(1)} ${name}` : `${Math.round(bytes)} B`;
}

export function span(ms) {
  if (ms > Number.MAX_SAFE_INTEGER) return "never";
  const [unit, name] = ms >= 2 * 3600e3 ? [3600e3, "h"] : ms >= 120e3 ? [60e3, "min"] : [1e3, "s"];
  return `${Math.round(ms / unit)} ${name}`;
}

export const percent = (share) => `${Math.round(share * 100)}%`;

const MOST_ROWS = 200;

export function table(headings, rows, classOf = () => "") {
  if (!rows.length) return html("p", { class: "note" }, "None.");
  const shown = rows.length > MOST_ROWS ? [...rows.slice(0, MOST_ROWS), [`${rows.length - MOST_ROWS} more`]] : rows;
  return html("table", {},
    html("tr", {}, headings.map((heading) => html("th", {}, heading))),
    shown.map((row, index) => html("tr", { class: classOf(index) }, row.map((cell) => html("td", {}, cell ?? "")))));
}

const BREAK_MS = 5e3;
const COLOURS = ["#3b78d8", "#d9930d", "#2e9e6b", "#d93f3f", "#8e62c9", "#1fa2b8", "#c95f9d", "#8a8f3a"];

// Draws the largest series. A sample has a `time`, and `values` by the series' names.
export function chart(samples, label, leastTop) {
  const [left, width, height] = [64, 600, 130];
  const peaks = new Map();
  for (const { values } of samples) values.forEach((value, name) => peaks.set(name, Math.max(value, peaks.get(name) ?? 0)));
  const names = [...peaks].sort((a, b) => b[1] - a[1]).slice(0, COLOURS.length).filter(([, peak]) => peak).map(([name]) => name).sort();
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
  const lines = names.map((name, index) => svg("path", { stroke: COLOURS[index], d: samples.map(step(name)).join("") }));
  const keys = names.map((name, index) => {
    const key = html("span", { class: "key" }, `\u25a0 ${named(name)}`);
    key.style.color = COLOURS[index];
    return key;
  });
  const ends = [svg("text", { x: left, y: height + 16 }, `${span(duration)} ago`), svg("text", { x: width, y: height + 16, "text-anchor": "end" }, "now")];
  return html("div", {}, svg("svg", { class: "chart", viewBox: `0 0 ${width} ${height + 20}` }, rules, lines, ends), keys);
}
