"""Promise 2: what was acknowledged stays, what was refused never happens, and epochs only rise."""

import bisect
import itertools
import math
from collections import defaultdict

from .check import check, expect
from .history import outcome
from .ports import may_be_set_aside
from .registers import (
    Cancel, any_unknown, block_registers, covers, drain_registers, may_have_effect, pin_registers, span, with_verb
)

INHERIT_S = 5


def readings(history, field):
    """Each `schedule show`, with the spines for which it gave this field. A device's own word counts as `lit` too."""
    for look in history["device"] if field == "lit" else []:
        yield look, {look["spine"]: look}
    for show in history.answered("show"):
        yield show, {spine["spine"]: spine for spine in show["reply"]["spines"] if spine.get(field) is not None}


def intended(spine):
    """The committed circuits as they will be once the staging of the target has ended."""
    target = dict(spine["target"])
    kept = {src: dst for src, dst in spine["committed"] if dst not in target.values()}
    return set((kept | target).items())


def block_readings(history, field, first_step_outcomes):
    """Each sight of a block that the planner cannot have touched, with the writes that could explain it."""
    registers = block_registers(history, first_step_outcomes)
    for show, spines in readings(history, field):
        for (number, block), register in registers.items():
            writes = register.candidates(show)
            if number in spines and not any_unknown(writes):
                yield show, spines[number], block, writes


def leaves(write, seen, may_be_gone, later=frozenset()):
    """Whether a write can leave just these circuits. Under a cancel, an old one goes only if a new one takes a port."""
    if not isinstance(write, Cancel):
        return seen <= write.value and all(may_be_gone(circuit, write.start) for circuit in write.value - seen)
    made = {circuit for circuit in write.value if circuit in seen or may_be_gone(circuit, write.start)}
    if any(circuit[::-1] in write.value - made for circuit in seen & write.value):
        return False  # It would be half of a duplex link.

    def displaced(old, made_at):
        return may_be_gone(old, made_at) or any(old[0] == src or old[1] == dst for src, dst in made)

    later |= {write.value}  # No step lies under itself.
    return any(leaves(under, seen - made, displaced, later) for under in write.before if under.value not in later)


def shows_whole(drains, show, number, seen, write):
    """Whether these are the circuits of a write, less any on a part that may have been drained since it began."""

    def drained(circuit, made_at):
        since = {"start": made_at, "end": show["end"]}
        registers = (register for part, register in drains.items() if covers(part, number, circuit))
        return any(each.value for register in registers for each in register.candidates(since))

    return leaves(write, seen, drained)


@check(2)
def schedules_kept(history):
    """Every read shows the last acknowledged schedule or one in flight: never an older or refused one.

    It shows a part of one only if another has cancelled it.
    """
    drains = drain_registers(history)
    for show, spine, block, writes in block_readings(history, "committed", ("done", "committed")):
        seen = {circuit for circuit in intended(spine) if circuit[0] in block}
        sound = any(shows_whole(drains, show, spine["spine"], seen, write) for write in writes)
        yield expect(sound, show, f"spine {spine['spine']} has {sorted(seen)}, which no current schedule asked for")


@check(2)
def refused_never_applied(history):
    """No step of a schedule that was only ever refused is seen, committed or lit, at any time."""
    seen, shows = defaultdict(set), []
    for field in ("committed", "lit"):
        for show, spines in readings(history, field):
            shows.append(show)
            for number, spine in spines.items():
                for circuit in spine[field]:
                    seen[number, *circuit].add(len(shows) - 1)
    for request, attempts in with_verb(history, "schedule"):
        for step in [] if any(map(may_have_effect, attempts)) else request["steps"]:
            whole = set.intersection(*(seen[step["spine"], *circuit] for circuit in step["connect"]))
            sights = [shows[at]["where"] for at in sorted(whole) if shows[at]["end"] > attempts[0]["start"]]
            yield expect(not sights, attempts[0], f"it was refused, and shows at {sights[:1]}")


@check(2)
def pins_kept(history):
    """The same for pins, whether or not the planner runs, and a pinned circuit is never moved."""
    registers, finished = pin_registers(history, ("done", "committed")), pin_registers(history, ("done",))
    for show, spines in readings(history, "pins"):
        for (number, src, dst), register in registers.items():
            if number in spines:
                pinned = [src, dst] in spines[number]["pins"]
                sound = any(write.value == pinned for write in register.candidates(show))
                if all(write.value for write in finished[number, src, dst].candidates(show)):
                    sound = sound and [src, dst] in spines[number]["committed"]
                yield expect(sound, show, f"spine {number} is wrong about {src}->{dst}; pinned: {pinned}")


