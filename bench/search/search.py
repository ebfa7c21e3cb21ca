#!/usr/bin/env python3
"""Looks for traffic on which `adaptive` is behind `greedy`, `none`, an earlier build or the best fixed wiring.

Each seed draws a small fabric and a mix of traffic, and rehearses each rival. Behind means half a point more of
the bytes dropped, or flows that finish 3% later at p50 or p99. The fixed wiring is chosen with hindsight, so it is a
rival only where the traffic never changes. Builds model the links differently, so another build's stages are recorded,
and replayed by this one. The exit status is 1 if any seed is behind.

    bench/search/search.py --seeds 500
    bench/search/search.py --rivals none old/heliostat            # `adaptive` of another build
    bench/search/search.py --first 17 --seeds 1 --keep folder    # that seed's inputs and results, in folder/17
"""

import argparse
import functools
import json
import math
import os
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import fixed_wiring
import mix

RIVALS = ["greedy", "none", "fixed"]
MOST_POINTS_BEHIND = 0.5
MOST_TIMES_LATER = 1.03


@dataclass
class Outcome:
    dropped_percent: float
    completion_ms: dict[str, float]  # By percentile. Empty if the trace has no flows.
    circuits: int

    def __str__(self) -> str:
        times = "".join(f", {name} {ms:.1f} ms" for name, ms in self.completion_ms.items())
        return f"{self.dropped_percent:5.2f}% dropped{times}, {self.circuits} circuits lit"

    def shortfalls(self, rival: "Outcome") -> list[str]:
        points = self.dropped_percent - rival.dropped_percent
        found = [f"{points:.2f} points of drops"] if points > MOST_POINTS_BEHIND else []
        for name, theirs in rival.completion_ms.items():
            if self.completion_ms[name] > theirs * MOST_TIMES_LATER:
                found.append(f"{100 * (self.completion_ms[name] / theirs - 1):.1f}% at {name}")
        return found


@dataclass
class Finding:
    text: str
    ahead: list[str]  # The rivals that beat the policy.
    failed: bool = False


class RehearsalFailed(Exception):
    pass


def rehearse(binary: Path, folder: Path, name: str) -> Outcome:
    def run(program: Path, out: str, *wiring: str) -> str:
        inputs = ["--trace", "trace.csv", "--fabric", "fabric.toml", "--threads", "1", "--json", "--out", out]
        done = subprocess.run([str(program), "rehearse", *inputs, *wiring], cwd=folder, capture_output=True, text=True)
        if done.returncode != 0:
            raise RehearsalFailed(f"{name} ended with status {done.returncode}: {done.stderr.strip()}")
        return done.stdout

    out = name.replace("/", "_")
    wiring = ["--schedule", "fixed.jsonl"] if name == "fixed" else ["--policy", name]
    if "/" in name:
        run(Path(name).resolve(), f"{out}-own")
        wiring = ["--schedule", f"{out}-own/schedule.jsonl"]
    summary = json.loads(run(binary, out, *wiring))
    flows = summary["flows"]
    times = {name: flows[f"{name}_ms"] for name in ("p50", "p99") if flows["count"]}
    return Outcome(100 * sum(summary["bytes"]["dropped"].values()) / summary["setup"]["trace_bytes"],
                   {name: math.inf if ms is None else ms for name, ms in times.items()}, summary["score"]["circuits"])


def write_inputs(options: argparse.Namespace, drawn: mix.Mix, rivals: list[str], folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    settings = drawn.fabric.settings() | dict(options.set)
    (folder / "fabric.toml").write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
    (folder / "trace.csv").write_text(drawn.to_csv())
    if "fixed" in rivals:
        (folder / "fixed.jsonl").write_text(fixed_wiring.schedule(drawn.fabric, drawn.rows))


def try_seed(options: argparse.Namespace, seed: int) -> Finding:
    drawn = mix.draw(seed, options.kinds)
    lines = [f"seed {seed}: {drawn.describe()}"]
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep / str(seed) if options.keep else Path(scratch)
        rivals = [name for name in options.rivals if name != "fixed" or drawn.never_changes()]
        write_inputs(options, drawn, rivals, folder)
        try:
            outcomes = {name: rehearse(options.binary.resolve(), folder, name)
                        for name in (options.policy, *rivals)}
        except RehearsalFailed as error:
            return Finding(f"{lines[0]}\n  {error}", [], failed=True)
    shortfalls = {name: outcomes[options.policy].shortfalls(outcome) for name, outcome in outcomes.items()}
    for name, outcome in outcomes.items():
        lead = f"; AHEAD by {', '.join(shortfalls[name])}" if shortfalls[name] else ""
        lines.append(f"  {name:9} {outcome}{lead}")
    return Finding("\n".join(lines), [name for name, found in shortfalls.items() if found])


def setting(text: str) -> tuple[str, str]:
    key, value = text.split("=", 1)
    return key, value


def positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=positive, default=100, help="how many")
    parser.add_argument("--first", type=int, default=1)
    parser.add_argument("--jobs", type=positive, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[2] / "build/heliostat")
    parser.add_argument("--policy", default="adaptive", help="the one on trial")
    parser.add_argument("--rivals", nargs="+", default=RIVALS, metavar="NAME",
                        help="policies, `fixed`, or paths of other builds")
    parser.add_argument("--kinds", nargs="+", choices=mix.KINDS, default=list(mix.KINDS), help="draw only from these")
    parser.add_argument("--set", type=setting, action="append", default=[], metavar="KEY=VALUE",
                        help="a fabric setting, in TOML, such as control.batch_us=250")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="leave each seed's inputs and results there")
    parser.add_argument("--verbose", action="store_true", help="print every seed")
    options = parser.parse_args()
    if not os.access(options.binary, os.X_OK):
        parser.error(f"{options.binary} is not a program; run scripts/build, or give --binary")
    return options


def main() -> int:
    options = parse_options()
    seeds = range(options.first, options.first + options.seeds)
    bad: list[int] = []
    wins = Counter[str]()
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, finding in zip(seeds, pool.map(functools.partial(try_seed, options), seeds)):
            wins.update(finding.ahead)
            if finding.ahead or finding.failed:
                bad.append(seed)
            if finding.ahead or finding.failed or options.verbose or len(seeds) == 1:
                print(finding.text, flush=True)
    behind = ", ".join(f"{name} in {wins[name]}" for name in options.rivals)
    print(f"Of {len(seeds)} seeds, {options.policy} is behind {behind}.")
    if bad:
        print(f"{len(bad)} failed:", *bad)
    return 1 if bad else 0


if __name__ == "__main__":
    sys.exit(main())
