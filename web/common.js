// Numbers, elements and charts for every page. Text reaches a page only as text nodes, never as markup.
"use strict";

const COLOURS = ["#1f66c1", "#e8912d", "#2a9d78", "#8e5bc4", "#c2352b", "#7a8494", "#b3a000", "#d0609b"];
const [BLUE, ORANGE, , , RED] = COLOURS;
const INK = "#1c2430";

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
Chart.defaults.plugins.legend.display = false;

/** @type {(label: string, data: Dataset["data"], colour: string, more?: object) => Dataset} */
const dataset = (label, data, colour, more = {}) =>
  ({ label, data, borderColor: colour, backgroundColor: colour, ...more });
// Where the colours run out, lines differ in their dashes, and bars and areas in how pale they are.
/** @type {(index: number) => [colour: string, round: number]} */
const nthColour = (index) => [COLOURS[index % COLOURS.length], Math.floor(index / COLOURS.length)];
/** @type {(round: number) => number[]} */
const dashes = (round) => [[], [7, 3], [2, 2]][round] ?? [9, 3, ...Array(2 * (round - 2)).fill(2)];

/** @type {(label: string, data: Dataset["data"], index: number, more?: object) => Dataset} */
function nthLine(label, data, index, more = {}) {
  const [colour, round] = nthColour(index);
  return dataset(label, data, colour, { borderDash: dashes(round), ...more });
}

/** @type {(label: string, data: Dataset["data"], index: number, more?: object) => Dataset} */
function nthFill(label, data, index, more = {}) {
  const [colour, round] = nthColour(index);
  const opacity = Math.round(255 / (1 + 2 * round)).toString(16).padStart(2, "0");
  return dataset(label, data, colour, { backgroundColor: colour + opacity, borderWidth: round > 0 ? 1 : 0, ...more });
}

// A line to compare the others with, such as a limit.
/** @type {(label: string, data: Dataset["data"], index?: number) => Dataset} */
const guideLine = (label, data, index = 0) => dataset(label, data, INK, { borderDash: [4 + 4 * index, 4], borderWidth: 1 });
const area = { fill: "stack" };
// A path has the same colour on every page, and red is kept for drops.
/** @type {(label: string, data: Dataset["data"], index: number) => Dataset} */
const pathArea = (label, data, index) => nthFill(label, data, index < COLOURS.indexOf(RED) ? index : index + 1, area);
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

// A sample of how a dataset is drawn, long enough to show its dashes twice.
/** @type {(type: string, drawn: Dataset) => Node} */
function legendKey(type, { borderColor, backgroundColor, borderDash = [], borderWidth = 2, fill, showLine }) {
  /** @type {(tag: string, attributes: Record<string, string | number>) => Element} */
  const shape = (tag, attributes) => {
    const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
    for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, `${value}`);
    return node;
  };
  const isBox = type === "bar" || fill !== undefined;
  const width = isBox || showLine === false ? 12 : Math.max(24, 2 * borderDash.reduce((a, b) => a + b, 0));
  const key = shape("svg", { width, height: 12, stroke: borderColor, fill: backgroundColor, "aria-hidden": "true" });
  if (isBox) key.append(shape("rect", { x: 1, y: 1, width: 10, height: 10 }));
  else if (showLine === false) key.append(shape("circle", { cx: 6, cy: 6, r: 2.5 }));
  else key.append(shape("path", { d: `M0 6H${width}`, "stroke-width": borderWidth, "stroke-dasharray": borderDash.join(" ") }));
  return key;
}

// Chart.js draws its own legend inside the bitmap, where a long name or a late row is cut off. Text wraps instead.
/** @type {(type: string, datasets: Dataset[], canvas: HTMLCanvasElement) => Node} */
function legend(type, datasets, canvas) {
  return element("div", "legend", ...datasets.map((each, i) => {
    const button = element("button", "", legendKey(type, each), each.label);
    button.setAttribute("aria-pressed", "true");
    button.onclick = () => {
      const drawn = Chart.getChart(canvas);
      const shown = !drawn?.isDatasetVisible(i);
      drawn?.setDatasetVisibility(i, shown);
      drawn?.update();
      button.setAttribute("aria-pressed", `${shown}`);
    };
    return button;
  }));
}

// A chart is a bitmap, which has to be drawn again for the width of the paper.
matchMedia("print").addEventListener("change", () => Object.values(Chart.instances).forEach((each) => each.resize()));

/** @type {(id: string, type: "line" | "bar", data: { labels?: unknown[], datasets: Dataset[] }, format: Format,
 *   settings: ChartSettings) => void} */
