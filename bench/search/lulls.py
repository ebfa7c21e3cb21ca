#!/usr/bin/env python3
"""Compares how two programs end drains, under traffic that may pause and beside parts that may be dead.

Each seed draws a fabric, pairs, a fault and a drain. A case counts if the other program drops nothing just before
the drain. The exit status is 1 if this program leaves any such case dropping.

    bench/search/lulls.py --other old/build/heliostat --seeds 200
"""

import argparse
import csv
import functools
import json
import os
import random
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

CYCLE_MS = 500
DRAIN_MS = 3700
END_MS = 6000
TRACE_OF_DROPS = 1e-5  # Of the traffic.


def draw_case(rng: random.Random, folder: Path, tors: int | None) -> str:
    tors = tors or rng.choice([12, 16, 17, 24, 32])
    statics, rotors, packet = rng.choice([(0, 2, 200), (0, 4, 0), (2, 2, 0), (2, 4, 0), (4, 8, 0)])
    steered = rng.choice([2, 3, 4])
    fabric = {"tors": tors, "static.spines": statics, "rotor.spines": rotors, "packet.gbps": packet,
              "demand_aware.spines": steered, "demand_aware.duplex": rng.random() < 0.3}
    (folder / "fabric.toml").write_text("".join(f"{key} = {json.dumps(n)}\n" for key, n in fabric.items()))

    pause_ms = rng.choice([0, 50, 200])
    most_gbps = 100 * (rotors + steered) + packet
    rows = ["start_us,src,dst,bytes,duration_us\n"]
    ends = rng.sample(range(tors * 3 // 4), rng.randint(2, 8))  # The last host has no traffic, as it may die.
    for src, dst in zip(ends, ends[1:]):
        size = round(most_gbps * rng.uniform(0.1, 0.95) * 125_000) * (CYCLE_MS - pause_ms)
        rows += [f"{at * 1000},{src},{dst},{size},{(CYCLE_MS - pause_ms) * 1000}\n"
                 for at in range(0, END_MS, CYCLE_MS)]
    (folder / "trace.csv").write_text("".join(rows))

    dead = rng.choice(["", "", f"switch:{statics}", f"tor:{tors - 1}"])
    faults = [f'action = "kill"\nat_ms = 300\ntarget = "{dead}"\n'] if dead else []
    faults += [f'action = "drain"\nat_ms = {DRAIN_MS}\nspine = {statics + rotors + spine}\n'
               for spine in rng.sample(range(steered), rng.choice([1, 1, 2]))]
    (folder / "faults.toml").write_text("".join("[[fault]]\n" + fault for fault in faults))
    return f"{'pausing' if pause_ms else 'steady'}, {dead.partition(':')[0] or 'nothing'} dead"


def rehearse(program: Path, folder: Path, out: str) -> tuple[bool, str]:
    """Returns whether traffic was dropped just before the drain, and how the drain ended."""
    subprocess.run([program.resolve(), "rehearse", "--trace", "trace.csv", "--fabric", "fabric.toml", "--faults",
                    "faults.toml", "--engine", "full", "--out", out], cwd=folder, check=True, capture_output=True)
    with open(folder / out / "timeseries.csv") as file:
        rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]

    def drops(until_ms: int) -> bool:
        accepted, dropped = (
            sum(value for row in rows if 0 < until_ms - row["time_ms"] <= CYCLE_MS
                for name, value in row.items() if name.startswith(prefix)) for prefix in ("accepted", "dropped"))
        return dropped > accepted * TRACE_OF_DROPS

    drains = json.loads((folder / out / "summary.json").read_text())["drains"]
    done = all((drain["done_ms"] or END_MS) < END_MS for drain in drains)
    return drops(DRAIN_MS - 20), "drops" if drops(END_MS) else "done" if done else "waits"


def try_seed(options: argparse.Namespace, seed: int) -> tuple[str, str, str] | None:
    with tempfile.TemporaryDirectory() as scratch:
        folder = (options.keep or Path(scratch)) / str(seed)
        folder.mkdir(parents=True, exist_ok=True)
        kind = draw_case(random.Random(seed), folder, options.tors)
        dropped_before, other_end = rehearse(options.other, folder, "other")
        return None if dropped_before else (kind, other_end, rehearse(options.program, folder, "this")[1])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build" / "heliostat")
    parser.add_argument("--other", type=Path, required=True)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--tors", type=int, help="in place of a drawn number")
    parser.add_argument("--keep", type=Path)
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    ends: Counter[tuple[str, str]] = Counter()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for seed, result in zip(seeds, pool.map(functools.partial(try_seed, options), seeds)):
            if result:
                kind, other, this = result
                print(f"{seed} {kind}: {other} -> {this}", flush=True)
                ends[other, this] += 1
    print(", ".join(f"{count} {other} -> {this}" for (other, this), count in sorted(ends.items())))
    return 1 if any(this == "drops" for _, this in ends) else 0


if __name__ == "__main__":
    sys.exit(main())
