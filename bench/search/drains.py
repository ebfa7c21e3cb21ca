#!/usr/bin/env python3
"""Looks for a drain that is done and then drops traffic, in fabrics so full that circuits relay.

Each seed draws a small fabric and steady traffic, finds about the most of that which it carries, and drains some
demand-aware spines at 60 to 100% of it. The exit status is 1 if any seed drops afterwards.

    bench/search/drains.py --seeds 300
    bench/search/drains.py --first 17 --seeds 1 --keep folder    # in folder/17. A later run reuses its load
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

DRAIN_MS = 300
END_MS = 700
WATCHED_MS = 100
DONE_BY_MS = END_MS + 200  # A drain is called done 300 ms after its last circuit has gone.
TRACE_OF_DROPS = 1e-5  # Of the traffic.
KINDS = ["spread", "spread", "hot spread", "fan in", "fan out", "rings", "pairs"]
Stream = tuple[int, int | str, float]  # With its rate in Gb/s.


def draw_fabric(rng: random.Random) -> dict[str, int]:
    statics, rotors, packet = rng.choice([(0, 0, 200), (0, 0, 800), (0, 4, 0), (0, 8, 0), (4, 0, 0), (8, 0, 0),
                                          (2, 4, 0), (4, 8, 0), (16, 32, 0), (16, 32, 0), (0, 4, 200)])
    return {"tors": rng.choice([12, 16, 17, 24, 33, 40, 64, 160]), "static.spines": statics, "rotor.spines": rotors,
            "packet.gbps": packet, "demand_aware.spines": rng.choice([4, 8, 16, 16]), "servers_gbps": 20_000,
            "demand_aware.duplex": rng.random() < 0.3} | rng.choice([{}, {"planner.fill_from_percent": 0}])


def draw_streams(rng: random.Random, tors: int, gbps: float) -> list[Stream]:
    streams: list[Stream] = []
    for kind in rng.sample(KINDS, rng.randint(1, 2)):
        rate = gbps * rng.uniform(0.3, 1)
        hot, *others = rng.sample(range(tors), rng.randint(4, min(tors, 40)))
        if kind == "spread":
            streams += [(src, "*", rate) for src in range(tors)]
        elif kind == "hot spread":
            streams += [(src, "*", rate) for src in others[:3]]
        elif kind == "rings":
            shifts = rng.sample(range(1, tors), rng.randint(1, 11))
            streams += [(src, (src + shift) % tors, rate / len(shifts)) for src in range(tors) for shift in shifts]
        elif kind == "pairs":
            streams += [(src, dst, rate * rng.random()) for src, dst in zip(others, others[1:])]
        else:
            pairs = [(tor, hot) if kind == "fan in" else (hot, tor) for tor in others]
            streams += [(src, dst, rate * rng.uniform(0.5, 1.5) / len(pairs)) for src, dst in pairs]
    return streams


class Case:
    def __init__(self, program: Path, folder: Path, seed: int, tors: int | None):
        self.program, self.folder, self.rng = program, folder, random.Random(seed)
        self.fabric = draw_fabric(self.rng) | ({"tors": tors} if tors else {})
        self.always_on = self.fabric["static.spines"] + self.fabric["rotor.spines"]
        self.steered = self.fabric["demand_aware.spines"]
        uplinks_gbps = 100 * (self.always_on + self.steered) + self.fabric["packet.gbps"]
        self.streams = draw_streams(self.rng, self.fabric["tors"], uplinks_gbps)
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "fabric.toml").write_text("".join(f"{key} = {json.dumps(n)}\n" for key, n in self.fabric.items()))

    def rehearse(self, load: float, end_ms: int, *options: str) -> None:
        (self.folder / "trace.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
            f"0,{src},{dst},{round(load * gbps * 125_000) * end_ms},{end_ms * 1000}\n"
            for src, dst, gbps in self.streams))
        subprocess.run([self.program, "rehearse", "--trace", "trace.csv", "--fabric", "fabric.toml", "--engine", "full",
                        "--out", "result", *options], cwd=self.folder, check=True, capture_output=True)

    def shares(self, until_ms: int) -> tuple[float, float]:
        """Of the traffic just before then: what is lost or piles up in buffers, and what circuits relay."""
        with open(self.folder / "result" / "timeseries.csv") as file:
            rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)
                    if 10 < until_ms - float(row["time_ms"]) <= WATCHED_MS]
        accepted, dropped, relayed = (
            sum(value for row in rows for name, value in row.items() if name.startswith(prefix)) / len(rows)
            for prefix in ("accepted", "dropped", "circuit_relayed"))
        piled, span_ms = (rows[-1][name] - rows[0][name] for name in ("buffered_bytes", "time_ms"))
        return (dropped + max(piled, 0) / span_ms / 125_000) / accepted, relayed / accepted

    def most_load(self) -> float:
        kept = self.folder / "load"
        if not kept.exists():
            low, high = 0.0, 2.0
            for _ in range(6):
                load = (low + high) / 2
                self.rehearse(load, DRAIN_MS)
                low, high = (low, load) if self.shares(DRAIN_MS)[0] > TRACE_OF_DROPS else (load, high)
            kept.write_text(str(max(low, high / 2)))
        return float(kept.read_text())

    def drain(self) -> tuple[str, str]:
        part_of_most = self.rng.choice([0.6, 0.7, 0.8, 0.9, 0.95, 1])
        spines = self.rng.sample(range(self.steered), self.rng.choice([1, 1, self.rng.randint(1, self.steered)]))
        (self.folder / "faults.toml").write_text("".join(
            f'[[fault]]\naction = "drain"\nat_ms = {DRAIN_MS + 150 * index // len(spines)}\n'
            f"spine = {self.always_on + spine}\n" for index, spine in enumerate(spines)))
        self.rehearse(self.most_load() * part_of_most, END_MS, "--faults", "faults.toml")
        drains = json.loads((self.folder / "result" / "summary.json").read_text())["drains"]
        end = "done" if all((drain["done_ms"] or DONE_BY_MS) < DONE_BY_MS for drain in drains) else "waits"
        dropped, relayed = self.shares(END_MS)
        dropped -= self.shares(DRAIN_MS)[0]
        text = (f"{end}, {len(spines)} drained at {part_of_most:.0%}, {relayed:.1%} relayed, {dropped:.3%} dropped: "
                f"{list(self.fabric.values())}")
        return "drops" if dropped > TRACE_OF_DROPS else end, text


def try_seed(options: argparse.Namespace, seed: int) -> tuple[str, str]:
    with tempfile.TemporaryDirectory() as scratch:
        return Case(options.program.resolve(), (options.keep or Path(scratch)) / str(seed), seed, options.tors).drain()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build" / "heliostat")
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--tors", type=int, help="in place of a drawn number")
    parser.add_argument("--keep", type=Path)
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    ends: Counter[str] = Counter()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = pool.map(functools.partial(try_seed, options), seeds)
        for seed, (end, text) in zip(seeds, results):
            print(f"{seed} {end}: {text}", flush=True)
            ends[end] += 1
    print(", ".join(f"{count} {end}" for end, count in sorted(ends.items())))
    return 1 if ends["drops"] else 0


if __name__ == "__main__":
    sys.exit(main())