function chart(id, type, data, format, { title, plugins = [], ...options }) {
  const canvas = element("canvas", "");
  fill(id, element("div", "plot", canvas), legend(type, data.datasets, canvas));
  labelPicture(canvas, describeChart(type, data, format));
  /** @type {(item: TooltipItem) => string} */
  const label = (item) => {
    const value = item.parsed[options.indexAxis === "y" ? "x" : "y"];
    return `${item.dataset.label}: ${(data.datasets[item.datasetIndex].format ?? format)(value)}`;
  };
  const callbacks = title ? { label, title } : { label };
  const config = { type, data, plugins, options: { ...options, plugins: { tooltip: { callbacks } } } };
  new Chart(canvas, /** @type {import("chart.js").ChartConfiguration} */ (config));
}
// Heat maps

/** @type {Format} */
const blues = (level) => `hsl(214 72% ${90 - 72 * level ** 0.7}%)`;

// `value` gives a cell's figure, and `colour` the colour for a place on the scale, from 0 to 1. The scale
// spans the figures of `cells`, and all others stay blank. A map that is drawn again keeps its focus and its cursor.
/** @type {(id: string, heat: Grid, how: { cells: number[], none: string, value: (cell: number) => number,
 *   describe: Format, format: Format, colour: Format }) => void} */
function heatMap(id, heat, { cells, none, value, describe, format, colour }) {
  if (cells.length === 0) return nothing(id, none);
  const [low, high] = [Math.min(...cells.map(value)), Math.max(...cells.map(value))];
  const canvas = Object.assign(element("canvas", "heat"), { width: heat.side, height: heat.side });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  for (const cell of cells) {
    context.fillStyle = colour(high > low ? (value(cell) - low) / (high - low) : Math.sign(high));
    context.fillRect(cell % heat.side, Math.floor(cell / heat.side), 1, 1);
  }

  const reading = element("p", "reading", `A cell is ${heat.tors_per_cell} by ${heat.tors_per_cell} ToRs. ` +
    "Point at one, or use the arrow keys.");
  /** @type {Format} */
  const tors = (index) => {
    const [first, last] = [index * heat.tors_per_cell, Math.min(heat.tors, (index + 1) * heat.tors_per_cell) - 1];
    return first === last ? `${first}` : `${first}–${last}`;
  };
  const cursor = element("i", "cursor");
  let [row, column] = [0, 0];
  /** @type {(toRow: number, toColumn: number) => void} */
  const read = (toRow, toColumn) => {
    [row, column] = [toRow, toColumn].map((index) => Math.max(0, Math.min(heat.side - 1, Math.floor(index))));
    const cell = row * heat.side + column;
    Object.assign(canvas.dataset, { row, column });
    const [top, left, side] = [row, column, 1].map((count) => `${(100 * count) / heat.side}%`);
    Object.assign(cursor.style, { top, left, width: side, height: side, display: "block" });
    reading.textContent = `ToR ${tors(row)} to ${tors(column)}: ${describe(cell)}`;
  };
  /** @type {(event: PointerEvent) => void} */
  const point = ({ offsetX, offsetY }) =>
    read((offsetY * heat.side) / canvas.clientHeight, (offsetX * heat.side) / canvas.clientWidth);
  Object.assign(canvas, { tabIndex: 0, onpointermove: point, onpointerdown: point });
  canvas.addEventListener("keydown", (event) => {
    const step = { ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1] }[event.key];
    if (!step) return;
    event.preventDefault();
    read(row + step[0], column + step[1]);
  });
  reading.setAttribute("aria-live", "polite");

  /** @type {(className: string, name: string) => Node} */
  const scale = (className, name) =>
    element("p", className, ...["0", name, whole(heat.tors - 1)].map((text) => element("span", "", text)));
  const map = element("div", "heat-map", scale("across", "to ToR"), scale("down", "from ToR"),
    element("div", "cells", canvas, cursor));
  const bar = element("i", "");
  bar.style.background = `linear-gradient(to right, ${[0, 0.25, 0.5, 0.75, 1].map(colour).join()})`;
  const before = byId(id).querySelector("canvas");
  const hadFocus = before === document.activeElement;
  fill(id, map, element("p", "key", format(low), bar, format(high)), reading);
  if (before?.dataset.row) read(Number(before.dataset.row), Number(before.dataset.column));
  if (hadFocus) canvas.focus({ preventScroll: true });
  const most = cells.reduce((a, b) => (value(b) > value(a) ? b : a));
  labelPicture(canvas, `From ${format(low)} to ${format(high)}, which is for ToR ${tors(Math.floor(most / heat.side))} ` +
    `to ${tors(most % heat.side)}. The arrow keys read each cell.`);
}
