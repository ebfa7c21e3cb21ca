"""Promise 4: without a majority nothing changes and nothing stops, and service returns with the replicas."""

from .check import check, expect
from .history import ACKNOWLEDGED, outcome
from .schedules import applied_epochs

# A stage that committed just before the majority went may take this long to reach a switch and light.
LANDING_S = 1
REFUSAL_S = 1
RESUME_S = 5
# A restarted switch or host, or one that was cut off, has its circuits back within this time.
CIRCUITS_BACK_S = 3


def landed(history, stretches):
    landing_s = LANDING_S + history.setup.get("slowest_move_s", 0)
    return [(start + landing_s, end) for start, end in stretches if start + landing_s < end]


def frozen(history):
    return landed(history, history.without_majority())


def frozen_with_whole_data_plane(history):
    for start, end in frozen(history):
        disturbed = history.disturbed(start - CIRCUITS_BACK_S, end)
        if not any(node.startswith(("tor", "switch", "gateway")) for node in disturbed):
            yield start, end


def new_requests(history, stretches):
    """First attempts that fell wholly in a stretch, and went to a process that could answer."""
    for start, end in stretches:
        for attempt in (attempts[0] for attempts in history.requests()):
            reached = attempt["reply"] or attempt["through"] == "cli"
            if reached and start <= attempt["start"] and attempt["end"] <= end:
                yield attempt


@check(4)
def nothing_acknowledged(history):
    """Without a majority, no new request is acknowledged."""
    for attempt in new_requests(history, history.without_majority()):
        yield expect(outcome(attempt) not in ACKNOWLEDGED, attempt, f"it was {outcome(attempt)}")


@check(4, timed=True)
def refused_within_a_second(history):
    """Every new request then gets `refused` within a second."""
    for attempt in new_requests(history, history.without_majority()):
        took = attempt["end"] - attempt["start"] - history.stalled_s(attempt["start"], attempt["end"])
        said = outcome(attempt)
        yield expect(said == "refused" and took <= REFUSAL_S, attempt, f"{said} in {took:.2f} s")


@check(4)
def refusal_explained(history):
    """Status then says that schedules are refused, and why."""
    for start, end in frozen(history):
        for status in history.within("status", start, end):
            reply = status["reply"]
            sound = reply and reply["refusal"] and not reply["accepting_schedules"] and not reply["healthy"]
            yield expect(sound, status, "it does not report the refusal")


@check(4)
def matchings_frozen(history):
    """A switch that stays up then keeps its epoch, and every circuit that it has lit."""
    return unchanged(history, frozen(history))


def unchanged(history, stretches):
    epochs = applied_epochs(history)
    for start, end in stretches:
        for spine in history.setup["spines"]["demand_aware"]:
            node = f"switch:{spine}"
            # A silent host holds up moves that were committed long before.
            disturbed = history.disturbed(start - CIRCUITS_BACK_S, end)
            if any(out == node or out.startswith(("tor", "gateway")) for out in disturbed):
                continue
            sights = [sight for sight in epochs[node] if start <= sight[0]["start"] and sight[0]["end"] <= end]
            for event, epoch in sights[1:]:
                yield expect(epoch == sights[0][1], event, f"{node} went from epoch {sights[0][1]} to {epoch}")
            wirings = list(lit_within(history, start, end, spine))
            for show, lit in wirings[1:]:
                yield expect(lit == wirings[0][1], show, f"{node} changed its matching")


@check(4)
def prepares_undone(history):
    """No switch then still has a circuit prepared."""
    for start, end in frozen(history):
        for event in history.within("metrics", start, end):
            count = event["values"].get("switch_prepared_circuits")
            if count is not None and event["node"] not in history.disturbed(start - LANDING_S, end):
                yield expect(count == 0, event, f"{event['node']} has {count} circuits prepared")


def lit_within(history, start, end, number):
    for show in history.within("show", start, end):
        for spine in (show["reply"] or {}).get("spines", []):
            if spine["spine"] == number and spine.get("lit") is not None:
                yield show, spine["lit"]


