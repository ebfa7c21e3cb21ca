// Draws the report from the JSON in #data.

/** @type {ReportData} */
const report = JSON.parse(byId("data").textContent ?? "");

/** @type {Record<string, string>} */
const MEANINGS = {
  "mean job time": "from its first start to its last end",
  "p50 retarget": "half of the needs had a circuit by then",
  "p99 retarget": "99% had one by then",
  "needs ready": "waited under 1 ms",
  "needs never met": "ended with no circuit",
  "missed share": "of the bytes that were due a circuit, had none",
  "needs never met with start": "counting the needs of time zero",
  "missed share with start": "counting the needs of time zero",
  "direct share": "of the bytes between named pairs, had a circuit",
  "moves per need": "circuits lit for each need",
  "circuits lit in vain": "carried next to nothing",
  "stale circuits": "lit for traffic that had long gone",
  "mean queueing": "a byte's wait in buffers",
  "fullest buffer": "the most in any one ToR",
  "p50 flow completion": "half of the flows took less",
  "p99 flow completion": "99% took less",
};
/** @type {(label: string) => Node} */
const explained = (label) => element("span", "", label, element("small", "", MEANINGS[label] ?? ""));

// Each fault is a line, numbered as in the table at the foot of the page.
/** @type {(faults: Fault[]) => ChartPlugin} */
function faultMarks(faults) {
  /** @type {ChartPlugin["afterDatasetsDraw"]} */
  const afterDatasetsDraw = ({ ctx, chartArea, scales }) => {
    ctx.save();
    ctx.strokeStyle = ctx.fillStyle = RED;
    ctx.lineWidth = 0.5;
    let freeFrom = 0;
    faults.forEach((fault, i) => {
      const x = scales.x.getPixelForValue(fault.at_ms);
      ctx.strokeRect(x, chartArea.top, 0, chartArea.height);
      if (x < freeFrom) return;
      ctx.fillText(`fault ${i + 1}`, x + 3, chartArea.top + 9);
      freeFrom = x + 48;
    });
    ctx.restore();
  };
  return { id: "faults", afterDatasetsDraw };
}

/** @type {(id: string, summary: Summary, times: Figure[], datasets: Dataset[], format: Format, y?: object,
 *   moreScales?: object) => void} */
function timeChart(id, summary, times, datasets, format, y = {}, moreScales = {}) {
  /** @type {Format} */
  const seconds = (value) => `${whole(value / 1000)} s`;
  chart(id, "line", { labels: times, datasets }, format, {
    scales: { x: axis(seconds, { min: 0, max: summary.length_ms }), y: axis(format, y), ...moreScales },
    title: ([item]) => seconds(item.parsed.x),
    plugins: [faultMarks(summary.faults)],
  });
}

// Why a chart of needs is empty: the run has no score, or else the reason given.
/** @type {(summary: Summary, reason: string) => string} */
const noNeeds = ({ score }, reason) => (score.needs_timed === null ? "The record is incomplete." : reason);

// Each further nine gets the same width, so that the tail can be seen.
/** @type {(id: string, runs: Run[]) => void} */
function percentileChart(id, runs) {
  if (runs.every((run) => run.charts.percentiles.ms[0] === null)) {
    return nothing(id, noNeeds(runs[0].summary, runs[0].summary.score.never_met ? "No need was met." : "No need began after time zero."));
  }
  const labels = runs[0].charts.percentiles.share.map((share) => Math.min(4, -Math.log10(1 - share)));
  const datasets = runs.map((run, i) => nthLine(runs.length > 1 ? run.name : "retarget time", run.charts.percentiles.ms, i));
  const darkTimes = new Set(runs.map((run) => run.summary.setup.dark_ms));
  [...darkTimes].forEach((dark, i) => {
    const label = darkTimes.size > 1 ? `dark time of ${ms(dark)}` : "dark time";
    datasets.push(guideLine(label, labels.map(() => dark), i));
  });
  /** @type {Format} */
  const name = (nines) => `p${Number((100 - 100 * 10 ** -nines).toFixed(2))}`;
  chart(id, "line", { labels, datasets }, ms, {
    scales: { x: axis(name, { max: 4, ticks: { callback: name, stepSize: 1 } }), y: axis(ms) },
    title: ([item]) => name(item.parsed.x),
  });
}

