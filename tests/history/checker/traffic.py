"""Promises 1, 3 and 5: no packet meets a dark link, every pair stays reachable, and every byte is counted."""

import itertools
import math
import re
from collections import defaultdict

from .check import check, expect
from .ports import most_lost_bytes
from .registers import drain_registers, may_have_effect, with_verb

# A node that has just been mended counts as out for this long: it has yet to reconnect.
RECONNECT_S = 2
PROBE_S = 2
LEASE_MS = 1000
# A running replica has reported a stage to the recorder within this time of applying it.
REPORT_S = 1
INCOMPLETE = "the record is incomplete: "
ALWAYS_ON = ("static", "rotor")
FAULT_CAUSES = ("lease_expired", "switch_down", "tor_down", "link_lost", "no_route")
PORT_CAUSES = {"flapping": "switch_down", "losing packets": "link_lost"}
# A shorter pause is well within `quiet_after_ms`, so it only delays traffic, and excuses no loss.
HARMLESS_PAUSE_S = 0.1
# A shorter one is well within a lease. It can put a path out of use, but what was sent into it still arrives.
LOSSLESS_PAUSE_S = 0.5


@check(1)
def no_dark_packets(history):
    """No switch's optics ever count a packet on a dark or wrong port."""
    counts = [(event, event["values"].get("dark_link_packets_total", 0)) for event in history["metrics"]]
    for event in history.answered("status") + history.answered("replay"):
        counts.append((event, event["reply"]["dark_link_packets"]))
    for event, count in counts:
        yield expect(count == 0, event, f"{count} packets met a dark link")


@check(1)
def ports_never_shared(history):
    """By the ToRs' own records, a port is dark for the dark time between two circuits, and its epochs rise."""
    for replay in history.answered("replay"):
        ports = defaultdict(list)
        # The switch's clock times the dark, and the ToR's measures it.
        least_us = history.setup["dark_us"] * (1 - history.drift()) / (1 + history.drift())
        for row, side in itertools.product(sorted(replay["circuits"], key=lambda row: row["up_us"]), ("src", "dst")):
            ports[row["spine"], side, row[side]].append(row)
        for (_, side, _), rows in ports.items():
            dark_us = least_us - (replay["reply"]["clock_error_us"] if side == "dst" else 0)
            if side == "dst" and history.drift():
                rows.sort(key=lambda row: row["epoch"])  # Senders' clocks cannot order them.
            for old, new in itertools.pairwise(rows):
                moved = (old["src"], old["dst"]) != (new["src"], new["dst"])
                sound = new["up_us"] - old["down_us"] >= (dark_us if moved else 0)
                yield expect(sound and new["epoch"] >= old["epoch"] + moved, replay, f"{new} follows {old}")


def inherited_circuits(history, start):
    """A replay's results lack the stages from before its trace. The reads and requests around its start show them."""
    shows = [show for show in history.answered("show") if show["reply"]["epoch"] is not None]
    since = max((show["start"] for show in shows if show["end"] < start), default=-math.inf)
    until = min((show["end"] for show in shows if show["start"] > start), default=math.inf)
    for show in shows:
        if since <= show["start"] < until:
            yield from ((spine["spine"], *pair) for spine in show["reply"]["spines"] for pair in spine["committed"])
    for attempt in filter(may_have_effect, history["request"]):
        if attempt["start"] < start and since < attempt["end"]:
            steps = attempt["request"].get("steps", [])
            yield from ((step["spine"], *pair) for step in steps for pair in step["connect"])


def circuits_of_unread_stages(history, replay):
    """Those staged after the last read before the trace, and before its first stage. No read need ever show them."""
    staged = {}
    for stage in replay["stages"]:
        for pair in stage.get("connect", []):
            staged.setdefault((stage["spine"], *pair), stage["at_us"])
    rows = [((row["spine"], row["src"], row["dst"]), row) for row in replay["circuits"]]
    first = min((row["epoch"] for circuit, row in rows if staged.get(circuit, math.inf) <= row["up_us"]), default=0)
    read = [show["reply"]["epoch"] for show in history.answered("show") if show["end"] < replay["start"]]
    last = next((epoch for epoch in reversed(read) if epoch is not None), 0)
    return [circuit for circuit, row in rows if last < row["epoch"] < first]


