"""What the ToRs were allowed to send, against what the gNMI devices themselves said was lit."""

import bisect
import itertools
from collections import defaultdict

from .check import check, expect
from .majority import CIRCUITS_BACK_S
from .registers import effect, with_verb

# What a process sent just before it died has arrived, and taken effect, within this time.
IN_FLIGHT_S = 0.5
USABLE_S = 2
# Before a circuit is taken away, its ToR may be told to send nothing on it for so long, as a trial.
TRIAL_S = 5


def looks_by_spine(history):
    looks = defaultdict(list)
    for look in history["device"]:
        looks[look["spine"]].append(look)
    return looks


def between(looks, start, end):
    first, last = (bisect.bisect(looks, time, key=lambda look: look["start"]) for time in (start, end))
    return [look for look in looks[first:last] if look["end"] < end]


def uses(history):
    """Each stretch in which a ToR could send on a circuit. An emulated ToR gives them by its own clock."""
    yield from history["use"]
    for replay in [] if history.drift() else history.answered("replay"):
        error_us = replay["reply"]["clock_error_us"]
        for row in replay["circuits"]:
            edges_us = max(0, row["up_us"]) + error_us, min(row["down_us"], replay["seconds"] * 10**6) - error_us
            start, end = (replay["start"] + edge_us / 1e6 for edge_us in edges_us)
            # The end of a circuit dies with its host.
            if history.host_of(row["src"]) not in history.disturbed(start, end + IN_FLIGHT_S, ["kill"]):
                yield {**row, "start": start, "end": end, "where": replay["where"]}


def kills(history, role):
    for outage in history.outages:
        if outage.action == "kill" and outage.node.startswith(role):
            yield int(outage.node.split(":")[1]), outage


def crosses(use, device):
    """A spine's only device is `device:SPINE`. Of two, `device:SPINE:0` has the even ToRs, and the other the odd."""
    spine = f"device:{use['spine']}"
    return device in (spine, f"{spine}:{use['src'] % 2}", f"{spine}:{use['dst'] % 2}")


def describe(use):
    return f"{use['src']}->{use['dst']} on spine {use['spine']}, in use from {use['start']:.4f} to {use['end']:.4f},"


@check(1)
def sent_only_on_light(history):
    """Whenever a ToR may send on a circuit, the device says that it is lit, unless the device died under it."""
    looks, deaths = looks_by_spine(history), list(kills(history, "device"))
    for use in uses(history):
        died = [out.start for _, out in deaths if crosses(use, out.node) and use["start"] < out.end + IN_FLIGHT_S]
        if seen := between(looks[use["spine"]], use["start"], min([use["end"], *died])):
            ways = [[use["src"], use["dst"]], *[[use["dst"], use["src"]]] * history.setup.get("duplex", False)]
            dark = [look["where"] for look in seen if not all(way in look["lit"] for way in ways)]
            yield expect(not dark, use, f"{describe(use)} was dark at {dark[:1]}")


@check(1, timed=True)
def dead_devices_recalled(history):
    """When a device dies, its ToRs stop within half a second, unless they or its agent are hit too."""
    deaths = list(kills(history, "device"))
    for use in uses(history) if deaths else []:
        for spine, out in deaths:
            limit = out.hit + IN_FLIGHT_S + history.stalled_s(out.hit, out.hit + IN_FLIGHT_S)
            if crosses(use, out.node) and use["start"] < out.start < use["end"]:
                others = {each.node for each in history.outages if each.start < limit and out.start < each.end}
                if not others & {f"switch:{spine}", f"agent:{use['src']}", history.host_of(use["src"])}:
                    yield expect(use["end"] <= limit, use, f"{describe(use)} lost its device at {out.hit:.4f}")


@check(1)
def agents_never_share_ports(history):
    """A port is dark for the dark time between two outside agents' circuits, even if the first sends to its limit."""
    ports = defaultdict(list)
    for use, side in itertools.product(history["use"], ("src", "dst")):
        ports[use["spine"], side, use[side]].append(use)
    for on_port in ports.values():
        old = on_port[0]
        for new in on_port[1:]:
            if (old["src"], old["dst"]) != (new["src"], new["dst"]):
                sound = (new["start"] - old["end"]) * 1e6 >= history.setup["dark_us"]
                yield expect(sound, new, f"{describe(new)} follows {describe(old)} at {old['where']}")
            old = max(old, new, key=lambda use: use["end"])