// Only a circuit that was planned after its need began takes steps for it.
/** @type {(summary: Summary) => string} */
function whyNoSteps({ score }) {
  const { count, never_met } = score.with_start ?? { count: score.needs_timed, never_met: score.never_met };
  if (count === 0) return "No pair needed a circuit.";
  if (count === never_met) return "No need was met.";
  return "Every need that was met had its circuit lit or planned ahead, so none took these steps.";
}

/** @type {(run: Run) => void} */
function stepChart({ summary }) {
  const steps = Object.entries(summary.retarget_steps).filter(([, step]) => step.count > 0);
  if (steps.length === 0) return nothing("steps", noNeeds(summary, whyNoSteps(summary)));
  /** @type {(label: "p50" | "p99", colour: string) => Dataset} */
  const bars = (label, colour) => dataset(label, steps.map(([, step]) => step[`${label}_ms`]), colour);
  const data = { labels: steps.map(([name]) => words(name)), datasets: [bars("p50", BLUE), bars("p99", ORANGE)] };
  chart("steps", "bar", data, ms, {
    indexAxis: "y",
    interaction: { axis: "y" },
    scales: { x: axis(ms), y: { grid: { display: false } } },
  });
}

/** @type {(run: Run) => void} */
function waitChart({ summary, charts: { waits } }) {
  if (waits.length === 0) return nothing("waits", noNeeds(summary, "No need after time zero had to wait for a circuit."));
  /** @type {(key: keyof WaitBin) => Figure[]} */
  const column = (key) => waits.map((bin) => bin[key]);
  const dots = { showLine: false, pointRadius: 1.4 };
  const datasets = [dataset("mean", column("mean_ms"), BLUE, dots), dataset("longest", column("max_ms"), ORANGE, dots)];
  /** @type {Record<string, object>} */
  const scales = {};
  if (summary.score.never_met > 0) {
    const never = column("never_met").map((count) => count || null);
    datasets.push(dataset("needs never met", never, RED, { ...dots, yAxisID: "count", format: whole }));
    scales.count = axis(whole, { position: "right", grid: { display: false } });
  }
  timeChart("waits", summary, column("onset_ms"), datasets, ms, {}, scales);
}

/** @type {(run: Run) => void} */
function trafficCharts({ summary, charts: { series } }) {
  const { bytes, setup } = summary;
  /** @type {(id: string, datasets: Dataset[], format: Format, y?: object) => void} */
  const overTime = (id, ...rest) => timeChart(id, summary, series.time_ms, ...rest);
  /** @type {(names: string[], prefix: string, nth: typeof nthFill) => Dataset[]} */
  const layers = (names, prefix, nth) => names
    .map((name, i) => nth(words(name), series[`${prefix}${name}_gbps`], i, area))
    .filter((layer) => layer.data.some((value) => Number(value) > 0));
  /** @type {(id: string, datasets: Dataset[], otherwise: string) => void} */
  const stacked = (id, datasets, otherwise) =>
    (datasets.length > 0 ? overTime(id, datasets, rate, { stacked: true }) : nothing(id, otherwise));
  stacked("paths", layers(Object.keys(bytes.delivered_by_path), "", pathArea), "Nothing was delivered.");
  stacked("drops", layers(Object.keys(bytes.dropped), "dropped_", nthFill), "No running process dropped anything.");

  /** @type {(values: number[], total: number) => number[]} */
  const shareOf = (values, total) => values.map((value) => value / total);
  const ports = Math.max(1, setup.tors * setup.spines.demand_aware);
  overTime("dark", [
    dataset("dark", shareOf(series.dark_circuits, ports), INK),
    dataset("lit", shareOf(series.lit_circuits, ports), "#f4c76b", { fill: "origin" }),
  ], percent);
  overTime("buffers", [
    dataset("mean", shareOf(series.buffered_bytes, setup.tors * setup.buffer_bytes), BLUE),
    dataset("fullest ToR", shareOf(series.fullest_buffer_bytes, setup.buffer_bytes), ORANGE),
  ], percent, { suggestedMax: 1 });
}

// Heat maps

/** @type {(run: Run) => void} */
function heatMaps({ charts: { heat } }) {
  const shared = {
    cells: [...heat.offered_bytes.keys()].filter((cell) => heat.offered_bytes[cell] > 0),
    none: "The trace gives no pair a rate.",
    describe: /** @type {Format} */ (cell) => `${size(heat.offered_bytes[cell])} offered, ${size(heat.direct_bytes[cell])} on circuits`,
  };
  heatMap("heat-demand", heat, {
    ...shared,
    value: (cell) => heat.offered_bytes[cell],
    format: size,
    colour: blues,
  });
  heatMap("heat-circuits", heat, {
    ...shared,
    value: (cell) => heat.direct_bytes[cell] / heat.offered_bytes[cell],
    format: percent,
    colour: (level) => `hsl(${45 - 20 * level} 88% ${88 - 52 * level}%)`,
  });
}

