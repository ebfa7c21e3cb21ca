"""The operators who change the cluster. Each writes values that a later read can tell apart."""

import itertools
import json
import time
from urllib.parse import urlencode

from ..checker.history import outcome as outcome_of
from .traffic import BLOCK

TIMEOUT_S = 2
HASTY_TIMEOUTS_S = (0.01, 0.03, 0.08)
STEP_GAP_US = 400_000
SLOW_STEP_GAP_US = 2_000_000


def pairs_along(ring, duplex):
    """A ToR has one duplex link on a spine, so only every other pair of a ring can have one."""
    return list(zip(ring, ring[1:] + ring[:1]))[::2 if duplex else 1]


class Writer:
    """Sends one request at a time, by command line or HTTP, and repeats it until its outcome is certain."""

    cli_share = 0.5
    interleaves = True  # Whether it sends new requests while an earlier one is being refused.

    def __init__(self, cluster, log, rng):
        self._cluster = cluster
        self._log = log
        self._rng = rng
        self._unsettled = []
        self._repeat_refused = False
        self._done = []
        self._first_sent = {}
        self.newest_done = 0  # When the newest request that is done was first sent.

    def step(self):
        # While repeats are refused, new requests go between them, so that refusals of both kinds are seen.
        if self._unsettled and not (self.interleaves and self._repeat_refused):
            self._repeat_refused = self._send(self._unsettled.pop(0), repeat=True) == "refused"
            return
        self._repeat_refused = False
        if self._done and not self._unsettled and self._rng.random() < 0.1:
            # A late duplicate, which must not undo what was written since.
            self._attempt(self._rng.choice(self._done[-30:]))
        else:
            self._send(self._new_request())

    def send_new(self):
        """Sends a new request by command line, which finds a replica that runs. Returns its outcome."""
        return self._send(self._new_request(), by_cli=True)

    def settled(self):
        return not self._unsettled

    def send_in_haste(self):
        """Sends a new request and hardly waits, and then another, which may so find the first unfinished."""
        for timeout_s in (self._rng.choice(HASTY_TIMEOUTS_S), TIMEOUT_S):
            self._send(self._new_request(), timeout_s=timeout_s)

    def _new_request(self):
        return {"id": self._rng.randrange(1, 2**53), **self._next_request()}

    def _send(self, request, repeat=False, by_cli=False, timeout_s=TIMEOUT_S):
        first_sent = self._first_sent.setdefault(request["id"], time.time())
        outcome = self._attempt(request, by_cli, timeout_s)
        if outcome == "done":
            self.newest_done = max(self.newest_done, first_sent)
            self._done.append(request)
        # A refusal settles only a request that no earlier attempt has left open.
        if outcome not in ("done", "invalid", "replaced") and (outcome != "refused" or repeat):
            self._unsettled.append(request)
        return outcome

    def _attempt(self, request, by_cli=False, timeout_s=TIMEOUT_S):
        start = time.time()
        words, query, text = self._spell(request)
        if by_cli or self._rng.random() < self.cli_share:
            options = ["--request-id", request["id"], "--timeout", timeout_s]
            answer = self._cluster.run(*words, *options, text=text)
        else:
            path = f"/v1/{request['verb']}?" + urlencode({**query, "request_id": request["id"], "timeout": timeout_s})
            replica = self._rng.choice(self._cluster.named("controller"))
            length_s = max((step["at_us"] for step in request.get("steps", [])), default=0) / 1e6
            answer = self._cluster.fetch(replica, "POST", path, text, limit_s=length_s + TIMEOUT_S + 1)
        self._log.add("request", start, request=request, **answer)
        if answer["error"] == "ConnectionRefusedError" and self.cli_share:
            return self._attempt(request, timeout_s=timeout_s)
        # A replica that does not lead may know that a repeat has committed, but takes it no further.
        if (answer["reply"] or {}).get("text", "").startswith("no leader can say more"):
            return "refused"
        return outcome_of(answer)


class ScheduleWriter(Writer):
    """Rewires the blocks of each spine in turn, each time to a ring that it has never had. Leaves the last block."""

    def __init__(self, cluster, log, rng):
        super().__init__(cluster, log, rng)
        unpinned = cluster.fabric["tors"] - BLOCK
        # One block has only 105 duplex wirings, so the planner would hit on some of ours by chance.
        self._size = unpinned if cluster.duplex else BLOCK
        firsts = range(0, unpinned, self._size)
        self._block_count = len(firsts) * len(cluster.spines["demand_aware"])
        self._blocks = itertools.cycle(itertools.product(firsts, cluster.spines["demand_aware"]))
        self._used = set()
        self.slow = False  # While it is set, schedules last long enough to be interrupted at will.
        self.wide = False  # While it is set, each rewires every block at once.

    def _next_request(self):
        times_us = (0, SLOW_STEP_GAP_US) if self.slow else self._rng.choice([(0,), (0, STEP_GAP_US)])
        if self.wide:
            times_us = (0,) * self._block_count
        return {"verb": "schedule", "steps": [self._next_step(at_us) for at_us in times_us]}

    def _next_step(self, at_us):
        first, spine = next(self._blocks)
        duplex = self._cluster.duplex
        while True:
            pairs = pairs_along(self._rng.sample(range(first, first + self._size), self._size), duplex)
            circuits = tuple(sorted(pairs + [pair[::-1] for pair in pairs] * duplex))
            if (spine, circuits) not in self._used:
                self._used.add((spine, circuits))
                return {"at_us": at_us, "spine": spine, "connect": circuits}

    def _spell(self, request):
        text = "".join(json.dumps(line) + "\n" for line in [{"version": 1}, *request["steps"]])
        return ["schedule", "apply", "/dev/stdin", "--keep-planning"], {"keep_planning": "true"}, text


class PinWriter(Writer):
    """Pins and unpins, in turn, the circuits of a ring through the last block."""

    def __init__(self, cluster, log, rng):
        super().__init__(cluster, log, rng)
        ring = list(range(cluster.fabric["tors"]))[-BLOCK:]
        pairs = pairs_along(ring, cluster.duplex)
        circuits = [(spine, *pair) for pair in pairs for spine in cluster.spines["demand_aware"]]
        self._turns = itertools.cycle(itertools.product(("pin", "unpin"), circuits))

    def _next_request(self):
        verb, circuit = next(self._turns)
        return {"verb": verb, "circuit": circuit}

    def _spell(self, request):
        query = dict(zip(("spine", "src", "dst"), request["circuit"]))
        return ["schedule", request["verb"], *request["circuit"]], query, None
