"""A leader that cannot plan as fast as demand changes says so, and goes on leading."""

import itertools

from .check import check, expect

# Status counts a second of overload before it says so, and up to a second more before it takes that back.
NOTICE_S = 5


def led(history, start, end):
    return [status for status in history.within("status", start, end) if (status["reply"] or {}).get("term")]


def troubled(status):
    return "overloaded" in status["reply"]["trouble_kinds"] and not status["reply"]["healthy"]


def overloads(history):
    """Each overload, with the statuses of each part of it that had traffic."""
    for overload, replay in itertools.product(history["overload"], history["replay"]):
        end = min(overload["end"], replay["start"] + replay["seconds"])
        if statuses := led(history, max(overload["start"], replay["start"]), end):
            yield overload, statuses


def longest_term_s(statuses):
    terms = [list(same) for _, same in itertools.groupby(statuses, lambda status: status["reply"]["term"])]
    return max((term[-1]["start"] - term[0]["end"] for term in terms), default=0)


@check("Load")
def overload_shown(history):
    """Status names an overload as a trouble at some time, if one leader has had 5 s of it."""
    for overload, statuses in overloads(history):
        shown = any(map(troubled, statuses))
        if shown or longest_term_s(statuses) > NOTICE_S:
            yield expect(shown, overload, f"none of {len(statuses)} statuses names it")


@check("Load", timed=True)
def overload_shown_soon(history):
    """It does so before one leader has had 5 s of it."""
    for overload, statuses in overloads(history):
        silent_s = longest_term_s(itertools.takewhile(lambda status: not troubled(status), statuses))
        yield expect(silent_s <= NOTICE_S, overload, f"no status names it for {silent_s:.1f} s")


@check("Load", timed=True)
def overload_passes(history):
    """It stops doing so within 5 s of its end."""
    for overload in history["overload"]:
        statuses = led(history, overload["end"], overload["end"] + NOTICE_S)
        yield expect(not all(map(troubled, statuses)), overload, "the trouble has stayed")


@check("Load", timed=True)
def overload_keeps_leader(history):
    """Overload alone causes no election or hand-over."""
    for overload in history["overload"]:
        span = overload["start"], overload["end"]
        if not history.disturbed(*span).intersection(history.voters_at(overload["start"])):
            terms = {status["reply"]["term"] for status in led(history, *span)}
            yield expect(len(terms) == 1, overload, f"it had terms {sorted(terms)}")
