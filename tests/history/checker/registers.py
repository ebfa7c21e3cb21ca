"""Treats each block of a spine, each pin and each drain as a register, and says what a read of it may return."""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass, field, replace

from .history import ACKNOWLEDGED, outcome

ANYTHING = "whatever the planner chose"


@dataclass
class Write:
    """It took effect at most once, between `start` and `end`. If `end` is finite it surely did."""

    value: object
    start: float
    end: float


@dataclass
class Cancel(Write):
    """It leaves any part of the step `value` laid over one of the writes `before`. Its copies share that list."""

    before: list = field(compare=False, repr=False)


def any_unknown(writes):
    """Whether one of them is the planner's, or is a cancel that may lie over one that is."""
    left, visited = list(writes), set()
    while left:
        write = left.pop()
        if write.value is ANYTHING:
            return True
        if isinstance(write, Cancel) and write.value not in visited:
            visited.add(write.value)
            left += write.before
    return False


class Register:
    def __init__(self, writes):
        self._by_start = sorted(writes, key=lambda write: write.start)
        self._latest_end = list(itertools.accumulate((write.end for write in self._by_start), max))
        self._by_end = sorted(writes, key=lambda write: write.end)
        self._latest_start = list(itertools.accumulate((write.start for write in self._by_end), max))

    def candidates(self, read):
        """The writes that began before the read ended, less those surely overwritten before it began."""
        finished = bisect.bisect_left(self._by_end, read["start"], key=lambda write: write.end)
        floor = self._latest_start[finished - 1] if finished else -math.inf
        first = bisect.bisect_left(self._latest_end, floor)
        last = bisect.bisect_left(self._by_start, read["end"], key=lambda write: write.start)
        return [write for write in self._by_start[first:last] if write.end >= floor]


def may_have_effect(attempt):
    never_sent = attempt["error"] == "ConnectionRefusedError" or "error" in (attempt["reply"] or {})
    return not never_sent and outcome(attempt) not in ("refused", "invalid")


def span(attempts, outcomes):
    """From the first attempt that may have had an effect to the first answer among `outcomes`."""
    start = min((attempt["start"] for attempt in attempts if may_have_effect(attempt)), default=math.inf)
    return start, min((attempt["end"] for attempt in attempts if outcome(attempt) in outcomes), default=math.inf)


def effect(history, attempts, outcomes):
    """Like `span`, but a request that a forced resume may have lost can take effect again when it is repeated."""
    start, end = span(attempts, outcomes)
    for forced in history.forced():
        repeats = [attempt for attempt in attempts if attempt["end"] > forced["start"] and may_have_effect(attempt)]
        if repeats and start < forced["end"] and end > history.held_until(forced):
            afterwards = [attempt for attempt in repeats if attempt["start"] > forced["end"]]
            end = max(end, span(afterwards or repeats, outcomes)[1])
    return start, end


def register_of(history, writes):
    """A forced resume writes any value that the register has had since the last time that its survivors surely hold."""
    for forced in history.forced():
        doubtful = Register(writes).candidates({"start": history.held_until(forced), "end": forced["end"]})
        writes = writes + [replace(write, start=forced["start"], end=forced["end"]) for write in doubtful]
    return Register(writes)


def with_verb(history, *verbs):
    return [(tries[0]["request"], tries) for tries in history.requests() if tries[0]["request"]["verb"] in verbs]


def planner_writes(history):
    pauses = [span(attempts, ("done",)) for _, attempts in with_verb(history, "schedule pause")]
    resumes = [span(attempts, ("done",))[0] for _, attempts in with_verb(history, "schedule resume")]
    return [
        Write(ANYTHING, resume, min((end for start, end in pauses if start > resume), default=math.inf))
        for resume in [-math.inf, *resumes]
    ]


