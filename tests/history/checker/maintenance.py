"""Drains, settings, credentials, the list of past requests, and going back. Promise 2 covers each as it does a pin."""

import math
from collections import Counter, defaultdict

from .check import check, expect
from .history import ACKNOWLEDGED, outcome
from .registers import Write, covers, drain_registers, effect, may_have_effect, register_of, span, with_verb
from .traffic import RECONNECT_S

SURE = ("done", "committed")
WAKING_S = 0.5  # A host that is mended has caught up by then.
REVOKE = "credentials/revoke"
# After its own death or its device's, an agent leaves the device alone for so long, as a Set may still land.
SET_TIMEOUT_S = 5


def served(history):
    return [status for status in history.answered("status") if status["reply"]["accepting_schedules"]]


def explained(register, read, value):
    return any(write.value == value for write in register.candidates(read))


@check(2)
def drains_kept(history):
    """Status lists a drain from its acknowledgement until it is undone, and at no time before or after."""
    registers = drain_registers(history)
    for status in served(history) if registers else []:
        listed = {(drain["spine"], drain["tor"]) for drain in status["reply"]["drains"]}
        wrong = [part for part, register in registers.items() if not explained(register, status, part in listed)]
        wrong += listed - set(registers)
        yield expect(not wrong, status, f"it lists {listed}, which is wrong about {wrong}")


def undrains(history):
    """The part and span of each undrain, and of each repeat of one that a forced resume may have lost."""
    for request, attempts in with_verb(history, "undrain"):
        yield request["part"], *span(attempts, SURE)
        sure_by = effect(history, attempts, SURE)[1]
        resumes = [forced["start"] for forced in history.forced() if attempts[0]["start"] < forced["end"]]
        for repeat in filter(may_have_effect, attempts):
            if min(resumes, default=math.inf) < repeat["end"] and repeat["start"] < sure_by:
                yield request["part"], repeat["start"], sure_by


def safe_stretches(history):
    """Each part, from when a drain or a status first called it safe until anything could have undone that."""
    claims = [(request["part"], *span(attempts, ("done",))) for request, attempts in with_verb(history, "drain")]
    for status in served(history) if claims else []:
        safe = [drain for drain in status["reply"]["drains"] if drain["safe"]]
        claims += [([drain["spine"], drain["tor"]], status["start"], status["end"]) for drain in safe]
    undoings = list(undrains(history))
    undoings += [(None, forced["start"], forced["end"]) for forced in history.forced()]
    stretches = {}
    for part, asked, told in claims:
        starts = [start for undone, start, end in undoings if undone in (part, None) and end > asked]
        key = tuple(part), min([history.end, *starts])
        stretches[key] = min(told, stretches.get(key, math.inf))
    return [(part, start, end) for (part, end), start in stretches.items() if start < end]


@check(2)
def drained_stay_dark(history):
    """Once a part has been called safe, no circuit on it is committed, nor lit by a switch that is in service."""
    move_s = history.setup.get("slowest_move_s", 0)
    for part, start, end in safe_stretches(history):
        sights = [(look, look) for look in history.within("device", start + move_s, end)]
        for show in history.within("show", start, end):
            sights += [(show, spine) for spine in (show["reply"] or {}).get("spines", [])]
        for event, spine in sights:
            switch, since = f"switch:{spine['spine']}", event["start"] - RECONNECT_S - move_s
            away = switch in history.disturbed(since, event["end"])
            if event["type"] == "device":
                away = away or switch in history.disturbed(since - SET_TIMEOUT_S, event["end"], ["kill"])
            circuits = (spine.get("committed") or []) + ([] if away else spine["lit"] or [])
            strays = [circuit for circuit in circuits if covers(part, spine["spine"], circuit)]
            yield expect(not strays, event, f"spine {spine['spine']} has {strays}, though {part} is safe")


