"""A job gets all of its circuits or none, and keeps them for its time. A dry run changes nothing."""

import math

from .check import check, expect
from .history import outcome
from .registers import covers, drain_registers, may_have_effect, with_verb
from .traffic import RECONNECT_S

LINK_GBPS = 100
# A new leader may add a second, and takes a while to be elected.
LATE_END_S = 3
NOTICED_S = 1


def undoings(history, call):
    """The forced resumes that may have lost a call, and the restores of backups that may be older than it."""
    kept_until = [(forced, history.held_until(forced)) for forced in history.forced()]
    kept_until += [(event, event["backed_up"]) for event in history["return"] if "backed_up" in event]
    return [event for event, until in kept_until if until < call["end"] and call["start"] < event["end"]]


def sure_spans(history, may_end):
    """Each reservation that was done, and until when nothing can rightly have ended it."""
    for asked in history["reserve"]:
        if outcome(asked) == "done":
            enders = undoings(history, asked)
            enders += [release for release in history["release"] if release["job"] == asked["job"]]
            enders += [other for other in history["reserve"] if may_end(other, asked)]
            ends = [event["start"] for event in enders if event["end"] > asked["start"]]
            yield asked, min([asked["start"] + asked["ttl_s"] * (1 - history.drift()), *ends])


def displaces(other, asked):
    shared = {tuple(pair[:2]) for pair in other["pairs"]} & {tuple(pair[:2]) for pair in asked["pairs"]}
    return other["priority"] > asked["priority"] and shared and may_have_effect(other)


@check("Jobs")
def reservations_kept(history):
    """A reservation that was done stands until its time is up, it is released, or a higher priority needs its ports."""
    for asked, until in sure_spans(history, displaces):
        for read in history.within("reservations", asked["end"], until):
            yield expect(asked["job"] in read["standing"], read, f"{asked['job']} has ended early")


def circuits_of(asked, pair):
    return sum(math.ceil(rate / LINK_GBPS) for *own, rate in asked["pairs"] if own == pair)


def around(events, call):
    """The last of them before a call, those that overlap it, and the first after it. None if either side is missing."""
    before = [event for event in events if event["end"] < call["start"]][-1:]
    after = [event for event in events if call["end"] < event["start"]][:1]
    during = [event for event in events if call["start"] <= event["end"] and event["start"] <= call["end"]]
    return before + during + after if before and after else []


def sure_spines(history, drains, pair, shows):
    """How many spines surely had the pair's ports for jobs: in service, not drained, and in no pin or other circuit."""
    span = {"start": shows[0]["start"], "end": shows[-1]["end"]}
    hit = history.disturbed(span["start"] - RECONNECT_S - history.setup.get("slowest_move_s", 0), span["end"])
    drained = [part for part, register in drains.items() if any(write.value for write in register.candidates(span))]
    taken = {spine["spine"] for show in shows for spine in show["reply"]["spines"]
             for src, dst in spine["committed"] if (src == pair[0]) != (dst == pair[1])}
    taken |= {spine["spine"] for show in shows for spine in show["reply"]["spines"] if pair in spine["pins"]}
    return sum(spine not in taken and f"switch:{spine}" not in hit and not hit & {*map(history.host_of, pair)}
               and not any(covers(part, spine, pair) for part in drained)
               for spine in history.setup["spines"]["demand_aware"])


@check("Jobs", timed=True)
def priorities_end_no_more(history):
    """A higher priority ends a job only if one of their pairs has too few spines for all jobs that rank as high."""
    drains = drain_registers(history)
    known = [show for show in history.answered("show") if show["reply"]["epoch"]]

    def may_need_its_place(other, asked):
        if not displaces(other, asked) or other["end"] < asked["start"]:
            return False
        shows, lists = around(known, other), around(history["reservations"], other)
        if not shows or not lists or other["start"] > asked["start"] + asked["ttl_s"] or undoings(history, lists[0]):
            return True
        rivals = [each for each in history["reserve"] if each["priority"] >= asked["priority"] and may_have_effect(each)
                  and each["start"] < other["end"]
                  and (each["job"] in lists[0]["standing"] or lists[0]["start"] < each["end"])]
        pairs = [pair for *pair, _ in asked["pairs"] if circuits_of(other, pair)]
        return any(sum(circuits_of(each, pair) for each in rivals) > sure_spines(history, drains, pair, shows)
                   for pair in pairs)

    for asked, until in sure_spans(history, may_need_its_place):
        for read in history.within("reservations", asked["end"], until):
            yield expect(asked["job"] in read["standing"], read, f"{asked['job']} was ended, though all would fit")


@check("Jobs", timed=True)
def dead_circuits_counted(history):
    """A second after a switch or a device has died, each job has left it, or counts its circuits there as dark."""
    for read in history["reservations"]:
        dead = {out.node for out in history.outages
                if out.action == "kill" and out.hit + NOTICED_S < read["start"] and read["end"] < out.mending}
        lost = [
            (spine, pair["src"], pair["dst"]) for pair in read["pairs"] for spine in pair["spines"]
            if dead & {f"switch:{spine}", f"device:{spine}",
                       *(f"device:{spine}:{pair[end] % 2}" for end in ("src", "dst"))}
        ]
        if read["pairs"] and any(node.startswith(("switch", "device")) for node in dead):
            yield expect(read["dark"] >= len(lost), read, f"{lost} have no light, and {read['dark']} count as dark")


