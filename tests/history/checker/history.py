"""A history as the checks see it: events by type, and what the faults among them imply."""

import json
import math
from collections import defaultdict
from dataclasses import dataclass

VERSION = 1
ACKNOWLEDGED = ("done", "committed", "replaced")
BREAKS = ("kill", "pause", "isolate")
# The breaks that each action ends. A pause dies with its process, but a partition outlasts it.
ENDS = {
    "kill": ("pause",),
    "pause": ("pause",),
    "isolate": ("isolate",),
    "restart": ("kill", "pause"),
    "resume": ("pause",),
    "heal": ("isolate",),
}


@dataclass
class Outage:
    """One break of one node. It surely held between `hit` and `mending`, and not outside the other two."""

    node: str
    action: str
    leader: bool
    start: float
    hit: float
    mending: float = math.inf
    end: float = math.inf


def outcome(event):
    """Without a leader, an attempt with a request id can speak only for itself. That counts as its refusal."""
    reply = event["reply"] or {}
    if reply.get("outcome") == "unknown" and reply.get("text", "").startswith("this attempt had no effect"):
        return "refused"
    return reply.get("outcome")


class History:
    def __init__(self, paths):
        self._events = defaultdict(list)
        for path in paths:
            with path.open() as file:
                for line, text in enumerate(file, 1):
                    event = json.loads(text)
                    self._events[event["type"]].append({**event, "where": f"{path.name}:{line}"})
        for events in self._events.values():
            events.sort(key=lambda event: event["start"])
        (self.setup,) = self["setup"]
        if self.setup["version"] != VERSION:
            raise ValueError(f"{self.setup['where']}: version {self.setup['version']} is not {VERSION}")
        self.end = max(event["end"] for events in self._events.values() for event in events)
        self.outages = self._pair_faults()

    def __getitem__(self, kind):
        return self._events.get(kind, [])

    def answered(self, kind):
        return [event for event in self[kind] if event["reply"] and set(event["reply"]) != {"error"}]

    def within(self, kind, start, end):
        return [event for event in self[kind] if start <= event["start"] and event["end"] <= end]

    def requests(self):
        """The attempts at each request, in order."""
        attempts = defaultdict(list)
        for event in self["request"]:
            attempts[event["request"]["id"]].append(event)
        return list(attempts.values())

    def host_of(self, tor):
        return f"tor:{tor * self.setup['hosts'] // self.setup['tors']}"

    def voters_at(self, time):
        return [self.setup, *(event for event in self["voters"] if event["end"] <= time)][-1]["voters"]

    def disturbed(self, start, end, actions=BREAKS, shortest_pause_s=0):
        """The nodes that may have been out of service between the two. A device or an agent takes its node out."""
        outages = [out for out in self.outages if out.action != "pause" or out.end - out.start >= shortest_pause_s]
        nodes = {out.node for out in outages if out.action in actions and out.start <= end and start <= out.end}
        nodes |= {":".join(node.split(":")[:2]) for node in nodes}  # One of a spine's devices stands for all.
        return nodes | {node.replace("device", "switch").replace("agent", "tor") for node in nodes}

    def forced(self):
        return [change for change in self["voters"] if "gone" in change]

    def generation_of(self, event):
        """How many resumes were forced before an event, or None if one was being forced."""
        if any(forced["start"] < event["end"] and event["start"] < forced["end"] for forced in self.forced()):
            return None
        return sum(forced["end"] <= event["start"] for forced in self.forced())

    def held_until(self, forced):
        """A survivor of this forced resume holds whatever had committed by then, since it has a later epoch."""
        since = max((other["end"] for other in self.forced() if other["end"] < forced["start"]), default=-math.inf)
        statuses = [status for status in self.within("status", since, forced["start"]) if status["reply"]]
        replicas = [replica for status in statuses for replica in status["reply"]["replicas"]]
        best = max(each.get("epoch") or 0 for each in replicas if f"controller:{each['id']}" in forced["voters"])
        serving = [status for status in statuses if status["reply"]["accepting_schedules"]]
        return max((status["start"] for status in serving if status["reply"]["epoch"] < best), default=since)

    def drift(self):
        """The most that a node's clock is fast or slow, as a fraction."""
        return max((abs(clock["drift_ppm"]) for clock in self["clock"]), default=0) / 1e6

    def clock_slack_s(self, time):
        """How far a node's clock can have drifted from the recorder's by then."""
        return self.drift() * (time - self.setup["start"])

    def stalled_s(self, start, end):
        return sum(max(0, min(end, stall["end"]) - max(start, stall["start"])) for stall in self["stall"])

    def without_majority(self):
        """The stretches in which half or more of the voters were surely out."""

        def lost(time):
            out = {outage.node for outage in self.outages if outage.hit <= time < outage.mending}
            voters = self.voters_at(time)
            forcing = any(forced["start"] <= time < forced["end"] for forced in self.forced())
            return 2 * len(out.intersection(voters)) >= len(voters) and not forcing

        changes = [time for outage in self.outages for time in (outage.hit, outage.mending)]
        return self._stretches(lost, changes + [forced["start"] for forced in self.forced()])

    def calm(self):
        """The stretches in which every voter, and every node of another role, was in service."""

        def whole(time):
            out = {outage.node for outage in self.outages if outage.start <= time < outage.end}
            return all(node.startswith("controller") and node not in self.voters_at(time) for node in out)

        return self._stretches(whole, [time for outage in self.outages for time in (outage.start, outage.end)])

    def _stretches(self, holds, changes):
        stretches, since = [], None
        for time in sorted({time for time in changes if time < self.end} | {self.end}):
            now = time < self.end and holds(time)
            if now and since is None:
                since = time
            elif not now and since is not None:
                stretches.append((since, time))
                since = None
        return stretches

    def _pair_faults(self):
        outages, unmended, mended_at = [], {}, {}
        for fault in self["fault"]:
            action = fault["action"]
            for node in fault["nodes"]:
                # Otherwise a file that left out a restart would excuse the node until its next one.
                if action == "kill" and (node, "kill") in unmended:
                    raise ValueError(f"{fault['where']}: {node} is killed again, with no restart in between")
                for ended in ENDS[action]:
                    if outage := unmended.pop((node, ended), None):
                        outage.mending, outage.end = fault["end" if action in BREAKS else "start"], fault["end"]
                if action in BREAKS:
                    leader = fault.get("leader", False)
                    unmended[node, action] = Outage(node, action, leader, fault["start"], fault["end"])
                    outages.append(unmended[node, action])
                else:
                    mended_at[node] = fault["start"]
        # Otherwise the wrong mend would excuse the node for good. A replica may have been removed instead.
        for (node, action), outage in unmended.items():
            removed = node.startswith("controller") and node not in self.voters_at(self.end)
            if mended_at.get(node, -math.inf) > outage.start and not removed:
                raise ValueError(f"{node} is mended at {mended_at[node]}, but nothing ends its `{action}`")
        return outages
