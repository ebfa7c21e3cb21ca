// Draws the answer of `heliostat capacity` from the JSON in #data.

/** @typedef {{ scale: number, dropped_share: number, completion_ms: Figure }} Trial */
/** @typedef {{ name: string, scale: number, limited_by: string, series: string, value: string | null,
 *   trials: Trial[] }} Carrier */
/** @type {{ verdict: string, carried: boolean, subject: string, criterion: string, warnings: string[],
 *   sweep: string | null, table: string[][], max_dropped_share: number, max_completion_ms: number | null,
 *   candidates: Carrier[] }} */
const capacity = JSON.parse(byId("data").textContent ?? "");

/** @type {Format} */
const multiple = (scale) => `${Number(scale.toPrecision(3))}×`;
/** @type {(text: string) => object} */
const titled = (text) => ({ title: { display: true, text } });

const PIXELS_A_LETTER = 7;
// Breaks at a space where there is one.
/** @type {(text: string, letters: number) => string[]} */
function inLines(text, letters) {
  const most = Math.max(8, Math.floor(letters));
  return text.match(new RegExp(`\\S.{0,${most - 1}}(?=\\s|$)|\\S{${most}}`, "g")) ?? [text];
}

// A bar for each candidate. In a sweep, they are grouped by the setting's value.
function scaleChart() {
  const { candidates, sweep } = capacity;
  const series = sweep === null ? [""] : [...new Set(candidates.map((each) => each.series))];
  const groups = series.map((name) => candidates.filter((each) => sweep === null || each.series === name));
  const datasets = groups.map((group, i) =>
    nthFill(series[i] || "load carried", group.map((each) => each.scale), i, { maxBarThickness: 36 }));
  /** @type {ChartPlugin["afterDatasetsDraw"]} */
  const afterDatasetsDraw = (drawn) => groups.forEach((group, i) => {
    Object.assign(drawn.ctx, { textAlign: "left", textBaseline: "middle", fillStyle: INK });
    drawn.getDatasetMeta(i).data.forEach(({ x, y }, j) => {
      const named = `${multiple(group[j].scale)} ${series[i]}`;
      const fits = x + 5 + drawn.ctx.measureText(named).width <= drawn.width; // If not, the legend names it.
      if (drawn.isDatasetVisible(i)) drawn.ctx.fillText(fits ? named : multiple(group[j].scale), x + 5, y);
    });
  });
  const setting = sweep === "split" ? "demand-aware spines, in place of rotors" : sweep;
  const labels = groups[0].map((each) => each.value ?? each.name);
  const lines = labels.map((label) => inLines(label, byId("scales").clientWidth / PIXELS_A_LETTER / 3));
  const barHeight = Math.max(20, (14 * Math.max(...lines.map(({ length }) => length))) / series.length);
  byId("scales").style.setProperty("--least-height", `${45 + barHeight * candidates.length}px`);
  /** @type {(value: number) => string[]} */
  const callback = (index) => lines[index];
  chart("scales", "bar", { labels, datasets }, multiple, {
    indexAxis: "y",
    interaction: { axis: "y" },
    scales: {
      x: axis(multiple, { grace: series[0] ? "40%" : "10%" }),
      y: { grid: { display: false }, ticks: { autoSkip: false, callback }, ...(setting ? titled(setting) : {}) },
    },
    plugins: [{ id: "figures", afterDatasetsDraw }],
  });
}

// What limits the load, near each candidate's answer.
function trialChart() {
  const { candidates } = capacity;
  const byFlows = candidates.every((each) => each.limited_by === "completion");
  const limit = (byFlows ? capacity.max_completion_ms : capacity.max_dropped_share) ?? 0;
  const floor = (limit || 1e-4) / 100;
  const lines = candidates.map(({ scale, trials }) => trials
    .filter((trial) => trial.scale >= scale / 2 && trial.scale <= scale * 2)
    .map((trial) => ({ x: trial.scale, y: byFlows ? trial.completion_ms : Math.max(floor, trial.dropped_share) }))
    .sort((a, b) => a.x - b.x));
  const scales = lines.flat().map(({ x }) => x);
  if (scales.length === 0) return nothing("trials", "No load was carried.");
  const datasets = lines.map((line, i) => nthLine(candidates[i].name, line, i, { pointRadius: 2.5 }));
  const ends = [Math.min(...scales), Math.max(...scales)].map((x) => ({ x, y: limit }));
  if (limit > 0) datasets.push(guideLine("limit", ends));

  /** @type {Format} */
  const share = (value) => `${value <= floor ? "≤ " : ""}${Number((100 * value).toPrecision(2))}%`;
  /** @type {(value: number) => string | null} */
  const decade = (value) => (Math.abs(Math.log10(value) - Math.round(Math.log10(value))) < 1e-9 ? share(value) : null);
  fill("trials-note", byFlows ? "The slowest flow or job, by load."
    : "Bytes dropped, by load. Above the limit a rehearsal is stopped, and shows its share until then.");
  chart("trials", "line", { datasets }, byFlows ? ms : share, {
    interaction: { mode: "nearest" },
    scales: {
      x: axis(multiple, { beginAtZero: false }),
      y: byFlows ? axis(ms) : { type: "logarithmic", min: floor, ticks: { callback: decade } },
    },
    title: ([item]) => multiple(item.parsed.x),
  });
}

byId("verdict").classList.toggle("failed", !capacity.carried);
fill("setup", `Heliostat capacity · ${capacity.subject}`);
fill("headline", capacity.verdict);
fill("criterion", capacity.criterion);
fill("troubles", ...capacity.warnings.map((text) => element("li", "", text)));
table("candidates", capacity.table[0], capacity.table.slice(1));
scaleChart();
trialChart();
