// Draws /v1/live once a second, for as long as the page is visible.

const PERIOD_MS = 1000;
const LATE_MS = 2000; // An answer takes a second if a node is silent.
const HISTORY_MS = 60000;
/** @type {Record<string, string>} */
const TONES = { leader: "busy", follower: "good", missing: "bad", "cut off": "bad", "other version": "bad" };
const STRANGER = "Something else answers at this address now";
const USUAL_ADVICE = "Paste your token, or the one in the cluster's `credentials/viewer.token`";
const ADVICE_IF_REFUSED = "Paste another token. An operator makes one with `heliostat credential issue NAME --kind viewer --out FILE`";

const MOST_REQUESTS_SHOWN = 10;
// Anyone can write an address, so only these labels and sentences are shown of the requests that one brings along.
const REQUEST_LABEL = /^(Drain|Undrain|Pause|Resume)( (ToR|device|spine|on|planning|\d+))+$/;
const OUTCOMES = new Map([
  ["done", "It was done."],
  ["committed", "It is committed, but was not done yet."],
  ["replaced", "It was committed, and a later request replaced it."],
  ["unknown", "No answer came. It may have taken effect."],
  ["refused", "It was not done."],
]);

const LOOK_UP_FIELDS = ["look-src", "look-dst", "look-at"];

const { replica: ownReplica, trust } = PAGE_DATA;
const tokenField = /** @type {HTMLInputElement} */ (byId("token"));

/** @type {(values: number[]) => number} */
const sum = (values) => values.reduce((total, value) => total + value, 0);
/** @type {(tone: string, text: string) => Node} */
const badge = (tone, text) => element("span", `badge ${tone}`, text);
/** @type {(count: Figure, noun: string) => string} */
const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {View[]} */
let views = []; // Those of the last minute, oldest first.
let answeredAt = 0;
let failing = false; // The verdict says why there are no fresh figures.
let focusOnArrival = ""; // Where the focus was at the replica that sent the reader here.

/** @type {SentRequest[]} */
let sentRequests = []; // The reader's changes, newest first.
/** @type {string[]} */
let lookedUp = []; // What the fields held at the reader's last look-up.
let lookUpOnArrival = false;

// As the label of a request has it. A number is absent if it is null or empty.
/** @type {(part: Record<"spine" | "tor" | "device", Figure | string>) => string} */
const partName = ({ spine, tor, device }) => Object.entries({ ToR: tor, device, spine })
  .filter(([, number]) => (number ?? "") !== "").map(([noun, number]) => `${noun} ${Number(number)}`).join(" on ");

// Changes only what differs, so that focus, a click in progress and selected text outlast a redraw.
/** @type {(parent: Node, children: Node[]) => void} */
function patch(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
  children.forEach((wanted, i) => {
    const node = parent.childNodes[i];
    if (node === undefined) parent.appendChild(wanted);
    else if (node.isEqualNode(wanted)) return;
    else if (node instanceof Element && node.cloneNode().isEqualNode(wanted.cloneNode()))
      patch(node, [...wanted.childNodes]);
    else node.replaceWith(wanted);
  });
}

// The id of the part of the page that has the focus. Empty if none has.
const focusedPart = () => document.activeElement?.closest("[id]")?.id ?? "";

// Focuses the link or button in the first of these parts that exists, or else that part itself.
/** @type {(...ids: string[]) => void} */
function focusPart(...ids) {
  const part = ids.map(byId).find((each) => each) ?? byId("headline");
  const control = /** @type {HTMLElement | null} */ (part.matches("span, .chart") ? part.querySelector("a, button") : null);
  if (control === null && part.tabIndex < 0) part.tabIndex = -1;
  (control ?? part).focus();
}

// If what has the focus goes, as a dead replica's link does, the focus stays as near as it can.
/** @type {(nearby: string, redraw: () => void) => void} */
function keepingFocus(nearby, redraw) {
  const [focused, part] = [document.activeElement, focusedPart()];
  redraw();
  if (focused?.isConnected === false && document.activeElement === document.body) focusPart(part, nearby);
}

/** @type {(id: string, ...children: Content[]) => void} */
const show = (id, ...children) => keepingFocus(id === "troubles" ? "headline" : id,
  () => patch(byId(id), [...element("div", "", ...children).childNodes]));
/** @type {(id: string, header: string[], rows: Cell[][]) => void} */
const showTable = (id, header, rows) => show(id, tableOf(header, rows));
/** @type {(id: string, text: string) => void} */
const showNothing = (id, text) => show(id, element("p", "nothing", text));