// Tables

/** @type {(setup: Summary["setup"], host: number) => string} */
function torsOfHost({ tors, hosts }, host) {
  const [first, end] = [host, host + 1].map((each) => Math.floor((each * tors) / hosts));
  return end - first === 1 ? `${first}` : `${first}–${end - 1}`;
}

// A host's number is not that of a ToR.
/** @type {(setup: Summary["setup"], target: string) => string} */
const withTors = (setup, target) =>
  target.replace(/\btor:(\d+)/g, (node, host) => `${node} (the host of ToR ${torsOfHost(setup, Number(host))})`);

// The ToRs of the hosts that died, or that a fault struck.
/** @type {(summary: Summary) => string} */
function torsDown({ setup, bytes, faults }) {
  const nodes = [...bytes.died_with.map(({ node }) => node), ...faults.map(({ target }) => target ?? "")];
  const hosts = new Set(nodes.filter((node) => node.startsWith("tor:")).map((node) => Number(node.slice(4))));
  return hosts.size > 0 ? `${[...hosts].sort((a, b) => a - b).map((host) => torsOfHost(setup, host)).join(", ")}, while down` : "ToRs that were down";
}

// A ToR counts only what it drops itself, so bytes lost with a host, a switch or a link get rows of their own.
/** @type {(run: Run) => void} */
function worstTors({ summary, charts }) {
  const causes = Object.entries(summary.bytes.dropped).filter(([, bytes]) => bytes > 0);
  const tors = charts.worst_tors.filter((tor) => (causes.length > 0 ? tor.dropped_bytes : tor.peak_buffer_bytes) > 0);
  const rows = [
    ...causes.filter(([cause]) => cause !== "buffer_overflow").map(([cause, dropped]) => ({
      dropped,
      cells: [cause === "tor_down" ? torsDown(summary) : `on the way: ${words(cause)}`, "", size(dropped), "", ""],
    })),
    ...tors.map((tor) => ({
      dropped: tor.dropped_bytes,
      cells: [tor.tor, size(tor.accepted_bytes), size(tor.dropped_bytes), size(tor.dropped_as_receiver_bytes ?? null),
        size(tor.peak_buffer_bytes)],
    })),
  ].sort((a, b) => b.dropped - a.dropped);
  /** @type {(values: number[]) => number} */
  const sum = (values) => values.reduce((a, b) => a + b, 0);
  const covered = sum(rows.map(({ dropped }) => dropped)) / sum(causes.map(([, bytes]) => bytes));
  fill("worst-tors-note", causes.length === 0 ? "Nothing was dropped. These had the fullest buffers."
    : `These account for ${percent(Math.min(1, covered))} of the bytes dropped. A sender drops what its buffer cannot ` +
      "hold, and a receiver what arrives faster than it can take.");
  if (rows.length === 0) return nothing("worst-tors", "No ToR stands out.");
  table("worst-tors", ["ToR", "accepted", "dropped", "as receiver", "fullest buffer"], rows.map(({ cells }) => cells));
}

/** @type {(run: Run) => void} */
function worstPairs({ summary, charts }) {
  if (charts.worst_pairs.length === 0) return nothing("worst-pairs", noNeeds(summary, "No need after time zero missed any bytes."));
  table("worst-pairs", ["pair", "circuit", "needed at", "waited", "breaks", "missed"], charts.worst_pairs.map((need) =>
    [`${need.src} → ${need.dst}`, need.circuit, `${whole(need.onset_ms)} ms`, ms(need.wait_ms), need.breaks,
      size(need.missed_bytes)]));
}

