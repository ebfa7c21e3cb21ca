#!/usr/bin/env python3
"""Runs a command with circuits reserved for a ring of ToRs, as a job scheduler would.

    reserve_job.py --url http://127.0.0.1:PORT --token-file slurm.token --job train-7 --tors 0 1 2 3 -- sleep 5

The reservation is short and is renewed while the command runs, so it soon ends by itself if this program dies.
If the reservation is ended meanwhile, as by a higher priority, this says so and asks for it again. The command
goes on, since it is only slower, and its exit status is this program's.
Steps that run under one --job share its reservation. Each adds its pairs and priority, and takes back at its end
what no other needs. Start them on one machine, as one user, since they know of each other by files in $TMPDIR.
"""

import argparse
import contextlib
import fcntl
import hashlib
import http.client
import json
import os
import secrets
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any, NamedTuple

# What a reservation holds, or a step needs: the Gb/s of each "SRC,DST", and the "priority". Empty for nothing.
Terms = dict[str, float]


class Standing(NamedTuple):
    """A job's reservation, as the leader lists it."""

    terms: Terms
    left: float  # Seconds.
    loss: str  # Why the job lacks circuits. Empty if it has them all.


def most(*all_terms: Terms) -> Terms:
    return {key: max(terms[key] for terms in all_terms if key in terms) for key in set().union(*all_terms)}


def least(one: Terms, other: Terms) -> Terms:
    return {key: min(one[key], other[key]) for key in one.keys() & other.keys()}


def beyond(terms: Terms, known: Terms) -> Terms:
    return {key: value for key, value in terms.items() if key not in known or value > known[key]}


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
        until = time.monotonic() + 30  # For a token that has used up its allowance of requests.
        while True:
            answers = []
            for _ in self.urls:
                answer = self.ask(self.urls[0] + target, body)
                if ("reservations" in answer or answer.get("outcome") in ("done", "committed", "replaced", "invalid")
                        or answer.get("reason") not in (None, "other", "busy")):
                    return answer
                answers.append(answer)
                self.urls = self.urls[1:] + self.urls[:1]
            if all(answer.get("http_status") != 429 for answer in answers) or time.monotonic() >= until:
                return next((answer for answer in answers if answer.get("outcome") == "unknown"), answers[0])
            time.sleep(min(self.patience, 1))

    def standing(self, job: str, wait: float = 0) -> Standing | None:
        """None if no leader has answered."""
        until = time.monotonic() + wait
        while "reservations" not in (answer := self.ask_any("/v1/reservations")):
            if time.monotonic() >= until or answer.get("http_status") in (401, 403):
                print(f"the job may lack circuits: {answer.get('text') or answer.get('error')}", file=sys.stderr)
                return None
            time.sleep(0.1)
        own = next((each for each in answer["reservations"] if each["job"] == job), None)
        if own is None or own["ended"]:
            return Standing({}, 0, f"its reservation ended, as {own['ended']}" if own else "its reservation is gone")
        rates = {f"{pair['src']},{pair['dst']}": pair["gbps"] for pair in own["pairs"]}
        loss = f"{own['dark']} of them are dark" if own.get("dark") else ""
        return Standing(rates | {"priority": own["priority"]}, own["ttl_s"], loss)

    def post(self, path: str, body: str = "", wait: float = 0, **parameters: object) -> dict[str, Any]:
        """Every attempt has the same id, so one that a frozen replica passes on later has no effect."""
        parameters |= {"request_id": 1 + secrets.randbelow(2**53 - 1), "timeout": f"{self.patience * 0.75:.6f}"}
        until = time.monotonic() + wait
        while True:
            answer = self.ask_any(f"{path}?{urllib.parse.urlencode(parameters)}", body.encode())
            if answer.get("outcome") not in ("committed", "unknown") or time.monotonic() >= until:
                return answer
            time.sleep(0.1)