def pairs_lit_within(history, start, end):
    spines = history.setup["spines"]["demand_aware"]
    return {tuple(pair) for spine in spines for _, pairs in lit_within(history, start, end, spine) for pair in pairs}


@check(4)
def circuits_carry(history):
    """Traffic then goes on arriving over circuits."""
    playing = [(replay["start"], replay["start"] + replay["seconds"]) for replay in history.answered("replay")]
    for start, end in frozen_with_whole_data_plane(history):
        # Only pairs within one host are sure to have traffic.
        pairs = [tuple(map(history.host_of, pair)) for pair in pairs_lit_within(history, start, end)]
        for host in {source for source, destination in pairs if source == destination}:
            samples = [
                event
                for begun, ended in playing
                for event in history.within("metrics", max(start, begun), min(end, ended))
                if event["node"] == host
            ]
            if len(samples) > 1 and samples[-1]["start"] - samples[0]["end"] > 0.5:
                first, last = (samples[at]["values"]['delivered_bytes_total{path="circuit"}'] for at in (0, -1))
                yield expect(last > first, samples[-1], f"no byte has reached {host} over a circuit")


@check(4, timed=True)
def circuits_stay(history):
    """No ToR then gives up a circuit, and a probe crosses any that is lit."""
    for start, end in frozen_with_whole_data_plane(history):
        for replay in history["replay"]:
            for row in replay["circuits"] if replay["start"] < start < replay["start"] + replay["seconds"] else []:
                up, down = (replay["start"] + row[column] / 1e6 for column in ("up_us", "down_us"))
                slack_s = history.clock_slack_s(end)
                if up + slack_s < start < down - slack_s:
                    kept = down + slack_s >= min(end, replay["start"] + replay["seconds"])
                    yield expect(kept, replay, f"{row} went down")
        lit = pairs_lit_within(history, start, end)
        for probe in history.within("probe", start, end):
            if probe["via"] == "direct" and (probe["src"], probe["dst"]) in lit:
                yield expect(probe["code"] == 0, probe, probe["error"])


@check(4, timed=True)
def service_resumes(history):
    """Within 5 s of the last node's return, and with no operator's help, schedules are accepted."""
    for start, end in history.calm():
        deadline = start + RESUME_S + history.stalled_s(start, start + RESUME_S)
        statuses = history.within("status", start, min(end, deadline))
        resumed = any(status["reply"] and status["reply"]["accepting_schedules"] for status in statuses)
        if resumed or end > deadline:
            yield expect(resumed, (statuses or [history.setup])[-1], f"still refusing {RESUME_S} s after {start:.3f}")


def statuses_while_short(history, name):
    """Each episode of this name, with the statuses from its last kill to its last restart."""
    for episode in (episode for episode in history["episode"] if episode["name"] == name):
        if kills := [outage for outage in history.outages if episode["start"] <= outage.start < episode["end"]]:
            yield episode, history.within("status", max(out.hit for out in kills), max(out.mending for out in kills))


@check(4)
def majority_resumes(history):
    """A majority that was restarted with its disks and memos leads again while the other replicas are still down."""
    for episode, statuses in statuses_while_short(history, "majority_returns"):
        resumed = any(status["reply"] and status["reply"]["accepting_schedules"] for status in statuses)
        yield expect(resumed, episode, "schedules were refused until the last replica had returned")


@check(4)
def unvouched_disks_wait(history):
    """After a power cut of every replica, none leads until all are back."""
    for _, statuses in statuses_while_short(history, "power_cut"):
        for status in statuses:
            yield expect((status["reply"] or {}).get("leader") is None, status, "a replica leads")


@check(4)
def converges(history):
    """The run reaches its end, no process ends by itself, and the optics then hold exactly what is committed."""
    for crash in history["crash"]:
        yield expect(False, crash, f"{crash['node']} ended with code {crash['code']}")
    yield expect(history["finish"], history.setup, "the recording did not finish")
    for show in history.answered("show")[-1:]:
        for spine in show["reply"]["spines"]:
            sound = spine["target"] == [] and spine["lit"] == spine["committed"]
            yield expect(sound, show, f"spine {spine['spine']} has not converged")