/** @type {(run: Run) => void} */
function sufferers({ charts: { pairs } }) {
  const losers = pairs?.worst.filter((pair) => pair.lost_bytes > 0) ?? [];
  fill("suffered-note", !pairs ? "" : losers.length > 0
    ? `${whole(pairs.with_losses)} of ${whole(pairs.count)} pairs are known to have lost bytes. These lost most, and pairs.csv has all.`
    : "No pair lost bytes. These did most of the queueing, and pairs.csv has all.");
  if (!pairs?.worst.length) return nothing("suffered", pairs ? "No pair stands out." : "Only rehearsals count bytes by pair.");
  const shown = losers.length > 0 ? losers : pairs.worst;
  table("suffered", ["pair", "offered", "lost", "on circuits", "mean queueing"], shown.map((pair) => (pair.src === "*"
    ? ["in flight at a fault", "", size(pair.lost_bytes), "", ""]
    : [`${pair.src} → ${pair.dst === "*" ? "all" : pair.dst}`, size(pair.offered_bytes), size(pair.lost_bytes),
      percent(pair.circuit_bytes / pair.offered_bytes), pair.mean_queueing_us === null ? "-" : `${short(pair.mean_queueing_us)} µs`])));
}

/** @typedef {[label: string, bytes: number]} Amount */

/** @type {(run: Run) => void} */
function accountTables({ summary }) {
  const { bytes, control, score } = summary;
  /** @type {(verb: string, amounts: Counts) => Amount[]} */
  const parts = (verb, amounts) =>
    Object.entries(amounts).filter(([, amount]) => amount > 0).map(([name, amount]) => [`${verb}: ${words(name)}`, amount]);
  /** @type {(cause: string) => Amount[]} */
  const deaths = (cause) => bytes.died_with.filter(({ node }) => cause === `${node.split(":")[0]}_down`)
    .map((loss) => [`of which died with ${loss.node}`, loss.bytes]);
  /** @type {Amount[]} */
  const amounts = [
    ["accepted", bytes.accepted],
    ...parts("delivered", bytes.delivered_by_path),
    ...Object.entries(bytes.dropped).flatMap(([cause, amount]) => [...parts("dropped", { [cause]: amount }), ...deaths(cause)]),
    ["still queued", bytes.queued],
  ];
  table("bytes", ["", "bytes", "of accepted"], [
    ...amounts.map(([label, amount]) => [label, size(amount), percent(bytes.accepted ? amount / bytes.accepted : null)]),
    ["refused by a host that was down", size(bytes.refused), ""],
    ["never left their ToR", size(bytes.local), ""],
  ]);
  table("control", [], [
    ["packets sent into dark links", whole(summary.dark_link_packets)],
    ["impossible circuits", whole(score.impossible)],
    ["unreachable pairs", whole(summary.unreachable_pairs)],
    ["reports a second", whole(summary.reports_per_second)],
    ["demand rows that were fresh", percent(control.fresh_row_share)],
    ["stages committed", whole(summary.stages)],
    ["needless elections", whole(control.needless_elections)],
    ...summary.faults.map((fault, i) =>
      [`fault ${i + 1}: ${fault.action} ${withTors(summary.setup, fault.target ?? "skipped, as no replica led")}`,
        `at ${whole(fault.at_ms)} ms`]),
    ...(summary.drains ?? []).map((drain) => [`${drain.action} of ${drain.name} at ${whole(drain.at_ms)} ms`,
      drain.done_ms === null ? "not done" : `done at ${whole(drain.done_ms)} ms`]),
  ]);
}

/** @type {(run: Run) => void} */
function guessTable({ summary }) {
  const { circuits_lit, sources } = summary.control.guesses ?? { circuits_lit: 0, sources: [] };
  fill("guesses-note", `Circuits lit on a guess: ${whole(circuits_lit)}. ` +
    "A guess is traffic that a job announced, or that the controller predicted, before it came.");
  if (sources.length === 0) return nothing("guesses", "No notice or prediction was acted on.");
  table("guesses", ["source", "right", "wrong", "late", "acted on", "of which right"], sources.map((source) => {
    const acted = source.acted_right + source.acted_wrong;
    return [`${source.kind === "job" ? "job" : "learning by"} ${source.name}`, whole(source.right), whole(source.wrong),
      whole(source.late), whole(acted), percent(acted ? source.acted_right / acted : null)];
  }));
}

// The page

/** @type {(run: Run) => void} */
function jobTable({ summary: { jobs } }) {
  byId("jobs-section").hidden = !jobs;
  if (!jobs) return;
  // Jobs are compared by differences far smaller than their times.
  /** @type {Format} */
  const time = (value) => (value < 10 ? ms(value) : `${whole(Number(value.toFixed(2)))} ms`);
  table("jobs", ["job", "time", "network's cost"], jobs.longest.map(({ job, time_ms, network_ms }) =>
    (time_ms === null || network_ms === null ? [job, "unfinished", "-"] : [job, time(time_ms), time(network_ms)])));
}