def epochs_from_switches(replay):
    """The ranges of epochs whose stages no replica reported."""
    for warning in replay["reply"]["warnings"]:
        if warning.endswith("from the switches alone"):
            for first, last in re.findall(r"(\d+)(?: to (\d+))?", warning):
                yield range(int(first), int(last or first) + 1)


def disowning_status(history, replay, row):
    """A status that finds a leader, and a majority not killed since the circuit's stage. One would have reported it."""
    circuit = [row["src"], row["dst"]]
    stages = [each for each in replay["stages"] if each["spine"] == row["spine"] and circuit in each.get("connect", [])]
    staged = replay["start"] + max((each["at_us"] for each in stages if each["at_us"] <= row["up_us"]), default=0) / 1e6
    lit, end = replay["start"] + row["up_us"] / 1e6, replay["start"] + replay["seconds"]
    voters = set(history.voters_at(staged))
    polled = voters.intersection(history.voters_at(replay["start"]))
    for status in history.within("status", lit, end - REPORT_S):
        until = status["end"] + REPORT_S
        out = history.disturbed(staged, until, ["kill"]) | history.disturbed(status["start"] - RECONNECT_S, until)
        if (status["reply"] or {}).get("leader") is not None and 2 * len(polled - out) > len(voters):
            return status["where"]
    return None


def first_connected_us(history, replay):
    """The earliest that a committed stage can have connected each circuit, from the start of the trace."""
    earlier = [*inherited_circuits(history, replay["start"]), *circuits_of_unread_stages(history, replay)]
    known = dict.fromkeys(earlier, -math.inf)
    for stage in replay["stages"]:
        for pair in stage.get("connect", []):
            known.setdefault((stage["spine"], *pair), stage["at_us"] - replay["reply"]["clock_error_us"])
    return known


@check(2)
def only_committed_lit(history):
    """The optics light a circuit only after a committed stage has connected it, whoever chose it."""
    for replay in history.answered("replay"):
        known = first_connected_us(history, replay)
        for show in history.within("show", replay["start"], replay["start"] + replay["seconds"]):
            read_us = (show["end"] - replay["start"]) * 1e6
            for spine in (show["reply"] or {}).get("spines", []):
                lit = spine["lit"] or []
                strays = [pair for pair in lit if known.get((spine["spine"], *pair), math.inf) > read_us]
                yield expect(not strays, show, f"spine {spine['spine']} has lit {strays}, which had not been committed")


@check(1)
def only_committed_circuits(history):
    """A ToR installs a circuit only after a committed stage has connected it."""
    for replay in history.answered("replay"):
        known = first_connected_us(history, replay)
        unreported = list(epochs_from_switches(replay))
        for row in replay["circuits"]:
            if row["up_us"] >= 0:
                since_us = known.get((row["spine"], row["src"], row["dst"]), math.inf)
                yield expect(since_us <= row["up_us"], replay, f"{row} had not been committed")
                if any(row["epoch"] in epochs for epochs in unreported):
                    status = disowning_status(history, replay, row)
                    yield expect(not status, replay, f"by {status}, no replica had applied the stage of {row}")


def out_during(history, probe, kinds):
    """The hosts, and the spines of those kinds, that may have been out of service."""
    spines = {f"switch:{spine}" for kind in kinds for spine in history.setup["spines"][kind]}
    disturbed = history.disturbed(probe["start"] - RECONNECT_S, probe["end"], shortest_pause_s=HARMLESS_PAUSE_S)
    return {node for node in disturbed if node in spines or node.startswith(("tor", "gateway"))}


def spares_its_ends(history, probe, out):
    return not out & {history.host_of(probe["src"]), history.host_of(probe["dst"])}


def drained_during(history, drains, probe, kind):
    """The hosts, and the spines of that kind, of which some part may have been drained."""
    since = {"start": probe["start"] - RECONNECT_S, "end": probe["end"]}
    return {
        history.host_of(tor) if spine is None else f"switch:{spine}"
        for (spine, tor), register in drains.items()
        if spine in (None, *history.setup["spines"][kind]) and any(write.value for write in register.candidates(since))
    }


