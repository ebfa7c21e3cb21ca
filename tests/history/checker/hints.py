"""Notices are hints: they outlast a leader, and never harm a circuit that is in use."""

from collections import defaultdict

from .check import check, expect
from .history import outcome

# Every node that is in service has heard of a pause, a fault or a change of voters within this time.
SPREAD_S = 2
# The controller knows of traffic that began this long ago, and has dropped a guess whose start was this long ago.
KNOWN_US = 100_000
LAPSED_US = 300_000


def calls_by_job(history):
    jobs = defaultdict(lambda: defaultdict(list))
    for call in history["notices"]:
        jobs[call["job"]][call["verb"]].append(call)
    return jobs.values()


def sole_leader(history, event):
    """The replica and term that led throughout an event, if the statuses on either side agree on one."""
    led = [status for status in history.answered("status") if status["reply"]["leader"] is not None]
    before = [status for status in led if status["end"] < event["start"]][-1:]
    after = [status for status in led if status["start"] > event["end"]][:1]
    claims = [(f"controller:{status['reply']['leader']}", status["reply"]["term"]) for status in before + after]
    return claims[0] if len(claims) == 2 and claims[0] == claims[1] else None


def must_know(history, replica, call, read):
    """Whether every voter took the call, and the replica has not been killed between that and the read."""
    voters = history.voters_at(call["start"])
    since, until = call["start"] - SPREAD_S, call["end"] + SPREAD_S
    changing = any(change["start"] < until and since < change["end"] for change in history["voters"])
    # Until the voters next change, replicas that were given up may be running, and be among those counted.
    changing = changing or any("gone" in change for change in history.within("voters", 0, call["start"])[-1:])
    taken = outcome(call) == "done" and call["reply"]["replicas"] >= len(voters) and replica in voters and not changing
    killed = history.disturbed(call["start"], read["end"], ["kill"])
    return taken and call["end"] < read["start"] and replica not in killed


def must_have_caught_up(history, replica, call, read):
    """Whether some voter has held the call all along, and the replica has had time to ask it."""
    voters = history.voters_at(call["start"])
    changed = any(call["start"] < change["end"] and change["start"] < read["end"] for change in history["voters"])
    settled = not history.disturbed(read["start"] - SPREAD_S, read["end"]).intersection(voters)
    kept = any(must_know(history, voter, call, read) for voter in voters)
    return replica in voters and settled and kept and not changed


def owed_counts(history):
    """Each answer about a job whose count of notices is certain, that count, and whether the leader is new since."""
    for calls in calls_by_job(history):
        for read in (read for read in calls["ready"] if outcome(read) == "done"):
            leader = sole_leader(history, read)
            # A former leader that is cut off, or has just woken, may answer too.
            former = history.disturbed(read["start"] - SPREAD_S, read["end"], ["pause", "isolate"])
            replicas = [node for node in former if node.startswith("controller")] + [leader and leader[0]]
            withdrawals = [call for call in calls["withdraw"] if call["start"] < read["end"]]
            for call in withdrawals or calls["send"]:
                if all(
                    must_know(history, replica, call, read) or must_have_caught_up(history, replica, call, read)
                    for replica in replicas
                ):
                    yield read, len(call["rows"]), sole_leader(history, call) not in (None, leader)
                    break


def judge_counts(history, inherited):
    for read, count, new_leader in owed_counts(history):
        if new_leader == inherited:
            ahead = read["reply"]["notices_ahead"]
            yield expect(ahead == count, read, f"{read['job']} has {ahead} notices, not {count}")


@check("hint")
def notices_kept(history):
    """The leader holds the notices that every replica took, once each, until they are withdrawn."""
    return judge_counts(history, inherited=False)


@check("hint")
def notices_inherited(history):
    """So does a later leader, even a restarted one, unless every replica that took them has restarted."""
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


@check("hint", timed=True)
def guesses_spare_traffic(history):
    """A circuit that is set up for a false notice never displaces the only circuit of a pair that is busy."""
    # Clocks that drift are soon further apart than a hot spot is long.
    for replay in [] if history.drift() else history.answered("replay"):
        lies, hot, lit = false_notices(history, replay), defaultdict(list), defaultdict(list)
        for start_us, src, dst, _, length_us in replay.get("hot", []):
            hot[src, dst].append((start_us, start_us + length_us))
        for row in replay["circuits"]:
            lit[row["src"], row["dst"]].append(row)
        for stage, new, displaced in evictions(replay):
            at_us, at = stage["at_us"], replay["start"] + stage["at_us"] / 1e6
            real = any(start - LAPSED_US < at_us < end + LAPSED_US for start, end in hot[new])
            hit = history.disturbed(at - SPREAD_S, at)
            if real or any(not node.startswith("controller") for node in hit):
                continue
            if any(start < at_us < end for start, end in lies[new]):
                busy = [
                    old
                    for old in displaced
                    if any(start + KNOWN_US < at_us < end for start, end in hot[old])
                    and [row["spine"] for row in lit[old] if row["up_us"] < at_us < row["down_us"]] == [stage["spine"]]
                ]
                yield expect(not busy, replay, f"{stage} broke {busy} for the guess {new}")