function drawRequests() {
  show("requests", ...sentRequests.slice(0, MOST_REQUESTS_SHOWN).map(({ label, outcome, text }) =>
    element("p", ["done", "committed"].includes(outcome) ? "answer" : "answer fails",
      element("b", "", `${label}: `), ...withCode(text))));
}

// The token comes after '#', which a browser never sends, and is kept for this tab only.
function takeTokenFromAddress() {
  const [, token, part = "", sent] = location.hash.match(/^#([A-Za-z0-9]{32,})(?:\/([\w-]+))?(\?.*)?$/) ?? [];
  if (!token) return;
  sessionStorage.setItem("token", token);
  focusOnArrival = part;
  const brought = new URLSearchParams(sent);
  lookUpOnArrival = brought.has(LOOK_UP_FIELDS[0]);
  if (lookUpOnArrival) LOOK_UP_FIELDS.forEach((id) => Object.assign(byId(id), { value: brought.get(id) ?? "" }));
  sentRequests = [...brought].flatMap(([label, outcome]) => {
    const text = OUTCOMES.get(outcome);
    return text && REQUEST_LABEL.test(label) ? [{ label, outcome, text }] : [];
  });
  drawRequests();
  history.replaceState(null, "", location.pathname);
}

// Another replica is another site to the browser, so all that its page should know goes in the address.
/** @type {(url: string) => string} */
function signedIn(url) {
  const sent = `${new URLSearchParams([
    ...sentRequests.slice(0, MOST_REQUESTS_SHOWN).map(({ label, outcome }) => [label, outcome]),
    ...lookedUp.map((value, i) => [LOOK_UP_FIELDS[i], value]),
  ])}`;
  return `${url}/#${[sessionStorage.getItem("token"), focusedPart()].filter(Boolean).join("/")}${sent && `?${sent}`}`;
}

/** @type {(replica: Replica) => Content} */
function replicaLink(replica) {
  const name = `controller:${replica.id}`;
  if (replica.url === null || replica.state === "missing") return name;
  const link = element("a", "", name);
  const { url } = replica;
  link.href = `${url}/`;
  link.onclick = (event) => {
    event.preventDefault();
    firstReplica([replica], trust).then((found) => location.assign(found || isCertified(url) ? signedIn(url) : url));
  };
  return link;
}

// The server puts commands between backticks.
/** @type {(text: Content) => Content[]} */
const withCode = (text) =>
  typeof text === "string" ? text.split("`").map((part, i) => (i % 2 ? element("code", "", part) : part)) : [text];

/** @type {(headline: string, tone: "" | "wary" | "failed" | "unknown", troubles?: Content[]) => void} */
function drawVerdict(headline, tone, troubles = []) {
  show("headline", ...withCode(headline));
  document.title = `Heliostat: ${headline}`;
  byId("verdict").className = tone;
  show("troubles", ...troubles.map((trouble) => element("li", "", ...withCode(trouble))));
}

/** @type {(view: View) => void} */
function drawHeader(view) {
  const policy = view.policy === null ? "" : `, policy ${view.policy}`;
  show("setup", `Heliostat, ${plural(view.tors, "ToR")} on ${plural(view.hosts, "host")}${policy}`);
  const [gravest, ...others] = view.troubles;
  if (gravest) drawVerdict(gravest, "failed", [...others, ...view.notes]);
  else if (view.planning_paused) drawVerdict("Healthy, but planning is paused", "wary", view.notes);
  else drawVerdict("Healthy", view.notes.length > 0 ? "wary" : "", view.notes);
}

/** @type {(view: View) => void} */
function drawTiles({ retargets, gbps, ...view }) {
  /** @type {(value: Figure, share: number) => string} */
  const time = (value, share) => {
    if (retargets.count === 0) return "-";
    return value !== null || share * retargets.count > retargets.count - retargets.never_met ? ms(value) : "over a minute";
  };
  const delivered = sum(Object.values(gbps?.delivered ?? {}));
  // Real ToRs count nothing but their drops.
  const dropped = view.bytes.accepted === 0 ? view.drops.gbps : gbps && sum(Object.values(gbps.dropped));
  const tiles = [
    ["retarget p50", time(retargets.p50_ms, 0.5)],
    ["retarget p99", time(retargets.p99_ms, 0.99)],
    ["needs a second", retargets.window_ms > 0 ? short((1000 * retargets.count) / retargets.window_ms) : "-"],
    ["never met in 10 s", whole(retargets.never_met)],
    ["delivered", gbps ? rate(delivered) : "-"],
    ["of it on circuits", percent(gbps && delivered ? gbps.delivered.circuit / delivered : null)],
    ["dropped", dropped === null ? "-" : rate(dropped)],
    ["leading replica", view.leader === null ? "none" : `${view.leader}`],
    ["committed epoch", whole(view.epoch)],
  ];
  show("tiles", ...tiles.map(([name, value]) => tile(name, value)));
}

/** @type {(view: View) => void} */
function drawPromises({ bytes, ...view }) {
  const drops = Object.entries(bytes.dropped).filter(([, count]) => count > 0);
  // A host that has restarted, or does not answer, has taken its count with it.
  const seen = sum([...Object.values(bytes.delivered), ...Object.values(bytes.dropped)]);
  /** @type {(count: number) => Node} */
  const watched = (count) => badge(count === 0 ? "good" : "bad", whole(count));
  showTable("promises", ["Counter", "Now"], [
    ["Packets into dark links", watched(view.dark_link_packets)],
    ["Pairs with no static or rotor path", watched(view.unreachable_pairs)],
    ["New schedules", view.accepting_schedules ? badge("good", "accepted") : badge("bad", "refused")],
    ["Fencing token", whole(view.term)],
    ["Bytes accepted", seen > bytes.accepted ? `at least ${size(seen)}` : size(bytes.accepted)],
    ["Bytes delivered", size(sum(Object.values(bytes.delivered)))],
    ["Bytes held", size(bytes.held)],
    ["Bytes dropped", drops.map(([cause, count]) => `${size(count)} ${words(cause)}`).join(", ") || "none"],
  ]);
}

/** @type {(view: View) => void} */
function drawReplicas(view) {
  showTable("replicas", ["Replica", "State", "Policy", "Term", "Epoch"], view.replicas.map((replica) => [
    Object.assign(element("span", "", replicaLink(replica)), { id: `replica-${replica.id}`, tabIndex: -1 }),
    badge(TONES[replica.state] ?? "wary", replica.state), replica.policy ?? "-", whole(replica.term), whole(replica.epoch),
  ]));
}

/** @type {(view: View) => void} */
function drawNodes(view) {
  const rows = /** @type {const} */ (["missing", "cut_off", "faults", "stale", "slow"])
    .filter((kind) => view[kind].length > 0)
    .map((kind) => [badge(kind === "slow" ? "wary" : "bad", words(kind)), view[kind].join(", ")]);
  if (rows.length === 0) showNothing("nodes", "None is missing, and no ToR's demand is stale.");
  else showTable("nodes", ["State", "Nodes"], rows);
}

/** @type {(view: View) => void} */
function drawDropping({ drops: { racks } }) {
  if (racks.length === 0) return showNothing("dropping", "No rack that answers has dropped anything.");
  showTable("dropping", ["ToR", "Dropped", "Of it incoming"],
    racks.map(({ tor, gbps, incoming_gbps }) => [tor, rate(gbps), rate(incoming_gbps)]));
}

// A drain goes on by itself once its answer has come, so its line follows the list.
/** @type {(view: View) => void} */
function followDrainRequests({ drains, leader }) {
  if (leader === null) return;
  for (const request of sentRequests.filter(({ label, outcome }) => outcome === "committed" && label.startsWith("Drain "))) {
    const drain = drains.find((each) => request.label === `Drain ${partName(each)}`);
    if (drain?.safe) Object.assign(request, { outcome: "done", text: "It is drained, and has become safe to switch off." });
    else if (drain) Object.assign(request, { listed: true, text: `It is committed, but not yet safe to switch off: ${drain.waits}.` });
    else if (request.listed) Object.assign(request, { outcome: "replaced", text: OUTCOMES.get("replaced") });
  }
  drawRequests();
}

// The notes name only the first few. Those that must not be switched off come first.
/** @type {(view: View) => void} */
function drawDrains({ drains }) {
  if (drains.length === 0 && byId("drains-card").contains(document.activeElement)) focusPart("nodes");
  byId("drains-card").hidden = drains.length === 0;
  showTable("drains", ["Part", "State", "Safe to switch off"], [...drains].sort((a, b) => Number(a.safe) - Number(b.safe))
    .map(({ name, safe, waits }) => [name, badge("wary", safe ? "drained" : "draining"),
      element("span", "", ...withCode(safe ? "yes" : `NOT yet: ${waits}`))]));
  const scrolls = byId("drains").scrollHeight > byId("drains").clientHeight;
  show("drains-count", scrolls ? `${plural(drains.length, "part")}. Scroll the list to see them all.` : "");
}

/** @type {(spine: Spine, view: View) => Node} */
function switchState(spine, { drains }) {
  if (spine.drained) {
    const safe = drains.some((drain) => drain.spine === spine.spine && drain.tor === null && drain.safe);
    return badge("wary", safe ? "drained" : "draining");
  }
  if (!spine.serving) return badge("bad", "not serving");
  const lost = spine.lost_devices.filter((device) => !drains.some((drain) => drain.device === device));
  if (lost.length > 0) return badge("bad", lost.length > 1 ? `${whole(lost.length)} devices lost` : `device ${lost[0]} lost`);
  const failed = spine.failed_ports.filter((port) => !port.drained).length
    + spine.failed_fibres.reduce((sum, bundle) => sum + (bundle.drained ? 0 : bundle.count), 0);
  if (failed > 0) return badge("bad", `${whole(failed)} failed`);
  if (spine.stuck_ports > 0) return badge("wary", `${whole(spine.stuck_ports)} stuck`);
  const moving = spine.moving_ports > 0 || spine.settled_epoch < spine.committed_epoch;
  return moving ? badge("busy", "rolling out") : badge("good", "settled");
}

/** @type {(view: View) => void} */
function drawSwitches(view) {
  show("rollout", view.leader === null ? "" :
    `${plural(view.pins, "pin")}. Of an operator's schedule, ${plural(view.schedule_steps_left, "step")} ` +
    `to come and ${plural(view.target_changes_left, "change")} waiting for a stage.`);
  if (view.switches.length === 0)
    return showNothing("switches", view.leader === null ? "Only a leader knows these." : "No spine is demand-aware.");
  const header = ["Spine", "State", "Committed", "Applied", "Settled", "Ports moving"];
  showTable("switches", header, view.switches.map((spine) =>
    [spine.spine, switchState(spine, view),
      ...[spine.committed_epoch, spine.applied_epoch, spine.settled_epoch, spine.moving_ports].map(whole)]));
}

/** @type {(read: (view: View) => Figure | undefined) => Dataset["data"]} */
function overTime(read) {
  const now = views[views.length - 1].at_ms;
  return views.map((view) => ({ x: (view.at_ms - now) / 1000, y: read(view) ?? null }));
}

/** @type {(id: string, format: Format, datasets: Dataset[], y?: object) => void} */
function drawHistory(id, format, datasets, y = {}) {
  const drawn = Chart.getChart(byId(id).querySelector("canvas") ?? "");
  if (drawn) {
    datasets.forEach(({ data }, i) => Object.assign(drawn.data.datasets[i], { data }));
    labelPicture(drawn.canvas, describeChart("line", { datasets }, format));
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
    dataset("p50", overTime((past) => past.retargets.p50_ms), BLUE),
    dataset("p99", overTime((past) => past.retargets.p99_ms), ORANGE),
    guideLine("dark time", overTime((past) => past.retargets.dark_ms)),
  ], { suggestedMax: 2 * view.retargets.dark_ms });
  drawHistory("steps-chart", ms, Object.keys(view.retargets.steps_ms).map((step, i) =>
    pathArea(step, overTime((past) => past.retargets.steps_ms[step]), i)), { stacked: true, suggestedMax: 2 * view.retargets.dark_ms });
  drawHistory("traffic-chart", rate, [
    ...Object.keys(view.bytes.delivered).map((path, i) =>
      pathArea(words(path), overTime((past) => past.gbps?.delivered[path]), i)),
    nthFill("dropped", overTime((past) => past.gbps && sum(Object.values(past.gbps.dropped))), COLOURS.indexOf(RED), area),
  ], { stacked: true });
}

