#!/usr/bin/python3
"""Records what clients send and get back while a supervised cluster is upgraded, rolled back and grown, under faults.

check_lifecycle.py judges the record. See bench/README.md.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from check_lifecycle import ACKNOWLEDGED, Event

EQUIPMENT = {
    "plain": "",
    "duplex": "duplex = true",
    "cabled": "ports = 8",
    "slow": "reconfiguration_us = 50000",
}
TORS, SPINES, FIRST_SPINE = 16, 3, 4
PATIENCE_S = 180
FAULTS = 6  # In each stretch. Endless ones could hold a restart up for good.


def fabric(equipment: str, tors: int, spines: int) -> str:
    """Snapshots are frequent, so that replicas of two releases catch up from each other's."""
    return (f"tors = {tors}\nstatic.spines = 2\nrotor.spines = 2\n"
            f"[consensus]\nelection_timeout_ms = 100\nsnapshot_every_kib = 8\nreplace_after_ms = 0\n"
            f"[demand_aware]\nspines = {spines}\n{EQUIPMENT[equipment]}\n")


class Recording:
    def __init__(self, out: Path) -> None:
        self.out = out
        self.program = out / "heliostat"
        self.finished = threading.Event()
        self._events = (out / "record.jsonl").open("x", buffering=1)
        self._lock = threading.Lock()

    def add(self, kind: str, start: float, **fields: Any) -> Event:
        event = {"type": kind, "start": start, "end": time.time(), **fields}
        with self._lock:
            self._events.write(json.dumps(event) + "\n")
        return event

    def install(self, program: Path) -> None:
        (link := self.out / "new-link").symlink_to(program.resolve())
        link.replace(self.program)

    def start(self, *words: object) -> subprocess.Popen[str]:
        command = [str(self.program), *map(str, words)]
        return subprocess.Popen(command, cwd=self.out, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def ask(self, kind: str, *words: object, **fields: Any) -> Any:
        """Records a command's JSON answer, and returns it. That is empty if it gave none."""
        start = time.time()
        output, error = self.start(*words, "--json").communicate()
        reply = json.loads(output) if output else {}
        self.add(kind, start, reply=reply, error=error, **fields)
        return reply

    def interrupt(self, after_s: float, *words: object) -> None:
        start, command = time.time(), self.start(*words)
        time.sleep(after_s)
        if command.poll() is None:
            self.add("fault", start, action="interrupt", node=str(words[1]))
        command.kill()
        command.wait()

    def insist(self, *words: object) -> None:
        """Repeats an operator's command, as the manual says to. The recording ends if it never succeeds."""
        start, errors = time.time(), list[str]()
        while time.time() < start + PATIENCE_S and len(errors) < 20:
            command = self.start(*words)
            output, error = command.communicate()
            if command.returncode == 0:
                self.add("step", start, words=list(map(str, words)), errors=errors)
                return
            errors.append((output + error)[-500:])
            time.sleep(1)
        raise RuntimeError(f"{words} never succeeded: {errors[-2:]}")


Words = list[object]
Change = Callable[[int], tuple[str, Words, Words]]  # From a count to an item, and the commands that add and remove it.


def pins(src: int) -> Change:
    def change(count: int) -> tuple[str, Words, Words]:
        circuit = FIRST_SPINE + count % SPINES, src, src + 4 + 4 * (count // SPINES % 2)
        return "pin {} {} {}".format(*circuit), ["schedule", "pin", *circuit], ["schedule", "unpin", *circuit]

    return change


def drains(count: int) -> tuple[str, Words, Words]:
    spine, tor = FIRST_SPINE + count % SPINES, 12 + count // SPINES % 2
    port = "--spine", spine, "--tor", tor
    return f"drain {spine} {tor}", ["drain", *port], ["undrain", *port]


def credentials(count: int) -> tuple[str, Words, Words]:
    name = f"c{count}"
    issue: Words = ["credential", "issue", name, "--kind", "viewer", "--out", f"{name}.token"]
    return f"credential {name}", issue, ["credential", "revoke", name]


def jobs(count: int) -> tuple[str, Words, Words]:
    name = f"j{count}"
    return f"job {name}", ["reservation", "make", name, "pairs.csv", "--ttl", 3600], ["reservation", "release", name]


def write(run: Recording, change: Change, ids: Iterator[int], rng: random.Random) -> None:
    """Keeps about two items standing. Each request is repeated until its outcome is certain, and some long after."""
    standing: list[tuple[str, Words, Words]] = []
    past: list[Words] = []
    counts = itertools.count()
    while not run.finished.wait(rng.uniform(0.1, 0.7)):
        adds = len(standing) < 2
        item = change(next(counts)) if adds else standing[0]
        request = next(ids)
        words = [*item[1 if adds else 2], "--request-id", request, "--timeout", 2]
        doubt = False
        while not run.finished.is_set():
            outcome = run.ask("write", *words, item=item[0], adds=adds, request=request).get("outcome")
            if outcome in ACKNOWLEDGED:
                standing = [*standing, item] if adds else standing[1:]
                past.append(words)
            if outcome in (*ACKNOWLEDGED, "invalid") or (outcome == "refused" and not doubt):
                break
            doubt = True
            time.sleep(0.2)
        if past and rng.random() < 0.3:
            run.ask("repeat", *rng.choice(past))


def read(run: Recording) -> None:
    while not run.finished.wait(0.2):
        read_all(run)


def read_all(run: Recording) -> None:
    for words in ("schedule show", "status", "credential list", "reservation list", "history"):
        run.ask(words, *words.split())


def play(run: Recording, rng: random.Random) -> None:
    """Replays one short trace after another. Some cannot start or finish, since the cluster is down."""
    while not run.finished.is_set():
        rows = [f"{start},{src},{(src + rng.randrange(1, TORS)) % TORS},{rng.randrange(2, 8) * 10**9},400000\n"
                for src in range(TORS) for start in range(src * 20_000, 5_000_000, 400_000)]
        (run.out / "trace.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
        if "bytes" not in run.ask("replay", "replay", "trace.csv", "--out", "replay"):
            time.sleep(0.5)


def copy_disks(run: Recording) -> None:
    """Such a copy can later come back, from before an upgrade, a finalization or a growth."""
    with contextlib.suppress(shutil.Error):  # A file was renamed meanwhile, and the copy lacks it.
        shutil.copytree(run.out / "heliostat-cluster/data", run.out / "copies" / str(time.time()))


def strike(run: Recording, rng: random.Random, may_lose_disk: bool) -> bool:
    """One fault, mended. The supervisor starts what was killed. Returns whether a replica lost its disk."""
    folder = run.out / "heliostat-cluster"
    role = rng.choice(["controller"] * 4 + ["switch", "switch", "tor", "collector"])
    node = rng.choice([each for each in json.loads((folder / "nodes.json").read_text()) if each["role"] == role])
    losses = ["empty", "old", "old"] if may_lose_disk or role != "controller" else []
    action = rng.choice(["kill", "pause", "stalls", "isolate", *losses])
    disk = folder / "data" / f"{role}-{node['id']}"
    start, handle = time.time(), os.pidfd_open(node["pid"])
    try:
        if action in ("kill", *losses):
            signal.pidfd_send_signal(handle, signal.SIGSTOP)
            if action in losses:
                shutil.rmtree(disk, ignore_errors=True)
            if action == "old" and (copies := sorted(run.out.glob(f"copies/*/{disk.name}"))):
                shutil.copytree(rng.choice(copies), disk)
            signal.pidfd_send_signal(handle, signal.SIGKILL)
        else:
            isolates = action == "isolate"
            first, then = (signal.SIGRTMIN + 1, signal.SIGRTMIN + 2) if isolates else (signal.SIGSTOP, signal.SIGCONT)
            for _ in range(5 if action == "stalls" else 1):
                signal.pidfd_send_signal(handle, first)
                time.sleep(rng.uniform(0.02, 0.3 if action == "stalls" else 1.5))
                signal.pidfd_send_signal(handle, then)
                time.sleep(0.05)
    finally:
        os.close(handle)
    run.add("fault", start, action=action, node=f"{role}:{node['id']}")
    return action in losses and role == "controller"


@contextlib.contextmanager
def faults(run: Recording, rng: random.Random) -> Iterator[None]:
    """At most one replica loses its disk in each such stretch, which ends with all caught up."""
    copy_disks(run)

    def keep_striking() -> None:
        lost_disk = False
        for _ in range(FAULTS):
            time.sleep(rng.uniform(0, 1.5))
            # The node, or the list of them, may just have gone in a restart.
            with contextlib.suppress(OSError, IndexError, KeyError, json.JSONDecodeError):
                lost_disk |= strike(run, rng, not lost_disk)

    with ThreadPoolExecutor(1) as pool:
        striking = pool.submit(keep_striking)
        yield
        striking.result()
    run.insist("cluster", "wait")


def operate(run: Recording, options: argparse.Namespace, rng: random.Random) -> None:
    if options.earlier:
        time.sleep(6)
        run.insist("down")
        copy_disks(run)
        run.install(options.binary)
        run.insist("up")
    # Switches take longest, so only the last round has them. Their traffic does not fit elsewhere.
    quick = ["controller", "collector", "tor"]
    for program, words in [(options.next, quick), (options.binary, quick), (options.next, ["--force"])]:
        with faults(run, rng):
            run.install(program)
            run.interrupt(rng.uniform(0.5, 3), "cluster", "restart", *words)
            run.insist("cluster", "restart", *words)
    with faults(run, rng):
        run.insist("cluster", "finalize")
    for step in (1, 2):
        tors = TORS + 4 * step * (options.equipment != "cabled")  # More ToRs would move a pattern's fibres.
        (run.out / "larger.toml").write_text(fabric(options.equipment, tors, SPINES + step))
        with faults(run, rng):
            run.interrupt(rng.uniform(0, 2) ** 2, "fabric", "apply", "larger.toml")
            run.insist("fabric", "apply", "larger.toml")
        run.insist("schedule", "pin", FIRST_SPINE + SPINES + step - 1, tors - 1, tors - 2, "--force")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for record.jsonl and the cluster")
    parser.add_argument("--binary", type=Path, default=Path("build/heliostat"))
    parser.add_argument("--next", type=Path, default=Path("build/heliostat-next"))
    parser.add_argument("--earlier", type=Path, help="a release to begin on, from which all processes restart at once")
    parser.add_argument("--equipment", choices=EQUIPMENT, default="plain")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    run, start, ids = Recording(options.out.resolve()), time.time(), itertools.count(1)
    (run.out / "fabric.toml").write_text(fabric(options.equipment, TORS, SPINES))
    (run.out / "pairs.csv").write_text("src,dst,gbps\n3,11,50\n")
    run.install(options.earlier or options.binary)
    rngs = (random.Random(f"{options.seed} {count}") for count in itertools.count())
    try:
        run.insist("up", "--fabric", "fabric.toml")
        with ThreadPoolExecutor(9) as pool:
            changes = [*map(pins, range(3)), drains, credentials, jobs]
            clients = [pool.submit(write, run, change, ids, next(rngs)) for change in changes]
            clients += [pool.submit(read, run), pool.submit(read, run), pool.submit(play, run, next(rngs))]
            try:
                operate(run, options, next(rngs))
            finally:
                run.finished.set()
        for client in clients:
            client.result()
        read_all(run)
        run.add("finish", start)
    finally:
        run.start("down").communicate()


if __name__ == "__main__":
    main()