@check("Jobs")
def reserved_circuits_stay(history):
    """For so long each pair has enough circuits committed, also through drains, unless a switch or host is hit."""
    for asked, until in sure_spans(history, displaces):
        hit = history.disturbed(asked["start"] - RECONNECT_S, until)
        for show in history.within("show", asked["end"], until):
            if (show["reply"] or {}).get("epoch") and not any(node.startswith(("switch", "tor")) for node in hit):
                circuits = [pair for spine in show["reply"]["spines"] for pair in spine["committed"]]
                short = [pair for pair in asked["pairs"] if circuits.count(pair[:2]) < math.ceil(pair[2] / LINK_GBPS)]
                yield expect(not short, show, f"{asked['job']} lacks circuits for {short}")


@check("Jobs")
def reservations_whole(history):
    """A job that stands has every pair that it asked for, with whole circuits for its rate that no other job shares."""
    asked = {each["job"]: each["pairs"] for each in history["reserve"]}
    for read in (read for read in history["reservations"] if read["pairs"] or read["standing"]):
        wanted = sorted(pair for job in read["standing"] for pair in asked.get(job, []))
        listed = sorted([pair["src"], pair["dst"], pair["gbps"]] for pair in read["pairs"])
        yield expect(listed == wanted, read, f"they asked for {wanted}, and have {listed}")
        ports = [(spine, pair["src"]) for pair in read["pairs"] for spine in pair["spines"]]
        enough = all(len(pair["spines"]) * LINK_GBPS >= pair["gbps"] for pair in read["pairs"])
        yield expect(enough and len(set(ports)) == len(ports), read, f"they have {read['pairs']}")


@check("Jobs")
def reservations_only_granted(history):
    """A job stands only if it asked and was not refused, and after its release only if that may have been undone."""
    asked_at = {asked["job"]: asked["start"] for asked in history["reserve"] if may_have_effect(asked)}
    released = {
        release["job"]: (release["end"], min((each["start"] for each in undoings(history, release)), default=math.inf))
        for release in history["release"] if outcome(release) == "done"
    }

    def may_stand(job, read):
        since, until = released.get(job, (math.inf, math.inf))
        return asked_at.get(job, math.inf) < read["end"] and not (since < read["start"] and read["end"] < until)

    for read in history["reservations"]:
        strays = [job for job in read["standing"] if not may_stand(job, read)]
        yield expect(not strays, read, f"{strays} should not stand")


@check("Jobs", timed=True)
def reservations_end(history):
    """While all is calm, a reservation ends by itself soon after its time."""
    for start, end in history.calm():
        for asked in history.within("reserve", start, end):
            later = history.within("reservations", asked["end"] + asked["ttl_s"] + LATE_END_S, end)
            if later and outcome(asked) == "done" and not history.within("return", start, end):
                yield expect(asked["job"] not in later[0]["standing"], later[0], f"{asked['job']} still stands")


@check("Jobs")
def dry_runs_drain_nothing(history):
    """Status shows no drain that only a dry run asked for."""
    asked = [request["part"] for request, _ in with_verb(history, "drain")]
    for status in history.answered("status") if history["dry run"] else []:
        strays = [drain for drain in status["reply"]["drains"] or [] if [drain["spine"], drain["tor"]] not in asked]
        yield expect(not strays, status, f"nobody asked for {strays}")


def wiring_at_rest(history, event):
    """The circuits, if the reads on either side of an event show one epoch, wholly lit, and nothing was hit."""
    shows = [show for show in history.answered("show") if show["reply"]["epoch"]]
    sides = [show for show in shows if show["end"] < event["start"]][-1:]
    sides += [show for show in shows if event["end"] < show["start"]][:1]
    if len(sides) < 2 or sides[0]["reply"]["epoch"] != sides[1]["reply"]["epoch"]:
        return None
    spines = [spine for show in sides for spine in show["reply"]["spines"]]
    calm = any(start + RECONNECT_S < sides[0]["start"] and sides[1]["end"] < end for start, end in history.calm())
    if calm and all(spine["lit"] == spine["committed"] for spine in spines):
        return {(spine["spine"], *pair) for spine in spines for pair in spine["lit"]}
    return None


@check("Jobs", timed=True)
def dry_runs_name_the_dark(history):
    """A dry run lists every lit circuit that is in its way, and no circuit that is not lit."""
    for run in history.answered("dry run"):
        if run["reply"].get("would_end") == "done" and (lit := wiring_at_rest(history, run)):
            dark = {(each["spine"], each["src"], each["dst"]) for each in run["reply"]["dark"]}
            in_way = {(spine, src, dst) for spine, src, dst in lit if spine == run["spine"]
                      and (not run["connect"] or (src == run["connect"][0]) != (dst == run["connect"][1]))}
            yield expect(in_way <= dark <= lit, run, f"it omits {in_way - dark}, and makes up {dark - lit}")
