// Numbers, elements and charts for every page. Text reaches a page only as text nodes, never as markup.
"use strict";

const COLOURS = ["#1f66c1", "#e8912d", "#2a9d78", "#8e5bc4", "#c2352b", "#7a8494", "#b3a000", "#d0609b"];
const [BLUE, ORANGE, , , RED] = COLOURS;
const DASHES = [[], [7, 3], [2, 2], [9, 3, 2, 3]];

// Numbers

/** @type {(value: Figure) => string} */
const whole = (value) => (value === null ? "-" : value.toLocaleString("en-US"));
/** @type {Format} */
const short = (value) => whole(Number(value.toPrecision(3)));
/** @type {(value: Figure) => string} */
const ms = (value) => (value === null ? "never" : `${short(value)} ms`);
/** @type {(share: Figure) => string} */
const percent = (share) => (share === null ? "-" : `${short(100 * share)}%`);
/** @type {(name: string) => string} */
const words = (name) => name.replaceAll("_", " ");

/** @type {(value: number, units: string[]) => string} */
function scaled(value, units) {
  let unit = 0;
  for (; Math.abs(value) >= 999.5 && unit + 1 < units.length; unit++) value /= 1000;
  return `${short(value)} ${units[unit]}`;
}
/** @type {(bytes: Figure) => string} */
const size = (bytes) => (bytes === null ? "-" : scaled(bytes, ["B", "kB", "MB", "GB", "TB", "PB", "EB"]));
/** @type {Format} */
const rate = (gbps) => (gbps === 0 ? "0" : scaled(gbps * 1000, ["Mb/s", "Gb/s", "Tb/s", "Pb/s"]));

// Elements

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, className: string, ...children: Cell[])
 *   => HTMLElementTagNameMap[Tag]} */
function element(tag, className, ...children) {
  const node = document.createElement(tag);
  if (className) node.className = className;
  node.append(...children.map((child) => (child instanceof Node ? child : `${child}`)));
  return node;
}

/** @type {(id: string, ...children: Content[]) => void} */
function fill(id, ...children) {
  const node = byId(id);
  for (const canvas of node.querySelectorAll("canvas")) Chart.getChart(canvas)?.destroy();
  node.replaceChildren(...children);
}

/** @type {(id: string, text: string) => void} */
const nothing = (id, text) => fill(id, element("p", "nothing", text));
/** @type {(name: Content, value: string) => Node} */
const tile = (name, value) => element("div", "", element("dt", "", name), element("dd", "", value));

/** @type {(header: Cell[], rows: Cell[][], columnClass?: (column: number) => string) => Node} */
function tableOf(header, rows, columnClass = () => "") {
  /** @type {(tag: "th" | "td", cells: Cell[]) => Node} */
  const row = (tag, cells) => element("tr", "", ...cells.map((cell, i) => element(tag, columnClass(i), cell)));
  return element("table", "", row("th", header), ...rows.map((cells) => row("td", cells)));
}

/** @type {(id: string, ...parts: Parameters<typeof tableOf>) => void} */
const table = (id, ...parts) => fill(id, tableOf(...parts));

// Charts

Chart.defaults.animation = false;
Chart.defaults.maintainAspectRatio = false;
Chart.defaults.color = "#5d6879";
Chart.defaults.borderColor = "#edf0f4";
Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;
Chart.defaults.font.size = 11;
Chart.defaults.interaction.mode = "index";
Chart.defaults.interaction.intersect = false;
Chart.defaults.elements.point.radius = 0;
Chart.defaults.elements.line.borderWidth = 1.8;
Chart.defaults.plugins.legend.position = "bottom";
Object.assign(Chart.defaults.plugins.legend.labels, { boxWidth: 10, boxHeight: 10 });

/** @type {(label: string, data: Dataset["data"], colour: string, more?: object) => Dataset} */
const dataset = (label, data, colour, more = {}) =>
  ({ label, data, borderColor: colour, backgroundColor: colour, ...more });
// One of many lines. Where the colours run out, the dashes differ.
/** @type {(label: string, data: Dataset["data"], index: number, more?: object) => Dataset} */
const nthLine = (label, data, index, more = {}) => dataset(label, data, COLOURS[index % COLOURS.length],
  { borderDash: DASHES[Math.floor(index / COLOURS.length) % DASHES.length], ...more });
const area = { fill: "stack", borderWidth: 0 };
/** @type {(format: Format, more?: object) => object} */
const axis = (format, more = {}) =>
  ({ type: "linear", beginAtZero: true, ticks: { callback: format, maxTicksLimit: 6, includeBounds: false }, ...more });

// Says in words what a chart shows: each bar, or the range of each line.
/** @type {(type: string, data: { labels?: unknown[], datasets: Dataset[] }, format: Format) => string} */
function describeChart(type, { labels = [], datasets }, format) {
  return datasets.map(({ label, data, format: own = format }) => {
    const values = data.map((point) => (typeof point === "object" && point !== null ? point.y : point));
    const known = values.flatMap((value) => (typeof value === "number" ? [value] : []));
    if (known.length === 0) return `${label}: no values.`;
    if (type === "line") return `${label}: from ${own(Math.min(...known))} to ${own(Math.max(...known))}.`;
    return `${label}: ${values.flatMap((value, i) => (value === null ? [] : `${labels[i]} ${own(value)}`)).join(", ")}.`;
  }).join(" ");
}

/** @type {(canvas: HTMLCanvasElement, text: string) => void} */
function labelPicture(canvas, text) {
  canvas.setAttribute("role", "img");
  canvas.setAttribute("aria-label", `${canvas.closest(".card")?.querySelector("h3")?.textContent ?? "Chart"}. ${text}`);
}

// A chart is a bitmap, which has to be drawn again for the width of the paper.
matchMedia("print").addEventListener("change", () => Object.values(Chart.instances).forEach((each) => each.resize()));

/** @type {(id: string, type: "line" | "bar", data: { labels?: unknown[], datasets: Dataset[] }, format: Format,
 *   settings: ChartSettings) => void} */
function chart(id, type, data, format, { title, plugins = [], ...options }) {
  const canvas = element("canvas", "");
  fill(id, canvas);
  labelPicture(canvas, describeChart(type, data, format));
  /** @type {(item: TooltipItem) => string} */
  const label = (item) => {
    const value = item.parsed[options.indexAxis === "y" ? "x" : "y"];
    return `${item.dataset.label}: ${(data.datasets[item.datasetIndex].format ?? format)(value)}`;
  };
  const callbacks = title ? { label, title } : { label };
  const legend = data.datasets.length > COLOURS.length ? { labels: { boxWidth: 26, boxHeight: 0 } } : {};
  const config = { type, data, plugins, options: { ...options, plugins: { tooltip: { callbacks }, legend } } };
  new Chart(canvas, /** @type {import("chart.js").ChartConfiguration} */ (config));
}