def owed_probes(history):
    """Static and rotor probes between live ToRs, while all that is out or drained of their kind is on one node."""
    drains = drain_registers(history)
    for probe in history["probe"]:
        if probe["via"] != "direct":
            out = out_during(history, probe, [probe["via"]])
            drained = drained_during(history, drains, probe, probe["via"])
            # Drains alone are refused if they strand a pair.
            if (len(out | drained) <= 1 or not out) and spares_its_ends(history, probe, out):
                yield probe, out


@check(3)
def probes_arrive(history):
    """Static and rotor probes arrive throughout, whatever happens to circuits and controllers."""
    for probe, out in owed_probes(history):
        if not out:
            yield expect(probe["code"] == 0, probe, probe["error"])


@check(3)
def probes_get_around(history):
    """They get around one spine, host or gateway that is dead, paused or cut off. Beside a drain, one kind does."""
    for probe in history["second probe"]:
        out = out_during(history, probe, ALWAYS_ON)
        if len(out) <= 1 and spares_its_ends(history, probe, out):
            yield expect(probe["code"] == 0, probe, f"neither kind arrived: {probe['error']}")
    for probe, out in owed_probes(history):
        if out:
            yield expect(probe["code"] == 0, probe, f"{probe['error']}, with {min(out)} out")


@check(3, timed=True)
def probes_prompt(history):
    """Each of those arrives within the 2 s that `ping` waits by default."""
    for probe, _ in owed_probes(history):
        took = probe["end"] - probe["start"]
        sound = took <= PROBE_S or took - history.stalled_s(probe["start"], probe["end"]) <= PROBE_S
        yield expect(sound, probe, f"it took {took:.2f} s")


@check(3)
def probes_intact(history):
    """A probe brings its payload to its destination, over spines of the kind asked for that are not dead."""
    for probe in (probe for probe in history["probe"] if probe["code"] == 0):
        route = probe["reply"]["route"]
        dead = {out.node for out in history.outages if out.hit < probe["start"] and probe["end"] < out.mending}
        kind = history.setup["spines"]["demand_aware" if probe["via"] == "direct" else probe["via"]]
        sound = probe["reply"]["payload"] == probe["payload"] and route[-1]["tor"] == probe["dst"]
        sound = sound and all(hop["spine"] in kind and f"switch:{hop['spine']}" not in dead for hop in route)
        yield expect(sound, probe, f"it arrived as {probe['reply']}")


def starved(history, span, least_s):
    """The nodes that waited that long for a processor, by the kernel, between two samples that touch the span."""
    for old, new in itertools.pairwise(history["usage"]):
        if span[0] <= new["end"] and old["start"] <= span[1]:
            for node, usage in new["nodes"].items():
                before = old["nodes"].get(node, {})
                if before.get("pid") == usage["pid"] and usage["starved_s"] - before["starved_s"] >= least_s:
                    yield node


def explains_gap(history, replay, gap):
    """Whether a fault, a machine that stood still or a starved host accounts for one cause of an incomplete record."""
    span = replay["start"] - RECONNECT_S, replay["end"]
    hit = history.disturbed(*span)
    if gap.startswith("the ToRs accepted"):
        # A host that stood still for a lease was taken for down, so bytes were refused. That gap needs its own excuse.
        stood_ms = re.findall(INCOMPLETE + r".* did not run for up to (\d+) ms", "\n".join(replay["reply"]["warnings"]))
        return any(node.startswith("tor") for node in hit) or any(int(each) >= LEASE_MS for each in stood_ms)
    if gap.startswith("schedule.jsonl lacks"):
        return any(node.startswith("controller") for node in history.disturbed(*span, ["kill"]))
    if stood := re.search(r"for up to (\d+) ms", gap):
        longest_s = max((stall["end"] - stall["start"] for stall in history.within("stall", *span)), default=0)
        if longest_s >= int(stood[1]) / 2000:
            return True
        if "did not run" in gap:
            hit.update(starved(history, (replay["start"], replay["end"]), int(stood[1]) / 1000))
    named = set(re.findall(r"tor:\d+", gap))
    return bool(named) and named <= hit


