// Draws /v1/live once a second, for as long as the page is visible.

const PERIOD_MS = 1000;
const PATIENCE_MS = 5000;
const HISTORY_MS = 60000;
const MOST_NAMES = 20;
/** @type {Record<string, string>} */
const TONES = { leader: "busy", follower: "good", missing: "bad", "cut off": "bad" };

const tokenField = /** @type {HTMLInputElement} */ (byId("token"));

/** @type {(values: number[]) => number} */
const sum = (values) => values.reduce((total, value) => total + value, 0);
/** @type {(tone: string, text: string) => Node} */
const badge = (tone, text) => element("span", `badge ${tone}`, text);
/** @type {(count: Figure, noun: string) => string} */
const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {View[]} */
let views = []; // Those of the last minute, oldest first.

// The token comes after '#', which a browser never sends, and is kept for this tab only.
function takeTokenFromAddress() {
  if (location.hash.length > 1) sessionStorage.setItem("token", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}

/** @type {(replica: Replica) => Content} */
function replicaLink(replica) {
  const name = `controller:${replica.id}`;
  if (replica.url === null) return name;
  const link = element("a", "", name);
  link.href = `${replica.url}/#${sessionStorage.getItem("token")}`;
  return link;
}

// The server puts commands between backticks.
/** @type {(text: Content) => Content[]} */
const withCode = (text) =>
  typeof text === "string" ? text.split("`").map((part, i) => (i % 2 ? element("code", "", part) : part)) : [text];

/** @type {(headline: string, tone: "" | "wary" | "failed" | "unknown", troubles?: Content[]) => void} */
function drawVerdict(headline, tone, troubles = []) {
  fill("headline", ...withCode(headline));
  document.title = `Heliostat: ${headline}`;
  byId("verdict").className = tone;
  fill("troubles", ...troubles.map((trouble) => element("li", "", ...withCode(trouble))));
}

/** @type {(view: View) => void} */
function drawHeader(view) {
  const policy = view.policy === null ? "" : `, policy ${view.policy}`;
  fill("setup", `Heliostat, ${plural(view.tors, "ToR")} on ${plural(view.hosts, "host")}${policy}`);
  const [gravest, ...others] = view.troubles;
  if (gravest) drawVerdict(gravest, "failed", [...others, ...view.notes]);
  else if (view.drops === null) drawVerdict("Measuring traffic", "unknown", view.notes);
  else if (view.planning_paused) drawVerdict("Healthy, but planning is paused", "wary", view.notes);
  else drawVerdict("Healthy", view.notes.length > 0 ? "wary" : "", view.notes);
}

/** @type {(view: View) => void} */
function drawTiles({ retargets, gbps, ...view }) {
  /** @type {(value: Figure) => string} */
  const time = (value) => (value === null ? "-" : ms(value));
  const delivered = sum(Object.values(gbps?.delivered ?? {}));
  const tiles = [
    ["retarget p50", time(retargets.p50_ms)],
    ["retarget p99", time(retargets.p99_ms)],
    ["retargets a second", retargets.window_ms > 0 ? short((1000 * retargets.count) / retargets.window_ms) : "-"],
    ["delivered", gbps ? rate(delivered) : "-"],
    ["of it on circuits", percent(gbps && delivered ? gbps.delivered.circuit / delivered : null)],
    ["dropped", gbps ? rate(sum(Object.values(gbps.dropped))) : "-"],
    ["leader", view.leader === null ? "none" : `controller:${view.leader}`],
    ["committed epoch", whole(view.epoch)],
  ];
  fill("tiles", ...tiles.map(([name, value]) => tile(name, value)));
}

/** @type {(view: View) => void} */
function drawPromises({ bytes, ...view }) {
  const drops = Object.entries(bytes.dropped).filter(([, count]) => count > 0);
  /** @type {(count: number) => Node} */
  const watched = (count) => badge(count === 0 ? "good" : "bad", whole(count));
  table("promises", ["Counter", "Now"], [
    ["Packets into dark links", watched(view.dark_link_packets)],
    ["Pairs with no static or rotor path", watched(view.unreachable_pairs)],
    ["New schedules", view.accepting_schedules ? badge("good", "accepted") : badge("bad", "refused")],
    ["Fencing token", whole(view.term)],
    ["Bytes accepted", size(bytes.accepted)],
    ["Bytes delivered", size(sum(Object.values(bytes.delivered)))],
    ["Bytes held", size(bytes.held)],
    ["Bytes dropped", drops.map(([cause, count]) => `${size(count)} ${words(cause)}`).join(", ") || "none"],
  ]);
}

/** @type {(view: View) => void} */
function drawReplicas(view) {
  table("replicas", ["Replica", "State", "Policy", "Term", "Epoch"], view.replicas.map((replica) =>
    [replicaLink(replica), badge(TONES[replica.state] ?? "wary", replica.state), replica.policy ?? "-",
      whole(replica.term), whole(replica.epoch)]));
}

/** @type {(view: View) => void} */
function drawNodes(view) {
  /** @type {(all: string[]) => string} */
  const names = (all) =>
    all.slice(0, MOST_NAMES).join(", ") + (all.length > MOST_NAMES ? `, and ${all.length - MOST_NAMES} more` : "");
  const rows = /** @type {const} */ ([["missing", "bad"], ["stale", "bad"], ["slow", "wary"]])
    .filter(([kind]) => view[kind].length > 0)
    .map(([kind, tone]) => [badge(tone, kind), names(view[kind])]);
  if (rows.length === 0) nothing("nodes", "None is missing, and no ToR's demand is stale.");
  else table("nodes", ["State", "Nodes"], rows);
}

/** @type {(spine: Spine) => Node} */
function switchState(spine) {
  if (!spine.serving) return badge("bad", "not serving");
  if (spine.failed_ports.length > 0) return badge("bad", `${whole(spine.failed_ports.length)} failed`);
  if (spine.stuck_ports > 0) return badge("wary", `${whole(spine.stuck_ports)} stuck`);
  const moving = spine.moving_ports > 0 || spine.settled_epoch < spine.committed_epoch;
  return moving ? badge("busy", "rolling out") : badge("good", "settled");
}

/** @type {(view: View) => void} */
function drawSwitches(view) {
  fill("rollout", view.leader === null ? "" :
    `${plural(view.pins, "pin")}. Of an operator's schedule, ${plural(view.schedule_steps_left, "step")} ` +
    `to come and ${plural(view.target_changes_left, "change")} waiting for a stage.`);
  if (view.switches.length === 0)
    return nothing("switches", view.leader === null ? "Only a leader knows these." : "No spine is demand-aware.");
  table("switches", ["Spine", "State", "Committed", "Applied", "Settled", "Ports moving"], view.switches.map((spine) =>
    [spine.spine, switchState(spine),
      ...[spine.committed_epoch, spine.applied_epoch, spine.settled_epoch, spine.moving_ports].map(whole)]));
}

/** @typedef {[label: string, colour: string, read: (view: View) => Figure | undefined, more?: object]} Series */

/** @type {(id: string, format: Format, series: Series[], y?: object) => void} */
function drawHistory(id, format, series, y = {}) {
  const now = views[views.length - 1].at_ms;
  const datasets = series.map(([label, colour, read, more]) =>
    dataset(label, views.map((view) => ({ x: (view.at_ms - now) / 1000, y: read(view) ?? null })), colour, more));
  const drawn = Chart.getChart(byId(id).querySelector("canvas") ?? "");
  if (drawn) {
    datasets.forEach(({ data }, i) => Object.assign(drawn.data.datasets[i], { data }));
    return drawn.update();
  }
  /** @type {Format} */
  const ago = (seconds) => (seconds === 0 ? "now" : `${short(-seconds)} s ago`);
  const x = { type: "linear", min: -HISTORY_MS / 1000, max: 0, ticks: { callback: ago, stepSize: 15 } };
  chart(id, "line", { datasets }, format, { title: ([item]) => ago(item.parsed.x), scales: { x, y: axis(format, y) } });
}

/** @type {(view: View) => void} */
function drawCharts(view) {
  drawHistory("retarget-chart", ms, [
    ["p50", BLUE, (past) => past.retargets.p50_ms],
    ["p99", ORANGE, (past) => past.retargets.p99_ms],
    ["dark time", COLOURS[5], (past) => past.retargets.dark_ms, { borderDash: [4, 4], borderWidth: 1 }],
  ], { suggestedMax: 2 * view.retargets.dark_ms });
  drawHistory("traffic-chart", rate, [
    ...Object.keys(view.bytes.delivered).map((path, i) =>
      /** @type {Series} */ ([words(path), COLOURS[i], (past) => past.gbps?.delivered[path], area])),
    ["dropped", RED, (past) => past.gbps && sum(Object.values(past.gbps.dropped)), area],
  ], { stacked: true });
}

/** @type {(view: View) => void} */
function draw(view) {
  views = [...views.filter((past) => past.at_ms < view.at_ms && past.at_ms >= view.at_ms - HISTORY_MS), view];
  Object.assign(byId("cluster"), { hidden: false, className: "" });
  byId("sign-in").hidden = true;
  for (const part of [drawHeader, drawTiles, drawPromises, drawReplicas, drawNodes, drawSwitches, drawCharts]) part(view);
}

/** @type {(headline: string) => void} */
function askForToken(headline) {
  sessionStorage.removeItem("token");
  drawVerdict(headline, "failed");
  byId("cluster").hidden = true;
  byId("sign-in").hidden = false;
  tokenField.focus();
}

/** @type {(cause: string) => void} */
function showSilence(cause) {
  const others = (views.at(-1)?.replicas ?? []).filter((replica) => replica.url && replica.url !== location.origin);
  const links = others.flatMap((replica) => [" ", replicaLink(replica)]);
  drawVerdict("This replica does not answer", "failed",
    [cause, ...(others.length > 0 ? [element("span", "", "The figures below are old. Try", ...links)] : [])]);
  byId("cluster").className = "out-of-date";
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  if (token === null || document.hidden) return;
  try {
    // @ts-expect-error: TypeScript 4.8 is older than AbortSignal.timeout.
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const response = await fetch("v1/live", { headers: { Authorization: `Bearer ${token}` }, signal });
    const body = await response.json();
    if (document.hidden) return;
    if (response.status === 401) askForToken("This cluster has another token");
    else if (response.ok) draw(body);
    else showSilence(body.error);
  } catch (error) {
    showSilence(/** @type {Error} */ (error).message);
  }
}

async function keepRefreshing() {
  for (;;) await Promise.all([refresh(), new Promise((wake) => setTimeout(wake, PERIOD_MS))]);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", encodeURIComponent(tokenField.value.trim()));
  tokenField.value = "";
  refresh();
};
// A hidden page asks for nothing, so its last verdict would stay in the tab's title however old it grew.
document.onvisibilitychange = () => {
  if (document.hidden) document.title = "Heliostat";
  else refresh();
};
window.onhashchange = takeTokenFromAddress;
takeTokenFromAddress();
if (sessionStorage.getItem("token") === null) askForToken("Sign in");
keepRefreshing();