// A switch may answer after the leader, and applies only what is committed. In a halt, the log lacks that.
/** @type {(view: View) => void} */
function catchUpWithSwitches(view) {
  if (!view.accepting_schedules) return;
  for (const spine of view.switches) {
    spine.committed_epoch = Math.max(spine.committed_epoch, spine.applied_epoch ?? 0);
    view.epoch = view.epoch === null ? null : Math.max(view.epoch, spine.committed_epoch);
  }
}

/** @type {(view: View) => void} */
function draw(view) {
  catchUpWithSwitches(view);
  views = [...views.filter((past) => past.at_ms < view.at_ms && past.at_ms >= view.at_ms - HISTORY_MS), view];
  answeredAt = Date.now();
  failing = false;
  byId("cluster").hidden = false;
  drawAge();
  if (byId("sign-in").contains(document.activeElement)) byId("headline").focus();
  byId("sign-in").hidden = true;
  for (const part of [drawHeader, drawTiles, drawPromises, drawReplicas, drawNodes, drawDropping, drawDrains, drawSwitches,
    drawCharts]) part(view);
  followDrainRequests(view);
  if (lookUpOnArrival && view.leader !== null) {
    lookUpOnArrival = false;
    /** @type {HTMLFormElement} */ (byId("look-up")).requestSubmit();
  }
  if (focusOnArrival) focusPart(focusOnArrival);
  focusOnArrival = "";
}