def most_stranded_pairs(history, replay):
    """None, unless the static and the rotor paths had each lost two nodes at one time. Either kind survives one.

    Together, the rotors join every pair directly. So only the pairs of those that are out can have no path.
    """
    tors, rotors = history.setup["tors"], len(history.setup["spines"]["rotor"])
    drains = drain_registers(history)

    def strands(time):
        moment = {"start": time, "end": time}
        static, rotor = (
            out_during(history, moment, [kind]) | drained_during(history, drains, moment, kind) for kind in ALWAYS_ON
        )
        if not out_during(history, moment, ALWAYS_ON) or min(len(static), len(rotor)) < 2:
            return 0
        return sum(node.startswith("switch") for node in rotor) * tors * math.ceil(tors / rotors)

    changes = [out.start for out in history.outages] + [calls[0]["start"] for _, calls in with_verb(history, "drain")]
    return max((strands(max(time, replay["start"])) for time in changes if time <= replay["end"]), default=0)


def spoilt_by_faults(history, replay):
    """Whether it failed only for gaps in its record, or for pairs with no path, and the faults explain each."""
    reply = replay["reply"]
    if replay["code"] != 1 or not reply:
        return False
    gaps = [warning.removeprefix(INCOMPLETE) for warning in reply["warnings"] if warning.startswith(INCOMPLETE)]
    excuses = [explains_gap(history, replay, gap) for gap in gaps]
    excuses += [each.get("promise") == 3 and 0 < reply["unreachable_pairs"] <= most_stranded_pairs(history, replay)
                for each in reply["broken_promises"]]
    return reply["complete"] != bool(gaps) and bool(excuses) and all(excuses)


@check(5)
def bytes_balance(history):
    """In every replay accepted equals delivered plus dropped, and accepted plus refused equals what was offered."""
    for replay in history["replay"]:
        yield expect(replay["code"] == 0 or spoilt_by_faults(history, replay), replay, replay["error"])
        if replay["reply"]:
            counts = replay["reply"]["bytes"]
            lost = counts["accepted"] - counts["delivered"] - sum(counts["dropped"].values())
            yield expect(lost == 0 and counts["queued"] == 0, replay, f"{lost} bytes are not accounted for")
            twice = counts["accepted"] + counts["refused"] - replay["offered_bytes"]
            yield expect(twice == 0, replay, f"accepted and refused exceed what was offered by {twice}")


@check(5)
def deaths_charged(history):
    """Bytes are charged as dead only to a process that was hit, and within its bound."""
    for replay in history.answered("replay"):
        for death in replay["reply"]["bytes"]["died_with"]:
            sound = death["node"] in history.disturbed(replay["start"], replay["end"])
            yield expect(sound and 0 <= death["bytes"] <= death["bound"], replay, f"{death} is not explained")


@check(5, timed=True)
def drops_have_cause(history):
    """While switches and hosts at most pause briefly, all bytes are accepted and only full buffers and bad ports drop.

    A bad port drops at most its share of what its circuits can have carried while it was bad.
    """
    for replay in history.answered("replay"):
        disturbed = history.disturbed(replay["start"] - RECONNECT_S, replay["end"], shortest_pause_s=LOSSLESS_PAUSE_S)
        if not any(node.startswith(("tor", "switch", "gateway")) for node in disturbed):
            counts = replay["reply"]["bytes"]
            most = dict.fromkeys(FAULT_CAUSES, 0)
            for port in history["bad port"]:
                if port["start"] < replay["end"] and replay["start"] < port["end"]:
                    most[PORT_CAUSES[port["way"]]] += most_lost_bytes(history, port)
            sound = counts["refused"] == 0 and all(counts["dropped"][cause] <= most[cause] for cause in most)
            yield expect(sound, replay, f"refused {counts['refused']}, dropped {counts['dropped']}")


@check(5)
def rehearsals_repeat(history):
    """Two rehearsals of one trace, seed and list of faults give identical results."""
    for event in history["rehearsals"]:
        first, second = event["summaries"]
        yield expect(first == second and not first["broken_promises"], event, "they differ, or break a promise")
