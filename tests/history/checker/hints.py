"""Notices are as durable as schedules, and never harm a circuit that is in use."""

import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

from .check import check, expect
from .history import outcome

# Every node that is in service has heard of a pause, a fault or a change of voters within this time.
SPREAD_S = 2
# The controller knows of traffic that began this long ago, and has dropped a guess whose start was this long ago.
KNOWN_US = 100_000
LAPSED_US = 300_000
# The longest that a replay may have read a host's clock before it began, if the history does not say.
LONGEST_LEAD_S = 24
# A stage is dated by a reading of its leader's clock from within this time. Its ToRs let go within the other.
READ_WITHIN_S = 10
RELEASE_US = 20_000


@dataclass
class Change:
    """All attempts at one send or withdrawal. It takes effect at most once, and surely by `end`."""

    start: float
    end: float
    withdraws: bool
    rows: int


def calls_by_job(history):
    jobs = defaultdict(list)
    for call in history["notices"]:
        jobs[call["job"]].append(call)
    return jobs.values()


def sole_leader(history, event):
    """The replica and term that led throughout an event, if the statuses on either side agree on one."""
    led = [status for status in history.answered("status") if status["reply"]["leader"] is not None]
    before = [status for status in led if status["end"] < event["start"]][-1:]
    after = [status for status in led if status["start"] > event["end"]][:1]
    claims = [(f"controller:{status['reply']['leader']}", status["reply"]["term"]) for status in before + after]
    return claims[0] if len(claims) == 2 and claims[0] == claims[1] else None


def binding(history, call, read):
    """Whether the call was done, and no resume that was forced before the read can have given it up."""
    return outcome(call) == "done" and not any(
        forced["start"] < read["end"] and call["start"] < forced["end"] and history.held_until(forced) < call["end"]
        for forced in history.forced()
    )


def changes_before(history, calls, read):
    attempts = defaultdict(list)
    for call in calls:
        if call["verb"] != "ready" and call["start"] < read["end"]:
            attempts[call["verb"], call.get("request_id", call["where"])].append(call)
    for first, *repeats in attempts.values():
        end = min((call["end"] for call in (first, *repeats) if binding(history, call, read)), default=math.inf)
        yield Change(first["start"], end, first["verb"] == "withdraw" or "replace" in first, len(first["rows"]))


def possible_counts(changes, read):
    """What the job can hold at the read, over every order of its changes that their times allow."""
    owed = [change for change in changes if change.end < read["start"]]
    doubtful = [change for change in changes if change.end >= read["start"]]
    counts = set()
    for size in range(len(doubtful) + 1):
        for some in itertools.combinations(doubtful, size):
            for order in itertools.permutations([*owed, *some]):
                if all(later.end >= earlier.start for earlier, later in itertools.combinations(order, 2)):
                    count = 0
                    for change in order:
                        count = change.rows + (0 if change.withdraws else count)
                    counts.add(count)
    return counts


def judge_counts(history, inherited):
    for calls in calls_by_job(history):
        for read in (call for call in calls if call["verb"] == "ready" and outcome(call) == "done"):
            if (sole_leader(history, calls[0]) != sole_leader(history, read)) == inherited:
                counts = possible_counts(list(changes_before(history, calls, read)), read)
                ahead = read["reply"]["notices_ahead"]
                yield expect(ahead in counts, read, f"{read['job']} has {ahead} notices, not one of {sorted(counts)}")


@check("hint")
def notices_kept(history):
    """The leader holds what a job's calls add up to: each that was done, once, and in the order of their answers."""
    return judge_counts(history, inherited=False)


@check("hint")
def notices_inherited(history):
    """So does every later leader, whichever replicas were paused, cut off, restarted or replaced meanwhile."""
    return judge_counts(history, inherited=True)


