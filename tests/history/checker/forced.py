"""Forced resumes and halts. What a forced resume may lose is in registers.py."""

import itertools

from .check import check, expect
from .history import ACKNOWLEDGED, outcome
from .maintenance import REVOKE
from .majority import landed, new_requests, unchanged
from .registers import may_have_effect, span, with_verb


def halted(history, start, end):
    return [status for status in history.within("status", start, end) if "halted" in refusal(status)]


def refusal(status):
    return (status["reply"] or {}).get("refusal", "")


def until_next_change(history, forced):
    return min([history.end, *(change["start"] for change in history["voters"] if change["start"] > forced["end"])])


def halts(history):
    """From the first status that tells of a halt until the operator sets about clearing it."""
    clears = [attempts[0]["start"] for _, attempts in with_verb(history, "replica clear-halt")]
    for forced in history.forced():
        end = min(until_next_change(history, forced), *(at for at in clears if at > forced["start"]), history.end)
        if statuses := halted(history, forced["start"], end):
            yield statuses[0]["end"], end


@check(2)
def generations_rise(history):
    """Whoever accepts schedules after a forced resume is of a later generation than whoever did before it."""
    serving = [status for status in history.answered("status") if status["reply"]["accepting_schedules"]]
    for forced in history.forced():
        last = max(status["reply"]["generation"] for status in serving if status["end"] < forced["start"])
        for status in (status for status in serving if status["start"] > forced["end"]):
            yield expect(status["reply"]["generation"] > last, status, f"generation {last} was given up")


@check(2)
def given_up_take_no_writes(history):
    """Replicas that were given up acknowledge nothing new while they run as a majority and the survivors are out."""
    for forced in history.forced():
        until = until_next_change(history, forced)
        alone = [(start, end) for start, end in history.without_majority() if forced["end"] < start < until]
        for (start, end), attempts in itertools.product(alone, history.requests()):
            earlier = [each for each in attempts if each["start"] < start and may_have_effect(each)]
            if not any(outcome(each) in ACKNOWLEDGED for each in earlier):
                for attempt in (each for each in attempts if start <= each["start"] and each["end"] <= end):
                    # A survivor that is cut off still answers HTTP, and may know that an earlier attempt committed.
                    known = earlier and attempt["through"] in forced["voters"] and outcome(attempt) == "committed"
                    yield expect(known or outcome(attempt) not in ACKNOWLEDGED, attempt, f"it was {outcome(attempt)}")


@check(2)
def lost_epochs_halt(history):
    """If the switches hold a schedule that no survivor can have, the controller halts and says so."""
    done = [span(attempts, ("done",)) for _, attempts in with_verb(history, "schedule")]
    for forced in history.forced():
        for start, end in done:
            away = {out.node for out in history.outages if out.hit < start and end < out.mending}
            if history.held_until(forced) < start and end < forced["start"] and away >= set(forced["voters"]):
                yield expect(halted(history, forced["start"], until_next_change(history, forced)), forced, "no halt")
                break


@check(4)
def halts_freeze(history):
    """Until a halt is cleared, no request but a revocation is acknowledged, and no circuit moves."""
    stretches = list(halts(history))
    for attempt in new_requests(history, stretches):
        if attempt["request"]["verb"] != REVOKE:
            yield expect(outcome(attempt) not in ACKNOWLEDGED, attempt, f"it was {outcome(attempt)}")
    yield from unchanged(history, landed(history, stretches))