def cancel_span(history, schedules, attempts):
    """When another schedule may have cancelled this one. Only a forced resume can keep it from ending as `replaced`."""
    start, end = span(attempts, ("done", "replaced"))
    others = [effect(history, other, ACKNOWLEDGED) for _, other in schedules if other is not attempts]
    first = max(start, min((began for began, ended in others if ended > start), default=math.inf))
    for forced in history.forced():
        if start < forced["end"] and end > history.held_until(forced):
            # The survivors may lack its cancel. Or they may lack its last stages, which the next schedule then cancels.
            next_by = min((ended for began, ended in others if began > forced["end"]), default=math.inf)
            if first < end or next_by < math.inf:
                return first if first < end else forced["end"], max(end, next_by)
    replaced = end < math.inf and span(attempts, ("done",))[1] == math.inf
    return (first, end) if replaced and first < end else None


def seen_whole_at(history, step, since, cancelled):
    """The end of the first read that showed all of a step committed, where no forced resume can have undone that."""
    circuits = set(map(tuple, step["connect"]))
    doubts = [(history.held_until(forced), forced["end"]) for forced in history.forced()]
    # If it is the cancel that was lost, the step goes on afterwards.
    doubts += [(end, math.inf) for start, end in doubts if start < cancelled[1] and cancelled[0] < end]
    return min((
        show["end"]
        for show in history.within("show", since, cancelled[1])  # Later, others may complete it by chance.
        for spine in (show["reply"] or {}).get("spines", [])
        if spine["spine"] == step["spine"] and circuits.issubset(map(tuple, spine["committed"] or []))
        and not any(start < show["end"] and show["start"] < end for start, end in doubts)
    ), default=math.inf)


def block_registers(history, first_step_outcomes):
    """By spine and set of ToRs. A schedule's later steps are sure only once it is done, or they have been seen."""
    returns = [Write(ANYTHING, event["start"], event["end"]) for event in history["return"]]
    writes, cancels = defaultdict(lambda: planner_writes(history) + returns), []
    schedules = with_verb(history, "schedule")
    for request, attempts in schedules:
        cancelled = cancel_span(history, schedules, attempts) if "committed" in first_step_outcomes else None
        for step in request["steps"]:
            circuits = frozenset(map(tuple, step["connect"]))
            start, end = effect(history, attempts, ("done",) if step["at_us"] else first_step_outcomes)
            key = step["spine"], frozenset(src for src, _ in circuits)
            if cancelled:
                seen = seen_whole_at(history, step, start, cancelled)
                end = min(end, seen, effect(history, attempts, ("replaced",))[1])
                if seen == math.inf:
                    writes[key].append(Cancel(circuits, *cancelled, before=[]))
                    cancels.append((key, start, writes[key][-1]))
            writes[key].append(Write(circuits, start, end))
    registers = {key: register_of(history, values) for key, values in writes.items()}
    # Only now, since a repeat may commit after a schedule that was first sent later.
    for key, start, cancel in cancels:
        cancel.before.extend(registers[key].candidates({"start": start, "end": cancel.end}))
    return registers


def pin_registers(history, sure):
    """By circuit. The value is whether it is pinned."""
    writes = defaultdict(lambda: [Write(False, -math.inf, -math.inf)])
    for request, attempts in with_verb(history, "pin", "unpin"):
        writes[tuple(request["circuit"])].append(Write(request["verb"] == "pin", *effect(history, attempts, sure)))
    for event, (number, *pair) in itertools.product(history["return"], list(writes)):
        pinned = any(spine["spine"] == number and pair in spine["pins"] for spine in event["after"])
        writes[number, *pair].append(Write(pinned, event["start"], event["end"]))
    return {key: register_of(history, values) for key, values in writes.items()}


def drain_registers(history):
    """By part, which is a spine and a ToR, of which one may be None. The value is whether it is drained."""
    writes = defaultdict(lambda: [Write(False, -math.inf, -math.inf)])
    for request, attempts in with_verb(history, "drain", "undrain"):
        when = effect(history, attempts, ACKNOWLEDGED)
        writes[tuple(request["part"])].append(Write(request["verb"] == "drain", *when))
    return {key: register_of(history, values) for key, values in writes.items()}


def covers(part, spine, circuit):
    return part[0] in (None, spine) and part[1] in (None, *circuit)