def false_notices(history, replay):
    """By pair, the times from the start of the trace between which a notice of no real traffic may be acted on."""
    spans = defaultdict(list)
    for call in history.within("notices", replay["start"], replay["start"] + replay["seconds"]):
        first_us, last_us = ((call[edge] - replay["start"]) * 1e6 for edge in ("start", "end"))
        for start_us, src, dst, _, _ in call["rows"]:
            if start_us < LAPSED_US:
                spans[src, dst].append((first_us, last_us + start_us + LAPSED_US))
    return spans


def evictions(replay):
    """Each circuit that a stage connects, with the circuits in its way whose other port that stage does not want."""
    wirings = defaultdict(set)
    for stage in replay["stages"]:
        wiring = wirings[stage["spine"]]
        connected = set(map(tuple, stage.get("connect", [])))
        in_way = {new: {old for old in wiring - connected if old[0] == new[0] or old[1] == new[1]} for new in connected}
        for new in connected - wiring:
            yield stage, new, in_way[new].difference(*(in_way[other] for other in connected - {new}))
        wiring.difference_update(map(tuple, stage.get("disconnect", [])), *in_way.values())
        wiring |= connected


def by_senders_clock(history, replay, src, at_us):
    """The earliest and latest that a ToR's host, which times its traffic and circuits, can make of a stage's time."""
    host = history.host_of(src)
    drift = next((clock["drift_ppm"] / 1e6 for clock in history["clock"] if clock["node"] == host), 0)
    # The clock has drifted since the replay last read it: before the trace began, or when the host came back.
    lead_s = replay.get("lead_s", LONGEST_LEAD_S)
    read_again = host in history.disturbed(replay["start"] - lead_s, replay["start"] + at_us / 1e6)
    shifts = [0 if read_again else drift * at_us, drift * (at_us + lead_s * 1e6)]
    error_us = history.drift() * READ_WITHIN_S * 1e6
    return at_us + min(shifts) - error_us, at_us + max(shifts) + error_us


@check("hint", timed=True)
def guesses_spare_traffic(history):
    """A circuit that is set up for a false notice never displaces the only circuit of a pair that is busy."""
    for replay in history.answered("replay"):
        lies, hot, lit = false_notices(history, replay), defaultdict(list), defaultdict(list)
        for start_us, src, dst, _, length_us in replay.get("hot", []):
            hot[src, dst].append((start_us, start_us + length_us))
        for row in replay["circuits"]:
            lit[row["src"], row["dst"]].append(row)

        def may_be_real(pair, at_us):
            early, late = by_senders_clock(history, replay, pair[0], at_us)
            return any(start - LAPSED_US < late and early < end + LAPSED_US for start, end in hot[pair])

        def surely_needs(pair, stage):
            early, late = by_senders_clock(history, replay, pair[0], stage["at_us"])
            # The sender dates the circuit's end by the clock that times its traffic, which is more exact.
            ends = [row["down_us"] for row in lit[pair] if row["spine"] == stage["spine"]]
            ends = [end for end in ends if early < end < late + RELEASE_US]
            if history.drift() and len(ends) == 1:
                early, late = ends[0] - RELEASE_US, ends[0]
            spines = [row["spine"] for row in lit[pair] if row["up_us"] < late and early < row["down_us"]]
            busy = any(start + KNOWN_US < early and late < end for start, end in hot[pair])
            return busy and spines == [stage["spine"]]

        for stage, new, displaced in evictions(replay):
            at_us, at = stage["at_us"], replay["start"] + stage["at_us"] / 1e6
            ways = [new, new[::-1]] if history.setup.get("duplex") else [new]
            guessed = any(start < at_us < end for way in ways for start, end in lies[way])
            if not guessed or any(may_be_real(way, at_us) for way in ways):
                continue
            if all(node.startswith("controller") for node in history.disturbed(at - SPREAD_S, at)):
                busy = [old for old in displaced if surely_needs(old, stage)]
                yield expect(not busy, replay, f"{stage} broke {busy} for the guess {new}")
