#!/usr/bin/env python3
"""Compares the drops of `adaptive` with another build's, on collectives whose partners change in short steps.

As in search.py, the other build's stages are recorded and replayed by this one, since builds model the links
differently. The fabric is the default one, whose dark time is 10 ms.

    bench/search/steps.py old/heliostat
"""

import argparse
import functools
import itertools
import os
import statistics
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import search

LENGTH_US = 600_000
LINK_BYTES_PER_US = 12_500


class Case(NamedTuple):
    order: str  # Levels go `round`, or down and `back`, or down and back with steps that `halve` at each level.
    tors: int
    levels: int
    links: int
    longest_step_ms: int

    def rows(self) -> Iterator[str]:
        down = list(range(self.levels))
        orders = {"round": down, "back": down + down[-2:0:-1], "halve": down + down[::-1]}
        start = 0
        for level in itertools.cycle(orders[self.order]):
            if start >= LENGTH_US:
                return
            step = self.longest_step_ms * 1000 >> (level if self.order == "halve" else 0)
            for tor in range(self.tors):
                yield f"{start},{tor},{tor ^ 1 << level},{self.links * LINK_BYTES_PER_US * step},{step}\n"
            start += step


CASES = [Case(order, tors, levels, links, step_ms * (4 if order == "halve" else 1))
         for order in ("round", "back", "halve") for tors, levels in ((32, 3), (128, 7), (256, 5))
         for links in (18, 28) for step_ms in (6, 10, 14, 18, 22)]


def drops(options: argparse.Namespace, case: Case) -> list[float]:
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        (folder / "fabric.toml").write_text(f"tors = {case.tors}\n")
        (folder / "trace.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(case.rows()))
        return [search.rehearse(options.binary.resolve(), folder, name).dropped_percent
                for name in ("adaptive", str(options.rival.resolve()))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rival", type=Path, help="the other build")
    parser.add_argument("--jobs", type=search.positive, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[2] / "build/heliostat")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        results = list(pool.map(functools.partial(drops, options), CASES))
    for case, (ours, theirs) in zip(CASES, results):
        print(f"{case}: {ours:.2f}% dropped, against {theirs:.2f}%")
    behind = sum(ours - theirs > search.MOST_POINTS_BEHIND for ours, theirs in results)
    ahead = sum(theirs - ours > search.MOST_POINTS_BEHIND for ours, theirs in results)
    means = " against ".join(f"{statistics.mean(column):.2f}%" for column in zip(*results))
    print(f"Of {len(CASES)} cases, adaptive is behind in {behind} and ahead in {ahead}. Mean drops are {means}.")


if __name__ == "__main__":
    main()
