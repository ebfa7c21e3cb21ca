#!/usr/bin/python3
"""Counts the useful circuits that a leader lights, and how long lasting pairs wait, as demand changes ever faster.

Each ToR has brief pairs of 55 to 99 Gb/s, beside two that last 267 to 533 ms. A circuit is useful if its pair has it
for 5 ms. The first third of a run is not counted, nor are pairs that its end cuts short.
"""

import argparse
import collections
import csv
import json
import math
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

LASTING_US, USEFUL_US = (267_000, 533_000), 5_000
Need = tuple[int, int, int, int, int]
Command = subprocess.Popen[bytes]


def draw_needs(options: argparse.Namespace, per_second: float, length_us: int) -> list[Need]:
    """Returns (start, src, dst, Gb/s, duration). Each ToR takes its peers in turn, so no pair has two needs at once."""
    rng, tors, gap_us = random.Random(options.seed), options.tors, options.gap_ms * 1000
    brief_us = [ms * 1000 for ms in options.brief_ms]
    brief = per_second * (sum(brief_us) + gap_us) / 2e6 / tors
    needs = []
    for src in range(tors):
        peers = [(src + step) % tors for step in rng.sample(range(1, tors), min(tors - 1, 512))]
        lanes = 2 + int(brief + rng.random())
        for lane in range(lanes):
            spans_us, own = LASTING_US if lane < 2 else brief_us, peers[lane::lanes]
            start_us = rng.randrange(sum(spans_us) // 2)
            while start_us < length_us:
                span_us = min(rng.randrange(*spans_us), length_us - start_us)
                own.append(own.pop(rng.randrange(len(own) // 2)))
                needs.append((start_us, src, own[-1], rng.randrange(55, 100), span_us))
                start_us += span_us + rng.randint(0, gap_us)
    return sorted(needs)


def score(needs: list[Need], circuits_file: Path, length_us: int) -> str:
    lit = collections.defaultdict(list)
    with circuits_file.open() as file:
        for row in csv.DictReader(file):
            lit[int(row["src"]), int(row["dst"])].append((int(row["up_us"]), int(row["down_us"])))
    begin_us, end_us = length_us // 3, length_us - 150_000
    counted = [need for need in needs if begin_us <= need[0] < end_us]
    useful, waits_ms = 0, []
    served, wanted = collections.Counter[str](), collections.Counter[str]()
    for start, src, dst, gbps, span in counted:
        parts = [(max(up, start), min(down, start + span)) for up, down in lit.get((src, dst), ())]
        had = min(span, sum(max(0, down - up) for up, down in parts))
        kind = "lasting" if span >= 150_000 else "heavy" if gbps > 88 else "light" if gbps < 66 else "other"
        useful += had >= USEFUL_US
        served[kind] += had
        wanted[kind] += span
        if kind == "lasting":
            waits_ms.append(min((up - start for up, down in parts if down - up >= USEFUL_US), default=math.inf) / 1e3)
    shares = ", ".join(f"{kind} {served[kind] / max(wanted[kind], 1):.0%}" for kind in ("heavy", "light", "lasting"))
    circuits = sum(begin_us <= up < end_us for spans in lit.values() for up, _ in spans)
    seconds = (end_us - begin_us) / 1e6
    waits_ms.sort()
    return (f"{len(counted) / seconds:.0f} needs a second, {circuits / seconds:.0f} circuits,"
            f" {useful / seconds:.0f} useful; time on a circuit: {shares};"
            f" lasting pairs wait {waits_ms[len(waits_ms) // 2]:.1f} ms,"
            f" and {waits_ms[len(waits_ms) * 99 // 100]:.1f} at p99")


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
    needs = draw_needs(options, per_second, length_us)
    rows = (f"{start},{src},{dst},{gbps * 125 * span},{span}\n" for start, src, dst, gbps, span in needs)
    (folder / "trace.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    seen = ""
    if options.live:
        seen = play_live(heliostat, options, folder)
    else:
        costs = f"planning_step_ns = {20 * options.slower}\nhop_us = {options.hop_us}\n"
        costs += f"demand_row_ns = {options.row_ns}\n"
        (folder / "f.toml").write_text(f"tors = {options.tors}\n[rehearsal]\n{costs}")
        words = f"rehearse --trace trace.csv --fabric f.toml --out out --threads 1 --engine {options.engine}"
        heliostat(*words.split()).communicate()
    return score(needs, folder / "out/circuits.csv", length_us) + seen


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("thousands", nargs="+", type=float, help="brief needs a second, in thousands: one run each")
    parser.add_argument("--live", action="store_true", help="run real processes, not a rehearsal")
    parser.add_argument("--brief-ms", nargs=2, type=int, default=[20, 40], help="the range of brief pairs' lengths")
    parser.add_argument("--gap-ms", type=int, default=0, help="the longest pause between a pair and its successor")
    parser.add_argument("--hop-us", type=int, default=100, help="the delay of a rehearsal's control network")
    parser.add_argument("--row-ns", type=int, default=300, help="what a row costs each process of a rehearsal")
    parser.add_argument("--engine", default="full", help="of a rehearsal")
    parser.add_argument("--slower", type=int, default=50, help="how many times the planner is slowed")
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