/** @type {(run: Run) => void} */
function showRun(run) {
  const measures = run.measures.filter(({ text }) => text !== "-");
  fill("tiles", ...measures.map(({ label, text }) => tile(explained(label), text)));
  if (report.runs.length > 1) fill("shown", `In detail: ${run.name}`);
  percentileChart("percentiles", [run]);
  const parts = [jobTable, stepChart, waitChart, trafficCharts, heatMaps, sufferers, worstTors, worstPairs, accountTables, guessTable];
  // A run that emulated no traffic has only zeros for these, which would pass for measurements.
  for (const id of ["paths", "drops", "buffers", "suffered", "worst-tors", "bytes"]) {
    const card = byId(id).parentElement;
    if (card) card.style.display = run.summary.setup.control_only ? "none" : "";
  }
  for (const show of parts) show(run);
  document.querySelectorAll("#tabs button")
    .forEach((tab, i) => tab.setAttribute("aria-pressed", `${report.runs[i] === run}`));
}

// Cuts a wide table into several that fit on paper, each with the first column.
/** @type {(header: Content[], rows: Content[][], columnClass: (column: number) => string) => Node[]} */
function inParts(header, rows, columnClass) {
  const MOST_COLUMNS = 6;
  const parts = Math.ceil((header.length - 1) / MOST_COLUMNS);
  const width = Math.ceil((header.length - 1) / parts);
  return Array.from({ length: parts }, (_, part) => {
    /** @type {(cells: Content[]) => Content[]} */
    const cut = ([first, ...rest]) => [first, ...rest.slice(part * width, (part + 1) * width)]
      .map((cell) => (cell instanceof Node ? cell.cloneNode(true) : cell));
    return tableOf(cut(header), rows.map(cut), (column) => columnClass(column && column + part * width));
  });
}

/** @type {(runs: Run[]) => void} */
function showComparison(runs) {
  byId("comparison").hidden = false;
  const rows = runs[0].measures
    .map(({ label }, i) => [explained(label), ...runs.map((run) => run.measures[i].text)])
    .filter((cells) => cells.slice(1).some((text) => text !== "-"));
  /** @type {(column: number) => "best" | "fails" | ""} */
  const columnClass = (i) => (report.leaders.includes(i - 1) ? "best" : runs[i - 1]?.passes === false ? "fails" : "");
  const marks = { best: report.leaders.length > 1 ? "tied best" : "best", fails: "fails", "": "" };
  const names = runs.map((run, i) => element("span", "name", run.name, element("small", "", marks[columnClass(i + 1)])));
  table("side-by-side", ["", ...names], rows, columnClass);
  fill("side-by-side-on-paper", ...inParts(["", ...names], rows, columnClass));
  for (const card of byId("comparison").querySelectorAll(".card")) card.classList.toggle("wide", runs.length > 3);
  percentileChart("compared-percentiles", runs);
  fill("tabs", ...runs.map((run) => Object.assign(element("button", "", run.name), { onclick: () => showRun(run) })));
}

/** @type {(report: ReportData) => void} */
function showVerdict({ runs, headline, failures, warnings }) {
  const { kind, setup } = runs[0].summary;
  const { static: statics, rotor, demand_aware: aware } = setup.spines;
  const facts = runs.length > 1
    ? [`comparison of ${runs.length} ${runs.every((run) => run.summary.kind === kind) ? kind : "result"}s`]
    : [kind, `policy ${setup.policy}`, `${whole(setup.tors)} ToRs`,
      `${statics} static, ${rotor} rotor and ${aware} demand-aware spines`,
      ...setup.packet_link_gbps ? [`a packet network of ${setup.packet_link_gbps} Gb/s a ToR`] : []];
  fill("setup", `Heliostat ${facts.join(" · ")} · ${size(setup.trace_bytes)} in ${whole(setup.trace_ms / 1000)} s`);
  fill("headline", headline);
  fill("troubles", ...failures.map((text) => element("li", "failure", text)),
    ...warnings.map((text) => element("li", "", text)));
  byId("verdict").classList.toggle("failed", report.leaders.length === 0);
  byId("verdict").classList.toggle("wary", report.lost_traffic);
}

showVerdict(report);
if (report.runs.length > 1) showComparison(report.runs);
showRun(report.runs[report.leaders[0] ?? 0]);