def in_service(history, host, start, end):
    """Whether the host surely ran at some time between the two. One that is out cannot record a circuit's end."""
    for out in sorted((out for out in history.outages if out.node == host), key=lambda out: out.start):
        if out.start <= start:
            start = max(start, out.end + WAKING_S + history.stalled_s(out.end, out.end + RECONNECT_S))
    return start < end


@check(2)
def drained_never_held(history):
    """No ToR then has a circuit on it, even if its switch is dead, paused or cut off."""
    for part, start, end in safe_stretches(history):
        for use in (use for use in history["use"] if covers(part, use["spine"], (use["src"], use["dst"]))):
            sound = use["end"] <= start or end <= use["start"]
            yield expect(sound, use, f"an outside agent could send on it while {part} was safe")
        for replay in history.answered("replay"):
            slack_s = history.clock_slack_s(end) + replay["reply"]["clock_error_us"] / 1e6
            for row in (row for row in replay["circuits"] if covers(part, row["spine"], (row["src"], row["dst"]))):
                up, down = (replay["start"] + row[column] / 1e6 for column in ("up_us", "down_us"))
                held = max(up, start + slack_s), min(down, end - slack_s)
                yield expect(not in_service(history, history.host_of(row["src"]), *held), replay,
                             f"{row} was up while {part} was safe")


@check(2)
def drained_carry_nothing(history):
    """While at most one switch or host is hit, no probe crosses a safe spine or port, or is relayed by a safe ToR."""
    for part, start, end in safe_stretches(history):
        for probe in history.within("probe", start, end):
            hit = history.disturbed(probe["start"] - RECONNECT_S, probe["end"])
            # Beyond that, a pair may have no other path, and then uses drained parts.
            if probe["code"] == 0 and sum(node.startswith(("tor", "switch", "gateway")) for node in hit) <= 1:
                route = probe["reply"]["route"]
                tors = [probe["src"], *(hop["tor"] for hop in route)]
                if part[0] is None:
                    used = part[1] in tors[1:-1]
                else:
                    used = any(covers(part, hop["spine"], pair) for hop, pair in zip(route, zip(tors, tors[1:])))
                yield expect(not used, probe, f"it took {route}, though {part} is safe")


@check(2)
def settings_kept(history):
    """The leader has the last policy that was acknowledged, or one in flight."""
    requests = with_verb(history, "fabric")
    writes = [Write(request["policy"], *effect(history, attempts, SURE)) for request, attempts in requests]
    register = register_of(history, [Write(history.setup.get("policy"), -math.inf, -math.inf), *writes])
    for status in served(history) if writes else []:
        policy = status["reply"]["policy"]
        yield expect(explained(register, status, policy), status, f"the policy is {policy}")


@check(2)
def pauses_kept(history):
    """Planning is paused as the last pause or resume asked, or one in flight. A dry run does not pause it."""
    requests = with_verb(history, "schedule pause", "schedule resume")
    writes = [Write("pause" in request["verb"], *effect(history, attempts, SURE)) for request, attempts in requests]
    register = register_of(history, [Write(False, -math.inf, -math.inf), *writes])
    for status in served(history):
        paused = status["reply"]["planning_paused"]
        yield expect(explained(register, status, paused), status, f"planning is {'paused' if paused else 'on'}")


def credential_registers(history):
    """By name. The value is whether the credential is accepted."""
    writes = defaultdict(lambda: [Write(False, -math.inf, -math.inf)])
    for issue in history["issue"]:
        writes[issue["name"]].append(Write(True, *span([issue], SURE)))
    for request, attempts in with_verb(history, REVOKE):
        writes[request["name"]].append(Write(False, *effect(history, attempts, SURE)))
    return {name: register_of(history, values) for name, values in writes.items()}


def lists(history, kind, field):
    return [(read, read["reply"][field]) for read in history[kind] if read["code"] == 0]


