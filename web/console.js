// The live page's look-ups and controls. It follows live.js, and uses its helpers.
"use strict";

const DEMAND_PERIOD_MS = 3000;
const MOST_ROWS = 20;
const ALL_PAIRS = "10000"; // More than one ToR can have.
const REQUEST_SECONDS = 3; // After that a drain goes on by itself, and the list of drains follows it.
const LONGEST_ANSWER_MS = 20000;

/** @type {(id: string) => string} */
const typedIn = (id) => /** @type {HTMLInputElement} */ (byId(id)).value.trim();
/** @type {(text: string) => Node} */
const sentence = (text) => element("p", "answer", ...withCode(text));
/** @type {(error: unknown) => Node} */
const complaint = (error) => element("p", "answer fails", ...withCode(error instanceof Error ? error.message : `${error}`));

// Fails with a sentence for the reader, and with the outcome as its cause. Parameters that are empty are left out.
/** @type {(method: "GET" | "POST", path: string, parameters?: Record<string, string>) => Promise<any>} */
async function call(method, path, parameters = {}) {
  if (!(await isStillOurs())) throw new Error("This replica does not answer, so nothing was sent.");
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== ""));
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const answer = await ask(`v1/${path}?${query}`, { method, headers }, LONGEST_ANSWER_MS)
    .then(async (response) => ({ status: response.status, body: await response.json() }))
    .catch(() => null);
  const changes = method === "POST" && !parameters.dry_run;
  if (answer === null) throw new Error(changes ? OUTCOMES.get("unknown") : "No answer came.", { cause: "unknown" });
  if (answer.status < 300) return answer.body;
  const why = answer.body.error ?? answer.body.text;
  if (answer.status === 403) throw new Error("This needs an operator's token. Choose “Use another token”, and paste one.");
  if (method === "GET") throw new Error(`That cannot be shown: ${why}.`);
  const { outcome } = answer.body;
  throw new Error(outcome === "unknown" ? `The outcome is unknown: ${why}.` : `Not done: ${why}.`, { cause: outcome });
}

// Shows what `make` gives, unless a later question for the same place has been asked by then.
/** @type {Record<string, number>} */
const questions = {};
/** @type {(id: string, make: () => Promise<Content[]>) => Promise<void>} */
async function answerIn(id, make) {
  const question = (questions[id] = (questions[id] ?? 0) + 1);
  if (byId(id).contains(document.activeElement)) byId(id).focus();
  fill(id, sentence("Asking…"));
  const children = await make().catch((error) => [complaint(error)]);
  if (questions[id] === question) fill(id, ...children);
}

// Look-ups

/** @type {(demand: Demand) => Node[]} */
const pairsTable = ({ pairs }) => firstRows(["From ToR", "To ToR", "Traffic", "Circuits"],
  pairs.map(({ src, dst, gbps, circuits }) => [src, dst, rate(gbps), circuits]));

/** @type {(demand: Demand) => Node[]} */
const unknowns = ({ unheard_tors, unheard_spines }) => [
  ...(unheard_tors > 0 ? [complaint(`The traffic of ${plural(unheard_tors, "ToR")} is unknown.`)] : []),
  ...(unheard_spines.length > 0 ? [complaint(`The circuits of spine ${unheard_spines.join(", ")} are unknown.`)] : []),
];

/** @type {(tor: number, demand: Demand) => Content[]} */
function describeTor(tor, { circuits = [], ...demand }) {
  /** @type {(spine: number) => Cell[]} */
  const peersOn = (spine) => [spine, circuits.find((each) => each.spine === spine && each.src === tor)?.dst ?? "-",
    circuits.find((each) => each.spine === spine && each.dst === tor)?.src ?? "-"];
  const sends = demand.sent_gbps === null ? "is not heard" : `sends ${rate(demand.sent_gbps)}`;
  const spines = [...new Set(circuits.map(({ spine }) => spine))];
  return [
    sentence(`ToR ${tor} ${sends}, and has ${plural(circuits.length, "circuit")} lit.`), ...unknowns(demand),
    ...pairsTable(demand),
    ...(spines.length > 0 ? [tableOf(["Spine", "Sends to ToR", "Receives from ToR"], spines.map(peersOn))] : []),
  ];
}

byId("look-up").onsubmit = (event) => {
  event.preventDefault();
  const [src, dst, at] = LOOK_UP_FIELDS.map(typedIn);
  lookedUp = [src, dst, at];
  answerIn("found", async () => {
    if (dst !== "") return [sentence((await call("GET", "explain", { src, dst, at })).text)];
    if (at !== "") throw new Error("Only a pair can be looked up in the past. Name both ToRs.");
    return describeTor(Number(src), await call("GET", "demand", { tor: src, top: ALL_PAIRS }));
  });
};

let drawnMap = ""; // A screen reader would announce the same map again if it were redrawn.
/** @type {(demand: Demand) => void} */
function drawDemand({ map, ...demand }) {
  const none = element("p", "nothing", "No pair is known to send enough to be named.");
  show("pairs", ...unknowns(demand), ...(demand.pairs.length > 0 ? pairsTable(demand) : [none]));
  if (!map || (drawnMap === `${map.circuits}` && byId("circuit-map").querySelector("canvas"))) return;
  drawnMap = `${map.circuits}`;
  keepingFocus("circuit-map", () => heatMap("circuit-map", map, {
    cells: [...map.circuits.keys()].filter((cell) => map.circuits[cell] > 0),
    none: "No circuit is lit.",
    value: (cell) => map.circuits[cell],
    describe: (cell) => plural(map.circuits[cell], "circuit"),
    format: whole,
    colour: blues,
  }));
}

