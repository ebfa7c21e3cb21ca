#!/usr/bin/env python3
"""Compares how two programs end an operator's unforced changes: done, waiting, or with traffic dropping.

Each seed draws a fabric, traffic, a fault and a drain or a schedule. Its load is lowered until the other program
drops nothing before the change. The exit status is 1 if this program leaves any case dropping.

    bench/search/changes.py --other old/build/heliostat --seeds 200
    bench/search/changes.py --other old/build/heliostat --first 17 --seeds 1 --keep folder    # in folder/17

A later run with the same --keep reuses what the other program did.
"""

import argparse
import csv
import functools
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from change_case import CYCLE_MS, ChangeCase, Wiring

TRACE_OF_DROPS = 1e-5  # Of the traffic.
LOADS_TRIED = 5
LOAD_STEP = 0.75


class Results:
    def __init__(self, out: Path):
        with open(out / "timeseries.csv") as file:
            self.rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]
        self.drains = json.loads((out / "summary.json").read_text())["drains"]
        self.stages = [json.loads(line) for line in (out / "schedule.jsonl").read_text().splitlines()[1:]]

    def lost_share(self, until_ms: int) -> float:
        """Of the traffic of one cycle before then: what is dropped, or piles up in buffers."""
        rows = [row for row in self.rows if 20 <= until_ms - row["time_ms"] < CYCLE_MS + 40]
        accepted, dropped = (sum(value for row in rows for name, value in row.items() if name.startswith(prefix))
                             for prefix in ("accepted", "dropped"))
        piled_gbps = (rows[-1]["buffered_bytes"] - rows[0]["buffered_bytes"] - 2**20) / CYCLE_MS / 125_000
        return (dropped + max(piled_gbps, 0) * len(rows)) / accepted

    def wiring(self, at_ms: int) -> Wiring:
        wiring: Wiring = {}
        for stage in (each for each in self.stages if each["at_us"] < at_ms * 1000):
            spine, made = stage["spine"], stage.get("connect", [])
            freed, taken = {src for src, _ in stage.get("disconnect", [])}, {dst for _, dst in made}
            wiring = {(on, src): dst for (on, src), dst in wiring.items()
                      if on != spine or (src not in freed and dst not in taken)}
            wiring |= {(spine, src): dst for src, dst in made}
        return wiring


def rehearse(program: Path, folder: Path, *options: str) -> Results:
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch) / "result"
        subprocess.run([program.resolve(), "rehearse", "--trace", "trace.csv", "--fabric", "fabric.toml",
                        "--faults", "faults.toml", "--threads", "1", "--out", out, *options],
                       cwd=folder, check=True, capture_output=True)
        return Results(out)


def lower_load(case: ChangeCase, program: Path, folder: Path) -> Results | None:
    """Writes the case's files without the change. Returns a rehearsal of the time before it, in which nothing drops."""
    for load in (case.first_load * LOAD_STEP**step for step in range(LOADS_TRIED)):
        case.write_start(folder, load, case.change_ms)
        before = rehearse(program, folder)
        if before.lost_share(case.change_ms) <= TRACE_OF_DROPS:
            case.write_start(folder, load, case.end_ms)
            return before
    return None


def prepare(case: ChangeCase, program: Path, folder: Path) -> list[list[int]] | None:
    """Writes the case's files. Returns the circuits that its schedule removes, or None if it is of no use."""
    before = lower_load(case, program, folder)
    if before is None:
        return None
    if not case.change.endswith("connect"):
        case.write_drains(folder)
        return []
    going = case.write_schedule(folder, before.wiring(CYCLE_MS // 3))
    return [[*port, dst] for port, dst in going.items()] or None


def end_of(case: ChangeCase, program: Path, folder: Path, going: list[list[int]]) -> tuple[str, float]:
    run = rehearse(program, folder, *(["--schedule", "schedule.jsonl"] if going else []))
    if run.lost_share(case.change_ms) > TRACE_OF_DROPS or any(each["outcome"] == "invalid" for each in run.drains):
        return "unfit", 0
    wiring = run.wiring(case.end_ms) if going else {}
    done = (all((drain["done_ms"] or case.end_ms) < case.end_ms for drain in run.drains)
            and all(wiring.get((spine, src)) != dst for spine, src, dst in going))
    lost = run.lost_share(case.end_ms)
    return "drops" if lost > TRACE_OF_DROPS else "done" if done else "waits", lost


def try_seed(options: argparse.Namespace, seed: int) -> tuple[list[str], str, str, float]:
    case = ChangeCase(seed, options.tors)
    with tempfile.TemporaryDirectory() as scratch:
        folder = (options.keep or Path(scratch)) / str(seed)
        folder.mkdir(parents=True, exist_ok=True)
        kept = folder / "other.json"
        if not kept.exists():
            try:
                going = prepare(case, options.other, folder)
                other = "unfit" if going is None else end_of(case, options.other, folder, going)[0]
            except subprocess.CalledProcessError:  # The fabric is refused, or its fault leaves some pair no path.
                going, other = None, "unfit"
            kept.write_text(json.dumps([going or [], other]))
        removed, other = json.loads(kept.read_text())
        this, lost = (other, 0.0) if other == "unfit" else end_of(case, options.program, folder, removed)
        return case.kinds(), other, this, lost


def summary(ends: Counter[tuple[str, str]]) -> str:
    harmless = sum(count for (other, _), count in ends.items() if other == "done")
    dropping = [sum(count for pair, count in ends.items() if pair[which] == "drops") for which in (1, 0)]
    return (f"{ends.total()} cases, {dropping[0]} left dropping ({dropping[1]} by the other), "
            f"{ends['done', 'done']} done of the {harmless} that the other ends with no loss")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build" / "heliostat")
    parser.add_argument("--other", type=Path, required=True)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--only", type=int, nargs="+", help="these seeds")
    parser.add_argument("--tors", type=int, help="in place of a drawn number")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--keep", type=Path)
    options = parser.parse_args()
    seeds = options.only or range(options.first, options.first + options.seeds)
    ends: defaultdict[str, Counter[tuple[str, str]]] = defaultdict(Counter)
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, (kinds, other, this, lost) in zip(seeds, pool.map(functools.partial(try_seed, options), seeds)):
            print(f"{seed} {other} -> {this}, {lost:.3%} lost: {', '.join(kinds)}", flush=True)
            for kind in [*kinds, "all"] if this != "unfit" else []:
                ends[kind][other, this] += 1
    for kind in sorted(ends, key=lambda name: (name == "all", name)):
        print(f"{kind}: {summary(ends[kind])}")
    return 1 if any(this == "drops" for _, this in ends["all"]) else 0


if __name__ == "__main__":
    sys.exit(main())
