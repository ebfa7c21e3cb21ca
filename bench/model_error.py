#!/usr/bin/env python3
"""Measures how far the rate model's gap between two candidates of `heliostat compare` can be trusted.

Each seed draws a small fabric and a trace near its limit, and compares several splits of its spines and policies.
For every two candidates and every measure, it notes the gap that the rate model shows, and whether packets on the
same circuits put the two in the other order. It prints the widest gaps that packets reversed, and how often
the verdict without packets, as `heliostat report` gives it, left out every candidate that packets find best.

    bench/model_error.py --seeds 400
"""

import argparse
import itertools
import json
import math
import random
import re
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Figures = dict[str, Any]
MOST_BYTES = 6e9


def completion_ms(run: Figures) -> float | None:
    p50, p99 = run["flows"]["p50_ms"], run["flows"]["p99_ms"]
    return None if p50 is None or p99 is None else math.sqrt((p50 + 0.5) * (p99 + 0.5))


# How each is found, and the gap and the share of the lower figure that two must differ by to be told apart at all.
MEASURES: dict[str, tuple[Callable[[Figures], Any], float, float]] = {
    "dropped share": (lambda run: sum(run["bytes"]["dropped"].values()) / run["setup"]["trace_bytes"], 1e-5, 0.02),
    "completion, ms": (completion_ms, 0, 0.02),
    "slowest flow, ms": (lambda run: run["flows"]["max_ms"], 0.5, 0.05),
    "queueing, us": (lambda run: run["mean_queueing_us"], 20, 0.1),
    "fullest buffer's share": (lambda run: run["peak_buffer_bytes"] / run["setup"]["buffer_bytes"], 0.1, 0),
}


def draw_pairs(draw: random.Random, tors: int) -> list[tuple[int, int]]:
    members = draw.sample(range(tors), draw.randint(3, min(tors, 12)))
    return draw.choice([
        [(src, members[0]) for src in members[1:]],
        [(members[0], dst) for dst in members[1:]],
        [(src, dst) for src, dst in itertools.permutations(members[:5], 2)],
        list(itertools.pairwise(members)),
        [(src, (src + shift) % tors) for shift in draw.sample(range(1, tors), 2) for src in range(tors)],
    ])


def write_case(seed: int, folder: Path) -> list[str]:
    """Returns the options of the comparison."""
    draw = random.Random(seed)
    tors = draw.choice([4, 6, 8, 12, 16, 24, 32, 64, 150])
    link_gbps = draw.choice([10, 25, 100])
    statics, others = draw.choice([0, 2, 2, 4]), draw.choice([4, 6, 8])
    servers = draw.choice([1, 1, 1, 0.5]) * link_gbps * (statics + others)
    common = (f"tors = {tors}\nlink_gbps = {link_gbps}\nservers_gbps = {round(servers)}\n"
              f"buffer_mib = {draw.choice([2, 8, 32, 128])}\n[static]\nspines = {statics}\n")
    slot_ns = draw.choice([5000, 50_000])
    dark_us = draw.choice([500, 2000, 10_000])
    fabrics = []
    for circuits in sorted(draw.sample(range(others), 3)):
        fabrics.append(f"{circuits}.toml")
        (folder / fabrics[-1]).write_text(
            f"{common}[rotor]\nspines = {others - circuits}\nslot_ns = {slot_ns}\ndark_ns = {slot_ns // 10}\n"
            f"[demand_aware]\nspines = {circuits}\nreconfiguration_us = {dark_us}\n")

    pairs = draw_pairs(draw, tors)
    widest = max(sum(pair[end] == tor for pair in pairs) for tor in range(tors) for end in (0, 1))
    bytes_a_us = draw.uniform(0.4, 1.3) * link_gbps * (statics + others) / widest * 125
    length_us = min(draw.uniform(10_000, 80_000), MOST_BYTES / len(pairs) / bytes_a_us)
    flow_share = draw.choice([0, 0.5, 1])
    rows = ["start_us,src,dst,bytes,duration_us"]
    for src, dst in pairs:
        size = round(bytes_a_us * length_us * draw.uniform(0.6, 1.4))
        duration = 0 if draw.random() < flow_share else round(length_us)
        rows.append(f"{round(draw.uniform(0, length_us / 4))},{src},{dst},{size},{duration}")
    (folder / "t.csv").write_text("\n".join(rows) + "\n")
    return ["--fabric", *fabrics, *(["--policy", "adaptive", "greedy"] if seed % 4 == 0 else [])]