/** @type {(headline: string, advice?: string) => void} */
function askForToken(headline, advice = USUAL_ADVICE) {
  show("token-advice", ...withCode(advice));
  sessionStorage.removeItem("token");
  views = [];
  fill("preview"); // Whoever signs in next has not asked for what waits there to be confirmed.
  drawVerdict(headline, "failed");
  byId("cluster").hidden = true;
  show("age");
  byId("sign-in").hidden = false;
  tokenField.focus();
}

// Figures that nothing has confirmed lately are never shown as good.
function drawAge() {
  if (byId("cluster").hidden || document.hidden) return;
  const age = Date.now() - answeredAt;
  const old = failing || age > LATE_MS;
  show("age", old ? `These figures are ${whole(Math.round(age / 1000))} s old.` : "Updated every second.");
  byId("cluster").className = old ? "out-of-date" : "";
  if (old && !failing) drawVerdict("Waiting for this replica", "unknown");
}

/** @type {(headline: string, advice: Content[]) => void} */
function showFailure(headline, advice) {
  failing = true;
  drawVerdict(headline, "failed", [...advice, "`heliostat status` asks the cluster directly."]);
  drawAge();
}

// A browser hides why a request failed. It may only distrust the others' certificates, so there are links too.
async function moveToAnotherReplica() {
  const others = (views.at(-1)?.replicas ?? []).filter((replica) => replica.url && replica.url !== location.origin);
  const links = others.filter(({ state }) => state !== "missing").flatMap((replica) => [" ", replicaLink(replica)]);
  showFailure("This replica does not answer", links.length > 0 ? [element("span", "", "Trying", ...links)] : []);
  const url = await firstReplica(others, trust);
  if (url !== null) location.replace(signedIn(url));
  return url !== null;
}

