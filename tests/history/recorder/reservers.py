"""The clients of `--with reservations`: a scheduler that reserves circuits, and an operator who only tries things."""

import itertools
import json
import time

from .traffic import BLOCK
from .writers import pairs_along

TTL_S = 2


class Reserver:
    """Each job asks once. They share the pins' few pairs, so they displace each other and never a schedule."""

    def __init__(self, cluster, log, rng):
        self._cluster = cluster
        self._log = log
        self._rng = rng
        self._jobs = (f"job-{number}" for number in itertools.count())
        self._pairs = pairs_along(list(range(cluster.fabric["tors"]))[-BLOCK:], cluster.duplex)[:4]

    def reserve(self):
        job, priority, start = next(self._jobs), self._rng.randrange(3), time.time()
        pairs = [(*pair, self._rng.choice((60, 100, 150))) for pair in self._rng.sample(self._pairs, 2)]
        text = "src,dst,gbps\n" + "".join("{},{},{}\n".format(*pair) for pair in pairs)
        options = "--ttl", TTL_S, "--priority", priority, "--timeout", 2
        answer = self._cluster.run("reservation", "make", job, "/dev/stdin", *options, text=text)
        self._log.add("reserve", start, job=job, priority=priority, pairs=pairs, ttl_s=TTL_S, **answer)
        if answer["code"] == 0 and self._rng.random() < 0.2:
            self._log.add("release", time.time(), job=job, **self._cluster.run("reservation", "release", job))

    def read(self):
        start, answer = time.time(), self._cluster.run("reservation", "list")
        if answer["code"] == 0:
            pairs = {job["job"]: job["pairs"] for job in answer["reply"]["reservations"] if not job["ended"]}
            self._log.add("reservations", start, standing=list(pairs), pairs=[*itertools.chain(*pairs.values())],
                          dark=sum(job["dark"] for job in answer["reply"]["reservations"]))

    def try_dry_run(self, rng):
        """If the schedule took effect, `schedules_kept` would see its circuit, which joins two blocks."""
        spine = rng.choice(self._cluster.spines["demand_aware"])
        text = f'{{"version": 1}}\n{json.dumps({"at_us": 0, "spine": spine, "connect": [[0, BLOCK]]})}\n'
        words = rng.choice([("schedule", "apply", "/dev/stdin"), ("drain", "--spine", spine)])
        start, answer = time.time(), self._cluster.run(*words, "--dry-run", "--force", text=text)
        self._log.add("dry run", start, spine=spine, connect=[0, BLOCK] if "apply" in words else None, **answer)
