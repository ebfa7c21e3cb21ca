#!/usr/bin/env python3
"""Counts how often `heliostat crosscheck` agrees, on the small fabrics near their limits that model_error.py draws.

    bench/agreement.py --first 2000 --seeds 200
"""

import argparse
import json
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from model_error import parse_options, write_case

TOTALS = {"delivered_bytes", "dropped_bytes", "median_completion_us"}


def measures(binary: Path, seed: int) -> dict[str, Any]:
    """Of the case's fabric that has most demand-aware spines."""
    with tempfile.TemporaryDirectory() as name:
        fabric = write_case(seed, Path(name))[3]
        for words in (["rehearse", "--fabric", fabric, "--threads", "1", "--out"], ["crosscheck", "--results"]):
            done = subprocess.run([binary, *words, "r", "--trace", "t.csv", "--json"], cwd=name, capture_output=True,
                                  check=True)
    return dict(json.loads(done.stdout)["measures"])


def main(options: argparse.Namespace) -> None:
    seeds = range(options.first, options.first + options.seeds)
    with ThreadPoolExecutor(options.jobs) as pool:
        cases = list(pool.map(lambda seed: measures(options.binary.resolve(), seed), seeds))
    if options.json:
        options.json.write_text(json.dumps(dict(zip(seeds, cases))))
    misses = [{name for name, row in case.items() if row["agrees"] is False} for case in cases]
    print(f"{sum(not each for each in misses)} of {len(cases)} agree.",
          f"{sum(not each & TOTALS for each in misses)} do in delivered bytes, drops and completion time. Misses:")
    for name, count in Counter(name for each in misses for name in sorted(each)).most_common():
        print(f"  {name}: {count}")


if __name__ == "__main__":
    main(parse_options(__doc__))