def run_case(binary: Path, seed: int) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as name:
        def heliostat(*words: str) -> str:
            return subprocess.run([binary, *words], cwd=name, capture_output=True, text=True, check=True).stdout

        options = write_case(seed, Path(name))
        found = json.loads(heliostat("compare", "--trace", "t.csv", "--out", "c", "--threads", "1", "--json", *options))
        folders = [f"c/{each['folder']}" for each in found["candidates"]]
        heliostat("report", *folders, "--out", "r.html")
        verdict = re.search(r'"([^"]*?) (is best|tie on)', (Path(name) / "r.html").read_text())
    assert verdict, f"seed {seed} has no verdict"
    best = set(found["tied"] or [found["best"]])
    return {"seed": seed,
            "by_model": [f"c/{each['folder']}" in re.split(", | and ", verdict[1]) for each in found["candidates"]],
            "by_packets": [each["name"] in best for each in found["candidates"]],
            "runs": [(each["summary"], each["summary"] | each["by_packets"]) for each in found["candidates"]]}


def reversed_gaps(cases: list[dict[str, Any]], name: str) -> tuple[int, list[tuple[float, float, int]]]:
    """Returns how many pairs the model tells apart, and the two figures and the seed of each that packets reverse."""
    value, least_gap, least_share = MEASURES[name]

    def behind(own: float | None, best: float | None) -> bool:
        return own is not None and best is not None and own > best + max(least_gap, best * least_share)

    told, wrong = 0, []
    for case in cases:
        for (model, packets), (other_model, other_packets) in itertools.permutations(case["runs"], 2):
            if behind(value(model), value(other_model)):
                told += 1
                if behind(value(other_packets), value(packets)):
                    wrong.append((value(other_model) or 0, value(model) or 0, case["seed"]))
    return told, wrong


def describe(cases: list[dict[str, Any]]) -> None:
    for name in MEASURES:
        told, wrong = reversed_gaps(cases, name)
        widest = sorted(wrong, key=lambda each: each[0] - each[1])[:3]
        print(f"  {name}: packets reversed {len(wrong)} of {told} gaps.",
              *(f"{low:.4g} against {high:.4g} (seed {seed});" for low, high, seed in widest))
    missed = [case["seed"] for case in cases if not any(map(min, case["by_model"], case["by_packets"]))]
    single = sum(sum(case["by_model"]) == 1 for case in cases)
    print(f"  Without packets, {single} of {len(cases)} verdicts named one candidate.",
          f"{len(missed)} were wrong:", *missed)


def parse_options(description: str | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path("build/heliostat"))
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--json", type=Path, help="keeps every case's figures in this file")
    return parser.parse_args()


def main() -> None:
    options = parse_options(__doc__)
    seeds = range(options.first, options.first + options.seeds)
    with ThreadPoolExecutor(options.jobs) as pool:
        cases = list(pool.map(lambda seed: run_case(options.binary.resolve(), seed), seeds))
    if options.json:
        options.json.write_text(json.dumps(cases))

    for small in (False, True):
        print("With a small buffer:" if small else "With room in the buffer:")
        describe([case for case in cases if any(run["setup"]["small_buffer"] for run, _ in case["runs"]) == small])


if __name__ == "__main__":
    main()
