#!/usr/bin/env python3
"""A training loop that announces each exchange before it computes, so that the circuits are lit meanwhile.

    training_loop.py --url http://127.0.0.1:PORT --credentials heliostat-cluster/credentials --tors 0 1 2 3

compute() and exchange() stand in for the job's own work. Notices are hints, so the loop goes on without them.
"""

import argparse
import http.client
import json
import secrets
import ssl
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any, NamedTuple

EXCHANGE_S = 0.1
EXCHANGE_BYTES = 1_000_000_000


class Transfer(NamedTuple):
    src: int
    dst: int
    size_bytes: int


class Notices:
    """One job's notices. Any replica will do, so it moves on to the next when one is silent or has no leader."""

    def __init__(self, urls: list[str], credentials: Path, job: str) -> None:
        self.urls = urls
        self.job = job
        self.headers = {"Authorization": "Bearer " + (credentials / "scheduler.token").read_text().strip()}
        authority = credentials / "ca.pem"
        tls = ssl.create_default_context(cafile=authority if authority.exists() else None)
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        )

    def announce(self, transfers: list[Transfer], starts_in_s: float, lasts_s: float) -> None:
        start_us, duration_us = round(starts_in_s * 1e6), round(lasts_s * 1e6)
        rows = "".join(f"{start_us},{src},{dst},{size},{duration_us}\n" for src, dst, size in transfers)
        # Replacing drops what is left of the last phase's notices.
        self.call("/v1/notices", "start_us,src,dst,bytes,duration_us\n" + rows, replace="true")

    def await_circuits(self, seconds: float) -> str:
        """Returns the job's state: "ready" if its circuits are lit."""
        deadline = time.monotonic() + seconds
        while True:
            state = str(self.call("/v1/notices/ready").get("state", "unknown"))
            if state not in ("early", "waiting") or time.monotonic() >= deadline:
                return state
            time.sleep(0.005)

    def withdraw(self) -> None:
        self.call("/v1/notices/withdraw", "")

    def call(self, path: str, body: str | None = None, **parameters: str) -> dict[str, Any]:
        if body is not None:
            # Every try has the same id, so one that a frozen replica passes on later has no effect.
            parameters["request_id"] = str(1 + secrets.randbelow(2**53 - 1))
        query = urllib.parse.urlencode({"job": self.job, **parameters})
        data = None if body is None else body.encode()
        for _ in range(len(self.urls)):
            request = urllib.request.Request(f"{self.urls[0]}{path}?{query}", data, self.headers)
            try:
                with self.opener.open(request, timeout=2) as response:
                    return dict(json.load(response))
            except urllib.error.HTTPError as refusal:
                print(f"{path}: {refusal.code} {refusal.read().decode().strip()}", file=sys.stderr)
                if refusal.code < 500:
                    break
            except (OSError, http.client.HTTPException) as error:
                print(f"{self.urls[0]}: {error}", file=sys.stderr)
            self.urls = self.urls[1:] + self.urls[:1]
        return {}


def compute(seconds: float) -> None:
    time.sleep(seconds)


def exchange(transfers: list[Transfer]) -> None:
    time.sleep(EXCHANGE_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--url", nargs="+", required=True, help="one or more replicas")
    parser.add_argument("--credentials", type=Path, required=True, help="folder with scheduler.token, and ca.pem")
    parser.add_argument("--tors", nargs="+", type=int, required=True, help="the job's ToRs, two or more")
    parser.add_argument("--job", default="example")
    parser.add_argument("--steps", type=int, default=2)
    parser.add_argument("--compute-s", type=float, default=0.2, help="how long each step computes")
    args = parser.parse_args()
    tors: list[int] = args.tors
    if len(tors) < 2:
        parser.error("--tors needs two or more")

    notices = Notices(args.url, args.credentials, args.job)
    try:
        for step in range(args.steps):
            stride = 1 + step % (len(tors) - 1)
            ring = [Transfer(src, tors[(rank + stride) % len(tors)], EXCHANGE_BYTES) for rank, src in enumerate(tors)]
            notices.announce(ring, starts_in_s=args.compute_s, lasts_s=EXCHANGE_S)
            compute(args.compute_s)
            print(f"step {step}: {notices.await_circuits(seconds=0.03)}", flush=True)
            exchange(ring)
    finally:
        notices.withdraw()


if __name__ == "__main__":
    main()
