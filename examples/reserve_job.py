#!/usr/bin/env python3
"""Runs a command with circuits reserved for a ring of ToRs, as a job scheduler would.

    reserve_job.py --url http://127.0.0.1:PORT --token-file slurm.token --job train-7 --tors 0 1 2 3 -- sleep 5

The reservation is short and is renewed while the command runs, so it soon ends by itself if this program dies.
"""

import argparse
import http.client
import json
import secrets
import signal
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any


class Controller:
    """Any replica will do, so it stays with one until that fails, and then moves on to the next."""

    def __init__(self, urls: list[str], token_file: Path, authority: Path | None, patience: float) -> None:
        self.urls = urls
        self.token_file = token_file
        self.patience = patience
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)

    def ask(self, address: str, body: bytes | None) -> dict[str, Any]:
        try:
            # The token is read each time, as it may have been rotated.
            headers = {"Authorization": "Bearer " + self.token_file.read_text().strip()}
            try:
                got = self.opener.open(urllib.request.Request(address, body, headers), timeout=self.patience)
            except urllib.error.HTTPError as refusal:
                got = refusal
            with got:
                return dict(json.load(got), http_status=got.status)
        except (OSError, ValueError, http.client.HTTPException) as error:
            return {"outcome": "unknown", "text": str(error)}

    def ask_any(self, target: str, body: bytes | None = None) -> dict[str, Any]:
        """Only a leader's word is final. A replica that is cut off refuses too, and may not know a new token."""
        answers = []
        for _ in self.urls:
            answer = self.ask(self.urls[0] + target, body)
            if ("reservations" in answer or answer.get("outcome") in ("done", "committed", "replaced", "invalid")
                    or answer.get("reason") not in (None, "other", "busy")):
                return answer
            answers.append(answer)
            self.urls = self.urls[1:] + self.urls[:1]
        return next((answer for answer in answers if answer.get("outcome") == "unknown"), answers[0])

    def time_left(self, job: str, wait: float) -> float | None:
        """Of the job's reservation, or 0 if it has none. None if no leader has answered."""
        until = time.monotonic() + wait
        while "reservations" not in (answer := self.ask_any("/v1/reservations")):
            if time.monotonic() >= until or answer.get("http_status") in (401, 403):
                print(f"the job may lack circuits: {answer.get('text') or answer.get('error')}", file=sys.stderr)
                return None
            time.sleep(0.1)
        own = [each for each in answer["reservations"] if each["job"] == job and not each["ended"]]
        return float(own[0]["ttl_s"]) if own else 0

    def post(self, path: str, body: str = "", wait: float = 0, **parameters: object) -> dict[str, Any]:
        """Every attempt has the same id, so one that a frozen replica passes on later has no effect."""
        parameters |= {"request_id": 1 + secrets.randbelow(2**53 - 1), "timeout": f"{self.patience * 0.75:.6f}"}
        until = time.monotonic() + wait
        while True:
            answer = self.ask_any(f"{path}?{urllib.parse.urlencode(parameters)}", body.encode())
            if answer.get("outcome") not in ("committed", "unknown") or time.monotonic() >= until:
                return answer
            time.sleep(0.1)


def run_renewing(command: list[str], ttl: float, renew: Callable[[], bool]) -> int:
    with subprocess.Popen(command) as job:
        signal.signal(signal.SIGTERM, lambda number, _: job.send_signal(number))
        pause = ttl / 3
        while True:
            try:
                status = job.wait(timeout=pause)
                return status if status >= 0 else 128 - status
            except subprocess.TimeoutExpired:
                # Without its circuits the job is only slower, so it goes on.
                pause = ttl / 3 if renew() else min(ttl / 20, 1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--url", action="append", required=True, help="a replica's address; may be repeated")
    parser.add_argument("--token-file", type=Path, required=True, help="a reserver's token")
    parser.add_argument("--ca", type=Path, help="the cluster's ca.pem, for HTTPS")
    parser.add_argument("--job", required=True)
    parser.add_argument("--tors", type=int, nargs="+", required=True, help="the ring, in order")
    parser.add_argument("--gbps", type=float, default=100, help="from each ToR to the next")
    parser.add_argument("--priority", type=int, default=0)
    parser.add_argument("--ttl", type=float, default=60, help="seconds")
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()

    # A renewal has a third of the ttl in which to try every replica.
    controller = Controller(args.url, args.token_file, args.ca, max(min(args.ttl / 3 / len(args.url), 5), 0.5))
    ring = zip(args.tors, args.tors[1:] + args.tors[:1])
    pairs = "src,dst,gbps\n" + "".join(f"{src},{dst},{args.gbps:.6f}\n" for src, dst in ring)

    # A reservation that an earlier step of the job has made is that step's to release, and keeps its time.
    is_ours = False

    def reserve(wait: float = 0) -> str:
        nonlocal is_ours
        left = 0 if is_ours else controller.time_left(args.job, wait)
        if left is None:
            return "refused"
        is_ours = left == 0
        answer = controller.post("/v1/reservations", pairs, wait, job=args.job, ttl=max(args.ttl, left),
                                 priority=args.priority)
        if answer.get("outcome") != "done":
            print(f"the job lacks circuits: {answer.get('text') or answer.get('error')}", file=sys.stderr)
        return str(answer.get("outcome", "refused"))

    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    try:
        if (outcome := reserve(wait=30)) != "done":
            is_ours &= outcome in ("committed", "unknown")
            return 1
        return run_renewing(args.command, args.ttl, lambda: reserve() in ("done", "committed"))
    finally:
        if is_ours:
            controller.post("/v1/reservations/release", job=args.job)


if __name__ == "__main__":
    sys.exit(main())