@check(2)
def optics_follow(history):
    """The optics hold only circuits of current schedules, and all those of one that is done, but for bad ports."""
    drains = drain_registers(history)
    for show, spine, block, writes in block_readings(history, "lit", ("done",)):
        seen = {(src, dst) for src, dst in spine["lit"] if src in block}
        sound = seen <= set().union(*(write.value for write in writes))
        if sound and len(writes) == 1:
            dark = writes[0].value - seen
            bad = {each for each in dark if may_be_set_aside(history, spine["spine"], each, show)}
            if not shows_whole(drains, show, spine["spine"], seen | bad, writes[0]):
                sound = f"switch:{spine['spine']}" in history.disturbed(writes[0].start, show["end"])
        yield expect(sound, show, f"spine {spine['spine']} has {sorted(seen)} lit, unlike the current schedules")


@check(2)
def acknowledged_finish(history):
    """A request that was acknowledged gets done or replaced, and a repeat of it is never called invalid."""
    doubts = [(history.held_until(forced), forced["end"]) for forced in history.forced()]

    def promises_nothing(attempt):
        """It may have committed at any moment of the attempt, and so where a forced resume lost it."""
        in_doubt = any(start < attempt["end"] and attempt["start"] < end for start, end in doubts)
        return in_doubt or outcome(attempt) not in ("done", "committed")

    for attempts in history.requests():
        if outcomes := list(map(outcome, itertools.dropwhile(promises_nothing, attempts))):
            sound = {"done", "replaced"}.intersection(map(outcome, attempts)) and "invalid" not in outcomes
            yield expect(sound, attempts[-1], f"it was answered {outcomes}")


@check(2)
def steps_keep_spacing(history):
    """No schedule is done before its last step is due, whatever the replicas' dates."""
    fastest = 1 + history.drift()
    for request, attempts in with_verb(history, "schedule"):
        (start, end), due_s = span(attempts, ("done",)), request["steps"][-1]["at_us"] / 1e6
        if due_s and end < math.inf:
            yield expect((end - start) * fastest >= due_s, attempts[0], f"done after {end - start:.3f} s of {due_s}")


def removed(history, time):
    """Replicas that are down for good."""
    return {out.node for out in history.outages if out.node.startswith("controller")} - set(history.voters_at(time))


def rollout_span(history, attempts):
    """Until it is done or turned down. It ends as replaced only if another schedule or a drain can have done that."""
    start, replaced = span(attempts, ("replaced",))
    rivalled = replaced < math.inf and any(
        other["request"]["verb"] in ("schedule", "drain") and other not in attempts and may_have_effect(other)
        for other in history["request"] if other["start"] < replaced and start < other["end"]
    )
    return span(attempts, ("done", "invalid", "replaced") if rivalled else ("done", "invalid"))


def orphaned_rollouts(history):
    """The attempts at each schedule that was under way when only its leader was hit, that outage, and its own end."""
    underway = [status for status in history.answered("status") if status["reply"]["schedule_steps_left"]]
    spans = [(rollout_span(history, attempts), attempts) for _, attempts in with_verb(history, "schedule")]
    for outage in (outage for outage in history.outages if outage.leader):
        for (start, end), attempts in spans:
            if not start < outage.start < end or not any(start < status["end"] < outage.start for status in underway):
                continue
            last = [attempt for attempt in attempts if attempt["start"] < outage.mending][-1]
            if last["through"] == outage.node and not last["reply"] and end >= outage.mending:
                continue  # The writer last asked the paused leader itself, and so cannot know what another has done.
            if history.disturbed(start, min(end, outage.mending)) - removed(history, start) == {outage.node}:
                yield attempts, outage, end


@check(2)
def rollouts_inherited(history):
    """A schedule that was under way when its leader was hit is finished by another, while the first is still out."""
    for attempts, outage, end in orphaned_rollouts(history):
        yield expect(end < outage.mending, attempts[0], f"not done while {outage.node} was out")


@check(2, timed=True)
def rollouts_inherited_soon(history):
    """That takes at most 5 s more than its steps, except while a change is blocked, or its writer asks in vain."""
    statuses = history.answered("status")
    for attempts, outage, end in orphaned_rollouts(history):
        end = min(end, history.end)
        waits = [(old["start"], new["start"]) for old, new in itertools.pairwise(statuses)
                 if old["reply"]["changes_blocked"]]
        waits += [(each["start"], each["end"]) for each in attempts if each["through"] == outage.node]
        waited = sum(max(0, min(end, last) - max(outage.hit, first)) for first, last in waits)
        due_s = attempts[0]["request"]["steps"][-1]["at_us"] / 1e6
        last_begun = next((status["end"] for status in statuses if outage.hit < status["start"]
                           and status["reply"]["schedule_steps_left"] == 0), end)
        took = end - min(outage.hit + due_s, last_begun) - waited - history.stalled_s(outage.hit, end)
        yield expect(took <= INHERIT_S, attempts[0], f"nothing explains {took:.1f} s after {outage.node} was hit")