@check(1)
def agents_never_refused(history):
    """An outside agent that keeps the rules is never refused."""
    for connection in history["connection"]:
        yield expect(not connection["refusal"], connection, connection["refusal"])


def admitted(history, spine, time):
    """Whether a status has found the spine's agent serving since it last started."""
    starts = [out.end for number, out in kills(history, "switch") if number == spine and out.start < time]
    statuses = (status["reply"] or {} for status in history.within("status", max(starts, default=0), time))
    return any(each["spine"] == spine and each["serving"] for reply in statuses for each in reply.get("switches", []))


def requested_circuits(history):
    """Each circuit that a schedule or a pin asks for, with the time in which that request may have been under way."""
    for request, attempts in with_verb(history, "schedule", "pin"):
        steps = request.get("steps", [])
        circuits = [(step["spine"], *pair) for step in steps for pair in step["connect"]] or [request["circuit"]]
        yield from ((*circuit, *effect(history, attempts, ("done", "replaced", "invalid"))) for circuit in circuits)


@check(4, timed=True)
def lit_circuits_usable(history):
    """An outside agent gets to use a circuit that stays lit for 2 s, with or without a majority. A trial adds 5 s."""
    used = defaultdict(list)
    for use in history["use"]:
        used[use["spine"], use["src"], use["dst"]].append(use)
    requested, leaderless = list(requested_circuits(history)), history.without_majority()

    def idle(spine, src, dst, start, end):
        lit = all([src, dst] in look["lit"] for look in between(all_looks[spine], start, end))
        return lit and not any(use["start"] < end and start < use["end"] for use in used[spine, src, dst])

    def may_be_on_trial(spine, src, dst, start, end):
        """It takes a leader, and a request that wants one of the circuit's ports for another."""
        return not any(since < start and end < until for since, until in leaderless) and any(
            on == spine and (src == other_src) != (dst == other_dst) and since < end and start < until
            for on, other_src, other_dst, since, until in requested)

    all_looks = looks_by_spine(history)
    for spine, looks in all_looks.items() if history["connection"] else []:
        for start in range(int(looks[0]["start"]) + 1, int(looks[-1]["start"]) - USABLE_S):
            end = start + USABLE_S
            seen = between(looks, start, end)
            if not seen or not admitted(history, spine, start):
                continue
            for src, dst in set.intersection(*(set(map(tuple, look["lit"])) for look in seen)):
                since = start - TRIAL_S * may_be_on_trial(spine, src, dst, start, end)
                needed = {f"switch:{spine}", *map(history.host_of, (src, dst))}  # A dead receiver takes nothing.
                if not needed & history.disturbed(since - CIRCUITS_BACK_S, end):
                    yield expect(not idle(spine, src, dst, since, end), seen[0],
                                 f"{src}->{dst} on spine {spine} is lit and idle for {end - since} s")


@check(4)
def devices_outlast_agents(history):
    """A device keeps its circuits while its agent is dead."""
    looks = looks_by_spine(history)
    for spine, out in kills(history, "switch"):
        if f"device:{spine}" not in history.disturbed(out.start, out.mending):
            for old, new in itertools.pairwise(between(looks[spine], out.hit + IN_FLIGHT_S, out.mending)):
                lost = [pair for pair in old["lit"] if pair not in new["lit"]]
                yield expect(not lost, new, f"spine {spine} has lost {lost}")


@check(4)
def rebooted_devices_restored(history):
    """In `device_reboot_without_majority`, the device gets its circuits back before the replicas return."""
    looks = looks_by_spine(history)
    for episode in (episode for episode in history["episode"] if episode["name"] == "device_reboot_without_majority"):
        for spine, out in kills(history, "device"):
            for start, end in history.without_majority():
                if episode["start"] <= start < out.start < min(end, episode["end"]):
                    before, after = between(looks[spine], start, out.start), between(looks[spine], out.mending, end)
                    wanted = before[-1]["lit"] if before else []
                    if wanted:
                        sound = after and all(pair in after[-1]["lit"] for pair in wanted)
                        yield expect(sound, before[-1], f"spine {spine} did not get these circuits back")


@check(4)
def devices_converge(history):
    """In the end each device has lit exactly what is committed."""
    looks = looks_by_spine(history)
    for show in history.answered("show")[-1:] if history["finish"] else []:
        for spine in show["reply"]["spines"]:
            for look in looks[spine["spine"]][-1:]:
                yield expect(look["lit"] == sorted(spine["committed"]), look, f"{show['where']} has other circuits")