async function keepDrawingDemand() {
  for (;;) {
    const shown = !document.hidden && !byId("cluster").hidden && !failing;
    if (shown) {
      await call("GET", "demand").then(drawDemand, (error) => {
        show("pairs", complaint(error));
        keepingFocus("circuit-map", () => nothing("circuit-map", "The circuits are unknown."));
      });
    }
    await new Promise((wake) => setTimeout(wake, shown ? DEMAND_PERIOD_MS : PERIOD_MS / 4));
  }
}

// Controls

/** @type {(label: string, act: () => void) => Node} */
const button = (label, act) => Object.assign(element("button", "", label), { onclick: act });

// Each request has a line of its own, so that no later control takes the place of its answer.
/** @type {(label: string, path: string, parameters: Record<string, string>, done: string) => Promise<void>} */
async function change(label, path, parameters, done) {
  const request = { label, outcome: "unknown", text: "Waiting for the answer…" };
  sentRequests.unshift(request);
  drawRequests();
  answerIn("preview", async () => []);
  Object.assign(request, await call("POST", path, { ...parameters, timeout: `${REQUEST_SECONDS}` }).then(
    ({ outcome, text }) => {
      if (outcome !== "done") return { outcome, text: `It is committed, but not done yet: ${text}.` };
      return { outcome, text: text ? `${done} Note: ${text}.` : done };
    },
    ({ cause, message }) => ({ outcome: OUTCOMES.has(cause) ? cause : "refused", text: message })));
  drawRequests();
}

/** @type {(header: string[], rows: Cell[][]) => Node[]} */
const firstRows = (header, rows) => [
  ...(rows.length > 0 ? [tableOf(header, rows.slice(0, MOST_ROWS))] : []),
  ...(rows.length > MOST_ROWS ? [element("p", "", `And ${whole(rows.length - MOST_ROWS)} more.`)] : []),
];

/** @type {(name: string, run: DryRun) => Node} */
function dryVerdict(name, { would_end, waits, dark, blocked, dropped_bytes, dropping_gbps, unheard_hosts }) {
  const end = { done: "would be done", blocked: "would be BLOCKED" }[would_end] ?? "is too long to follow to its end";
  const lasting = dropping_gbps ? `, and ${rate(dropping_gbps)} from then on` : "";
  const estimate = dropped_bytes || lasting ? `About ${size(dropped_bytes)} would be dropped${lasting}` : "Nothing would be dropped";
  const unheard = unheard_hosts.length > 0 ? `, but the leader has no recent report from ${plural(unheard_hosts.length, "ToR host")}` : "";
  const drops = dropped_bytes === null ? "What would be dropped is UNKNOWN, as the leader lacks reports" : estimate + unheard;
  const changes = blocked.length > 0 ? `, and ${plural(blocked.length, "change")} would be blocked` : "";
  const text = `Dry run: the drain of ${name} ${end}${waits ? ` (${waits})` : ""}. ` +
    `${plural(dark.length, "circuit")} would go dark${changes}. ${drops}.`;
  return would_end === "done" && dropped_bytes === 0 && !lasting && !unheard ? sentence(text) : complaint(text);
}

/** @type {(...request: Parameters<typeof change>) => Node} */
const confirmation = (label, ...rest) => element("div", "buttons", button(label, () => change(label, ...rest)),
  button("Cancel", () => answerIn("preview", async () => [sentence("Cancelled before it was sent.")])));

/** @type {(part: Record<"spine" | "tor" | "device", string>) => void} */
function checkExists({ spine, tor, device }) {
  const { spines, tors, devices } = views[views.length - 1];
  for (const [noun, typed, count] of /** @type {const} */ ([["spine", spine, spines], ["ToR", tor, tors], ["device", device, devices]])) {
    if (typed !== "" && Number(typed) >= count) throw new Error(`There is no ${noun} ${typed}: the fabric has ${plural(count, noun)}.`);
  }
}

// What is confirmed is what was shown, whatever the fields hold by then.
byId("drain").onsubmit = (event) => {
  event.preventDefault();
  const part = { spine: typedIn("drain-spine"), tor: typedIn("drain-tor"), device: typedIn("drain-device") };
  const name = partName(part);
  answerIn("preview", async () => {
    if (name === "") throw new Error("Name a spine, a ToR or both, or else a device.");
    if (event.submitter?.id === "undrain") {
      checkExists(part);
      return [sentence(`Traffic would use ${name} again, unless another drain covers it.`),
        confirmation(`Undrain ${name}`, "undrain", part, `Undrained: ${name}.`)];
    }
    const run = /** @type {DryRun} */ (await call("POST", "drain", { ...part, dry_run: "true" }));
    return [
      dryVerdict(name, run),
      confirmation(`Drain ${name}`, "drain", part, `Drained: ${name}. See Drains for whether it is safe to switch off.`),
      ...firstRows(["Blocked on spine", "From ToR", "Why"], run.blocked.map(({ spine, src, why }) => [spine, src, why])),
      ...firstRows(["Dark on spine", "From ToR", "To ToR", "Traffic"], run.dark.map(({ spine, src, dst, gbps }) => [spine, src, dst, gbps === null ? "unknown" : rate(gbps)])),
    ];
  });
};

byId("pause").onclick = () => answerIn("preview", async () => [
  sentence("No circuit would go dark, but none would follow the traffic until you resume."),
  confirmation("Pause planning", "pause", {}, "Planning is paused."),
]);
byId("resume").onclick = () => answerIn("preview", async () => [
  sentence("Circuits would follow the traffic again. Only pinned ones are sure to stay."),
  confirmation("Resume planning", "resume", {}, "Planning has resumed."),
]);
byId("sign-out").onclick = () =>
  askForToken("Sign in", "Paste another token. An operator's is in the cluster's `credentials/operator.token`");
keepDrawingDemand();