class Step:
    """One user of a job's reservation. A request replaces all of that, so a step reads it before each.

    The cluster does not know who needs which pair. So each running step keeps that in a locked file.
    """

    def __init__(self, controller: Controller, job: str, needs: Terms, ttl: float) -> None:
        self.controller = controller
        self.job = job
        self.needs = needs
        self.ttl = ttl
        self.found: Terms = {}  # What no step on this machine has reserved, and so none may release.
        self.has_asked = False
        self.had_circuits = False  # At its last request.
        self.name = "reserve_job-" + hashlib.sha256(f"{os.getuid()} {job!r}".encode()).hexdigest()[:32]
        self.note = tempfile.NamedTemporaryFile("w", prefix=self.name)
        fcntl.flock(self.note, fcntl.LOCK_EX)

    @contextlib.contextmanager
    def turn(self, wait: float) -> Iterator[None]:
        """Keeps other steps from coming between a read and its request. One that is frozen is not waited out."""
        until = time.monotonic() + wait
        with socket.socket(socket.AF_UNIX) as lock:
            while not lock.getsockname() and time.monotonic() < until:
                try:
                    lock.bind("\0" + self.name)
                except OSError:
                    time.sleep(0.01)
            yield

    def notes(self, running: bool) -> dict[Path, dict[str, Any]]:
        """Those of the other steps that run, or else of those that died without leaving."""
        notes = {}
        for path in Path(tempfile.gettempdir()).glob(self.name + "*"):
            with contextlib.suppress(OSError, ValueError):
                if path.lstat().st_uid != os.getuid() or path.samefile(self.note.name):
                    continue
                with path.open() as note:
                    try:
                        fcntl.flock(note, fcntl.LOCK_SH | fcntl.LOCK_NB)
                        runs = False
                    except BlockingIOError:
                        runs = True
                    if runs == running:
                        notes[path] = json.load(note) | {"left": path.stat().st_mtime - time.time()}
        return notes

    def others(self) -> tuple[Terms, Terms]:
        """What the other running steps need, and what they found."""
        notes = self.notes(running=True).values()
        return most(*(note["needs"] for note in notes)), most(*(note["found"] for note in notes))

    def without(self, dead: Collection[dict[str, Any]], terms: Terms, left: float) -> Terms:
        """Takes back what dead steps added, unless the reservation has been made anew since.

        A note's date is the end that its step last asked for, and a new reservation has another end.
        """
        running = self.notes(running=True).values()
        own = {"left": os.fstat(self.note.fileno()).st_mtime - time.time()}
        if all(abs(note["left"] - left) > 10 for note in (*dead, *running, *[own] * self.has_asked)):
            return terms
        added = most(*(note["needs"] for note in dead))
        found = (note["found"] for note in dead)
        return least(terms, most(beyond(terms, added), self.found, *found, *self.others()))

    def request(self, terms: Terms, ttl: float, wait: float = 0) -> dict[str, Any]:
        rows = "".join(f"{pair},{gbps:.6f}\n" for pair, gbps in terms.items() if pair != "priority")
        return self.controller.post("/v1/reservations", "src,dst,gbps\n" + rows, wait, job=self.job, ttl=ttl,
                                    priority=terms["priority"])

    def look(self, wait: float = 0) -> Standing | None:
        """Reports a loss since the last request, of which the next one would leave no trace."""
        standing = self.controller.standing(self.job, wait)
        if standing is not None and standing.loss and self.had_circuits:
            print(f"the job has lost circuits: {standing.loss}", file=sys.stderr)
        return standing

    def reserve(self, wait: float = 0) -> str:
        with self.turn(2 * wait or self.ttl / 6):
            if (standing := self.look(wait)) is None:
                return "refused"
            dead = self.notes(running=False)
            terms, left = self.without(dead.values(), standing.terms, standing.left), standing.left
            if not self.has_asked:
                needed, found = self.others()
                self.found = most(found, beyond(terms, needed))
                json.dump({"needs": self.needs, "found": self.found}, self.note)
                self.note.flush()
                self.has_asked = True
            self.found = least(self.found, terms)
            ends = time.time() + max(self.ttl, left)
            answer = self.request(most(terms, self.needs), max(self.ttl, left), wait)
            if answer.get("outcome") in ("done", "committed"):
                os.utime(self.note.fileno(), (ends, ends))
                for path in dead:
                    path.unlink(missing_ok=True)
        self.had_circuits = answer.get("outcome") == "done"
        if not self.had_circuits:
            print(f"the job lacks circuits: {answer.get('text') or answer.get('error')}", file=sys.stderr)
        return str(answer.get("outcome", "refused"))

    def leave(self) -> None:
        """Whatever this leaves behind runs out by itself once no step renews it."""
        with self.turn(60 if self.has_asked else 0), self.note:
            if not self.has_asked or (standing := self.look()) is None:
                return
            terms, left = standing.terms, standing.left
            wanted = most(self.found, self.others()[0])
            if beyond(self.without(self.notes(running=False).values(), terms, left), most(wanted, self.needs)):
                return  # Somebody else has added to it, and may need this step's pairs too.
            kept = least(terms, wanted)
            if not wanted:
                self.controller.post("/v1/reservations/release", job=self.job)
            elif kept != terms:
                self.request({"priority": 0} | kept, left)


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
    gbps = max(round(args.gbps, 3), min(args.gbps, 0.001))  # As the cluster will list it.
    needs = {f"{src},{dst}": gbps for src, dst in ring} | {"priority": args.priority}

    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    step = Step(controller, args.job, needs, args.ttl)
    try:
        if step.reserve(wait=30) != "done":
            return 1
        return run_renewing(args.command, args.ttl, lambda: step.reserve() in ("done", "committed"))
    finally:
        step.leave()


if __name__ == "__main__":
    sys.exit(main())
