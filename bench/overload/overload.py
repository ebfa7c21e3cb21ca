#!/usr/bin/python3
"""Counts the useful circuits that a slowed planner lights, as demand changes faster and faster.

Each ToR has pairs of 55 to 99 Gb/s that last 20 to 40 ms, beside two that last 400 ms. A circuit is useful if its pair
has it for 5 ms. The first third of a run is not counted.
"""

import argparse
import collections
import csv
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

BRIEF_US, LASTING_US, USEFUL_US = 30_000, 400_000, 5_000
Need = tuple[int, int, int, int, int]
Command = subprocess.Popen[bytes]


def draw_needs(rng: random.Random, tors: int, per_second: float, length_us: int) -> list[Need]:
    """Returns (start, src, dst, Gb/s, duration). Each ToR takes its peers in turn, so no pair has two needs at once."""
    brief = per_second * BRIEF_US / 1e6 / tors
    needs = []
    for src in range(tors):
        peers = rng.sample([tor for tor in range(tors) if tor != src], tors - 1)
        lanes = 2 + int(brief + rng.random())
        for lane in range(lanes):
            mean_us, own = LASTING_US if lane < 2 else BRIEF_US, peers[lane::lanes]
            start_us = rng.randrange(mean_us)
            while start_us < length_us:
                span_us = min(rng.randrange(mean_us * 2 // 3, mean_us * 4 // 3), length_us - start_us)
                own.append(own.pop(rng.randrange(len(own) // 2)))
                needs.append((start_us, src, own[-1], rng.randrange(55, 100), span_us))
                start_us += span_us
    return sorted(needs)


def score(needs: list[Need], circuits_file: Path, length_us: int) -> str:
    lit = collections.defaultdict(list)
    with circuits_file.open() as file:
        for row in csv.DictReader(file):
            lit[int(row["src"]), int(row["dst"])].append((int(row["up_us"]), int(row["down_us"])))
    useful, served, wanted = 0, collections.Counter[str](), collections.Counter[str]()
    counted = [need for need in needs if need[0] >= length_us / 3]
    for start, src, dst, gbps, span in counted:
        had = min(span, sum(max(0, min(down, start + span) - max(up, start)) for up, down in lit[src, dst]))
        kind = "lasting" if span > 2 * BRIEF_US else "heavy" if gbps > 88 else "light" if gbps < 66 else "other"
        useful += had >= USEFUL_US
        served[kind] += had
        wanted[kind] += span
    shares = ", ".join(f"{kind} {served[kind] / wanted[kind]:.0%}" for kind in ("heavy", "light", "lasting"))
    seconds = length_us * 2 / 3e6
    return f"{len(counted) / seconds:.0f} needs a second, {useful / seconds:.0f} useful; time on a circuit: {shares}"


def play_live(heliostat: Callable[..., Command], options: argparse.Namespace, folder: Path) -> str:
    source, library = Path(__file__).with_name("slow_planner.c"), folder / "slow_planner.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    slowed = {**os.environ, "LD_PRELOAD": str(library), "SLOW_PLANNER": str(options.slower)}

    def status() -> Any:
        return json.loads(heliostat("status", "--json").communicate()[0])

    assert heliostat("up", "--tors", options.tors, env=slowed).wait() == 0
    try:
        start = time.time() + 4
        replay = heliostat("replay", "trace.csv", "--out", "out", "--at", start)
        time.sleep(4 + options.seconds / 3)
        statuses = []
        while time.time() < start + options.seconds:
            statuses.append(status())
            time.sleep(0.2)
        replay.communicate()
    finally:
        heliostat("down").communicate()
    return (f"; {sum(each['overloaded'] is True for each in statuses)} of {len(statuses)} statuses overloaded,"
            f" terms {sorted({each['term'] for each in statuses} - {None})}, load {os.getloadavg()[0]:.0f}")


def measure(options: argparse.Namespace, per_second: float, folder: Path) -> str:
    def heliostat(*words: object, env: dict[str, str] | None = None) -> Command:
        command = [options.binary.resolve(), *map(str, words)]
        return subprocess.Popen(command, cwd=folder, env=env, stdout=subprocess.PIPE)

    length_us = int(options.seconds * 1e6)
    needs = draw_needs(random.Random(options.seed), options.tors, per_second, length_us)
    rows = (f"{start},{src},{dst},{gbps * 125 * span},{span}\n" for start, src, dst, gbps, span in needs)
    (folder / "trace.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    seen = ""
    if options.live:
        seen = play_live(heliostat, options, folder)
    else:
        (folder / "f.toml").write_text(f"tors = {options.tors}\nrehearsal.planning_step_ns = {20 * options.slower}\n")
        heliostat(*"rehearse --trace trace.csv --fabric f.toml --out out --threads 1".split()).communicate()
    return score(needs, folder / "out/circuits.csv", length_us) + seen


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("thousands", nargs="+", type=float, help="brief needs a second, in thousands: one run each")
    parser.add_argument("--live", action="store_true", help="run real processes, not a rehearsal")
    parser.add_argument("--slower", type=int, default=150, help="how many times the planner is slowed")
    parser.add_argument("--tors", type=int, default=256)
    parser.add_argument("--seconds", type=float, default=4.5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", type=Path, default=Path("build/heliostat"))
    options = parser.parse_args()
    for thousands in options.thousands:
        with tempfile.TemporaryDirectory() as folder:
            print(measure(options, thousands * 1000, Path(folder)), flush=True)


if __name__ == "__main__":
    main()
