"""Job schedulers that send notices: one whose notices can be counted later, and one that lies."""

import itertools
import time
from urllib.parse import urlencode

from .traffic import BLOCK, BYTES_PER_GBPS_US

FAR_AHEAD_US = 7200 * 10**6
JOBS_CHANGED_AFTER = 4
JOBS_KEPT = 12
JOBS_ASKED = 24


def as_csv(rows):
    return "start_us,src,dst,bytes,duration_us\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)


class Scheduler:
    def __init__(self, cluster, log, rng):
        self._cluster = cluster
        self._log = log
        self._rng = rng
        self._numbers = itertools.count()
        self._prefix = f"{time.time():.0f}"  # A cluster that is watched twice remembers the first names.
        self._jobs = []

    def announce(self):
        """Starts a job whose traffic is hours away, changes a recent one's notices, and withdraws an old one's."""
        self._jobs = [*self._jobs, self._new_job()][-JOBS_ASKED:]
        self._send_twice(self._jobs[-1])
        if len(self._jobs) > JOBS_CHANGED_AFTER:
            self._send_twice(self._jobs[-JOBS_CHANGED_AFTER - 1], **self._rng.choice([{}, {"replace": "true"}]))
        if len(self._jobs) > JOBS_KEPT:
            self._call("withdraw", self._jobs[-JOBS_KEPT - 1])

    def ask(self):
        if self._jobs:
            self._call("ready", self._rng.choice(self._jobs))

    def lie(self):
        """Claims every port of a few ToRs for traffic that will not come. Each job is new, so it is still trusted."""
        tors = range(self._cluster.fabric["tors"])
        size = 100 * len(self._cluster.spines["demand_aware"]) * BYTES_PER_GBPS_US * 10**5
        # No schedule or pin joins two blocks.
        pairs = [(src, dst) for src in tors for dst in tors if src // BLOCK != dst // BLOCK]
        self._call("send", self._new_job(), [(60_000, *pair, size, 10**5) for pair in self._rng.sample(pairs, 3)])

    def _send_twice(self, job, **query):
        rows = [(FAR_AHEAD_US + at * 10**6, 0, 1, 10**9, 10**5) for at in range(self._rng.randint(1, 9))]
        request_id = self._rng.randrange(1, 2**53)
        for _ in range(2):
            self._call("send", job, rows, request_id=request_id, **query)

    def _new_job(self):
        return f"job-{self._prefix}-{next(self._numbers)}"

    def _call(self, verb, job, rows=(), **query):
        start = time.time()
        text = as_csv(rows) if rows else None
        if self._rng.random() < 0.2:
            words = ["/dev/stdin"] * bool(rows) + [f"--{key.replace('_', '-')}={value}" for key, value in query.items()]
            answer = self._cluster.run("notices", verb, "--job", job, *words, text=text)
        else:
            path = "/v1/notices" + ("" if verb == "send" else f"/{verb}") + "?" + urlencode({"job": job, **query})
            replica = self._rng.choice(self._cluster.named("controller"))
            answer = self._cluster.fetch(replica, "GET" if verb == "ready" else "POST", path, text)
        if answer["error"] == "ConnectionRefusedError":
            return
        self._log.add("notices", start, verb=verb, job=job, rows=rows, **query, **answer)
