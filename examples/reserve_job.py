#!/usr/bin/env python3
"""Runs a command with circuits reserved for a ring of ToRs, as a job scheduler would.

    reserve_job.py --url http://127.0.0.1:PORT --token-file slurm.token --job train-7 --tors 0 1 2 3 -- sleep 5

The reservation is short and is renewed while the command runs, so it soon ends by itself if this program dies.
"""

import argparse
import http.client
import json
import ssl
import subprocess
import sys
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any


class Controller:
    """Any replica will do, so it moves on to the next when one does not answer."""

    def __init__(self, urls: list[str], token_file: Path, authority: Path | None) -> None:
        self.urls = urls
        self.headers = {"Authorization": "Bearer " + token_file.read_text().strip()}
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)

    def post(self, path: str, body: str = "", **parameters: object) -> dict[str, Any]:
        """Both calls below are safe to repeat: they say what the job is to have, and not what to add."""
        for url in self.urls:
            address = f"{url}{path}?{urllib.parse.urlencode(parameters)}"
            try:
                with self.opener.open(urllib.request.Request(address, body.encode(), self.headers), timeout=40) as got:
                    return dict(json.load(got))
            except urllib.error.HTTPError as refusal:
                return dict(json.load(refusal))
            except (OSError, http.client.HTTPException):
                continue
        return {"outcome": "unknown", "text": "no replica answers"}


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

    controller = Controller(args.url, args.token_file, args.ca)
    ring = zip(args.tors, args.tors[1:] + args.tors[:1])
    pairs = "src,dst,gbps\n" + "".join(f"{src},{dst},{args.gbps}\n" for src, dst in ring)

    def reserve() -> bool:
        answer = controller.post("/v1/reservations", pairs, job=args.job, ttl=args.ttl, priority=args.priority)
        if answer.get("outcome") != "done":
            print(f"not reserved: {answer.get('text') or answer.get('error')}", file=sys.stderr)
        return answer.get("outcome") == "done"

    try:
        if not reserve():
            return 1
        with subprocess.Popen(args.command) as job:
            while True:
                try:
                    return job.wait(timeout=args.ttl / 3)
                except subprocess.TimeoutExpired:
                    reserve()  # Without its circuits the job is only slower, so it goes on.
    finally:
        controller.post("/v1/reservations/release", job=args.job)


if __name__ == "__main__":
    sys.exit(main())