def never_falls(sights):
    """Judges (event, number) pairs: none may be lower than one whose event had ended when its own began."""
    by_end = sorted(sights, key=lambda sight: sight[0]["end"])
    ends = [event["end"] for event, _ in by_end]
    highest = list(itertools.accumulate(by_end, lambda best, sight: max(best, sight, key=lambda pair: pair[1])))
    for event, number in sights:
        earlier = bisect.bisect_left(ends, event["start"])
        witness, floor = highest[earlier - 1] if earlier else (event, -math.inf)
        yield expect(number >= floor, event, f"epoch {number} after {floor} at {witness['where']}")


def applied_epochs(history):
    """By switch. One that has restarted has none until it is admitted again."""
    sights = defaultdict(list)
    for kind, field in (("status", "switches"), ("show", "spines")):
        for event in history.answered(kind):
            for switch in event["reply"][field]:
                sights[f"switch:{switch['spine']}"].append((event, switch.get("applied_epoch")))
    for event in history["metrics"]:
        sights[event["node"]].append((event, event["values"].get("switch_epoch")))
    return {node: [sight for sight in seen if sight[1]] for node, seen in sights.items()}


@check(2)
def switch_epochs_rise(history):
    """No switch's epoch ever falls, whoever wakes or restarts."""
    for sights in applied_epochs(history).values():
        yield from never_falls(sights)


@check(2)
def committed_epochs_rise(history):
    """The committed epoch that clients are told never falls, unless a resume is forced."""
    shows = [show for show, spines in readings(history, "committed") if spines]
    statuses = [status for status in history.answered("status") if status["reply"]["leader"] is not None]
    sights = defaultdict(list)
    for event in shows + statuses:
        generation = history.generation_of(event)
        # A status from replicas that were given up names their generation. `generations_rise` has it refuse.
        named = event["reply"].get("generation")
        if generation is not None and (named is None or named >= generation):
            sights[generation].append((event, event["reply"]["epoch"]))
    for seen in sights.values():
        yield from never_falls(seen)


@check(2)
def one_wiring_an_epoch(history):
    """All reads of one epoch show the same wiring, unless a resume is forced between them."""
    first = {}
    for show, spines in readings(history, "committed"):
        generation = history.generation_of(show)
        for number, spine in spines.items() if generation is not None else []:
            key = generation, show["reply"]["epoch"], number
            witness, circuits = first.setdefault(key, (show, spine["committed"]))
            yield expect(circuits == spine["committed"], show, f"spine {number} differs from {witness['where']}")


@check(2)
def wirings_possible(history):
    """No epoch has a port in two circuits, or half of a duplex link."""
    for show, spines in readings(history, "committed"):
        for number, spine in spines.items():
            peers = dict(spine["committed"])
            sound = len(set(peers.values())) == len(spine["committed"])
            if history.setup.get("duplex"):
                sound = sound and all(peers.get(dst) == src for src, dst in peers.items())
            yield expect(sound, show, f"spine {number} has {spine['committed']}")


def token(status):
    return status["reply"].get("generation") or 0, status["reply"]["term"] or 0


@check(2)
def one_leader_a_term(history):
    """No two replicas lead with one fencing token."""
    claims = [
        (status, token(status), f"controller:{status['reply']['leader']}")
        for status in history.answered("status")
        if status["reply"]["leader"] is not None
    ] + [
        (event, (event["values"].get("controller_generation", 0), event["values"]["controller_term"]), event["node"])
        for event in history["metrics"]
        if event["values"].get("controller_leading")
    ]
    leaders = {}
    for event, term, node in claims:
        yield expect(leaders.setdefault(term, node) == node, event, f"{node} and {leaders[term]} lead term {term}")


@check(2)
def woken_leaders_yield(history):
    """A leader that was replaced while it was paused is not believed again under its old token."""
    led = [status for status in history.answered("status") if status["reply"]["leader"] is not None]
    for outage in (outage for outage in history.outages if outage.leader and outage.action == "pause"):
        meanwhile = [status for status in led if outage.hit < status["start"] < outage.mending]
        for status in led:
            # Of two calls that overlap, either may have the later answer.
            known = [token(earlier) for earlier in meanwhile if earlier["end"] < status["start"]]
            if known and outage.mending < status["start"] < outage.end + 5:
                term = token(status)
                yield expect(term >= known[0], status, f"term {term} leads after term {known[0]}")


@check(2)
def membership_kept(history):
    """Once a replica has been added or removed, status lists exactly the new voters."""
    starts = [change["start"] for change in history["voters"]]
    for change, until in zip(history["voters"], [*starts[1:], history.end]):
        for status in history.within("status", change["end"], until):
            if status["reply"] and status["reply"]["accepting_schedules"]:
                listed = {f"controller:{replica['id']}" for replica in status["reply"]["replicas"]}
                yield expect(listed == set(change["voters"]), status, f"the members are {sorted(listed)}")