// The replica that served this page may have left its port, too. Null if nothing answers there.
async function isStillOurs() {
  return isCertified(location.origin) || isReplica(location.origin, ownReplica, trust).catch(() => null);
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  if (token === null || document.hidden) return;
  const ours = await isStillOurs();
  if (!ours) {
    if (!(await moveToAnotherReplica()) && ours === false) askForToken(STRANGER);
    return;
  }
  const answer = await ask("v1/live", { headers: { Authorization: `Bearer ${token}` } })
    .then(async (response) => ({ status: response.status, body: await response.json() }))
    .catch(() => null);
  if (document.hidden || token !== sessionStorage.getItem("token")) return;
  if (answer === null) await moveToAnotherReplica();
  else if (answer.status === 200) draw(answer.body);
  else if (answer.status === 401) askForToken("That token was revoked, or this cluster has another token", ADVICE_IF_REFUSED);
  else if (answer.status === 403) askForToken("That token may send notices, but not view the cluster");
  else showFailure("This replica cannot show the cluster", [`It says: ${answer.body.error}.`]);
}

async function keepRefreshing() {
  for (;;) await Promise.all([refresh(), new Promise((wake) => setTimeout(wake, PERIOD_MS))]);
}

// A reload would run a stranger's page beside a token that is kept, so even keeping it waits for the check.
byId("sign-in").onsubmit = async (event) => {
  event.preventDefault();
  const token = encodeURIComponent(tokenField.value.trim());
  tokenField.value = "";
  const ours = await isStillOurs();
  if (!ours) return askForToken(ours === false ? STRANGER : "This replica does not answer");
  sessionStorage.setItem("token", token);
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
setInterval(drawAge, PERIOD_MS / 4);