@check(2)
def credentials_kept(history):
    """A credential is listed from its issue until its revocation, and never again, even after a restore."""
    registers = credential_registers(history)
    for read, credentials in lists(history, "credentials", "credentials"):
        listed = {credential["name"] for credential in credentials}
        wrong = [name for name, register in registers.items() if not explained(register, read, name in listed)]
        yield expect(not wrong, read, f"it lists {sorted(listed)}, which is wrong about {wrong}")


@check(2)
def revoked_change_nothing(history):
    """No request is acknowledged that was sent with a token after its revocation."""
    registers = credential_registers(history)
    for use in history["token"]:
        if not explained(registers[use["name"]], use, True):
            yield expect(outcome(use) not in ACKNOWLEDGED, use, f"{use['name']} was answered {outcome(use)}")


def audits(history):
    """Each answer of `history`, by the number of resumes forced before it."""
    reads = defaultdict(list)
    for read, entries in lists(history, "audit", "requests"):
        reads[history.generation_of(read)].append((read, entries))
    return [seen for generation, seen in reads.items() if generation is not None]


@check(2)
def audit_only_grows(history):
    """Past requests are numbered without gaps. None is ever changed, and none goes from the end."""
    for reads in audits(history):
        known, newest = {}, 0
        for read, entries in reads:
            numbers = [entry["number"] for entry in entries] or [0]
            sound = numbers == list(range(numbers[0], numbers[-1] + 1)) and numbers[-1] >= newest
            yield expect(sound, read, f"it has {len(numbers)} entries up to {numbers[-1]}, after {newest}")
            newest = max(newest, numbers[-1])
            facts = {entry["number"]: {**entry, "can_roll_back": None} for entry in entries}
            changed = [entry for number, entry in facts.items() if known.setdefault(number, entry) != entry]
            yield expect(not changed, read, f"these have changed: {changed[:2]}")


def named_requests(history):
    """Those that an entry tells apart, as its `by` and `request`, with all the requests that would read the same."""
    named = defaultdict(list)
    for issue in history["issue"]:
        named["operator", f"credential issue {issue['name']} --kind operator"].append([issue])
    for request, attempts in with_verb(history, REVOKE):
        named["operator", f"credential revoke {request['name']}"].append(attempts)
    for use in history["token"]:
        named[use["name"], f"undrain --spine 0 --tor {history.setup['tors'] - 1}"].append([use])
    return named


@check(2)
def audit_complete(history):
    """An acknowledged request is listed once, under its sender's name, and a refused one never."""
    named = named_requests(history)
    for reads in audits(history):
        entries, since = {}, reads[0][0]["end"]
        for read, listed in reads:
            entries.update({entry["number"]: (entry["by"], entry["request"]) for entry in listed})
            counts, wrong = Counter(entries.values()), []
            for key, requests in named.items():
                spans = [span(attempts, SURE) for attempts in requests]
                least = sum(since < start and end < read["start"] for start, end in spans)
                most = sum(any(map(may_have_effect, attempts)) for attempts in requests)
                wrong += [] if least <= counts[key] <= most else [f"{key} {counts[key]} times, not {least} to {most}"]
            yield expect(not wrong, read, f"it has {wrong[:2]}")


@check(2)
def wiring_comes_back(history):
    """A rollback or a restore gives the earlier wiring and pins, less what has been drained since."""
    for event in history["return"]:
        parts = [(drain["spine"], drain["tor"]) for drain in event["drains"]]
        for before, after in zip(event["before"], event["after"], strict=True):
            for field, source in (("committed", "committed"), ("lit", "committed"), ("pins", "pins")):
                kept = [pair for pair in before[source] if not any(covers(p, before["spine"], pair) for p in parts)]
                sound = after[field] is None or after[field] == kept
                yield expect(sound, event, f"spine {after['spine']} has {field} {after[field]}, not {kept}")


@check(2)
def restores_ask_first(history):
    """Without --undo-later, a backup that lacks an acknowledged request is not restored."""
    for event in history["unasked restore"]:
        yield expect(outcome(event) not in ACKNOWLEDGED, event, f"it was {outcome(event)}")
