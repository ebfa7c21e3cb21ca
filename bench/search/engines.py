#!/usr/bin/env python3
"""Looks for traffic on which `rehearse --engine fast` disagrees with the full engine.

An even seed draws a small fabric and a mix of traffic, as search.py does, and may turn rows into flows. An odd seed
takes a generated shape on 32 to 320 ToRs, at half to twice its load. Either may change the policy, the switches or
the servers, and have absent racks, a drain or a reservation. It prints each seed that misses a margin, and the widest
gap of each measure. It exits 1 if any missed.

Many figures of so small a fabric move by more than their margin when the same traffic begins a little later. With
--shifts, both engines play a mix that missed at several starts, and it agrees if their means do.

    bench/search/engines.py --seeds 200
    bench/search/engines.py --first 12 --seeds 1 --keep found    # the inputs and both results, in found/12
"""

import argparse
import json
import random
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import mix

Summary = dict[str, Any]
SHIFT_US = 11_300
DEFAULT_SPINES = {"static": 16, "rotor": 32, "demand_aware": 16}
SHAPES = ["drift", "shift", "squeeze", "overload", "noisy", "ramps", "bursts", "uniform", "flows", "incast", "training",
          "alltoall", "collective", "warm", "flap", "fanin", "fanout"]
TWO_STAGES: dict[str, object] = {"demand_aware.ports": 48, "demand_aware.cabling": '"two_stage"',
                                 "demand_aware.duplex": "true"}
VARIANTS: list[dict[str, object]] = [
    {"planner.policy": '"greedy"'}, {"planner.policy": '"helios"'}, {"planner.policy": '"none"'},
    {"demand_aware.overlapping_moves": "false"}, {"demand_aware.lock_us": 2000}, {"control.prepare_moves": "false"},
    {"rehearsal.hop_us": 500}, {"consensus.replicas": 1}, {"servers_gbps": 1200},
    {"packet.gbps": 800, "packet.oversubscription": 2}, {"packet.gbps": 2400, "static.spines": 0, "rotor.spines": 0},
    {"demand_aware.ports": 24, "demand_aware.move_jitter_us": 3000}, {"demand_aware.duplex": "true"},
    {"data_plane.relay_over_circuits": "false"}, TWO_STAGES,
    TWO_STAGES | {"demand_aware.reconfiguration_us": 40_000, "demand_aware.move_jitter_us": 25_000,
                  "demand_aware.overlapping_moves": "false"},
    # A training pod, and aggregation blocks that are joined by many slow switches.
    {"static.spines": 0, "rotor.spines": 0, "packet.gbps": 200, "demand_aware.spines": 48,
     "demand_aware.duplex": "true"},
    {"servers_gbps": 25_600, "static.spines": 8, "rotor.spines": 0, "demand_aware.spines": 248,
     "demand_aware.duplex": "true", "demand_aware.reconfiguration_us": 100_000}]


class Measure(NamedTuple):
    name: str
    value: Callable[[Summary], Any]
    share: float  # Of the full engine's figure. The two agree if they are within either margin.
    gap: float


MEASURES = [
    Measure("p99 retarget, ms", lambda run: run["score"]["with_start"]["p99_ms"], 0.05, 0),
    Measure("direct share", lambda run: run["score"]["direct_share"], 0, 0.005),
    Measure("dropped share", lambda run: sum(run["bytes"]["dropped"].values()) / run["bytes"]["accepted"], 0.1, 1e-4),
    # Times are given to 0.01 ms.
    Measure("flows' p50, ms", lambda run: run["flows"]["p50_ms"], 0.05, 0.011),
    Measure("flows' p99, ms", lambda run: run["flows"]["p99_ms"], 0.05, 0.011),
]


class Gap(NamedTuple):
    margins: float  # Above 1 is a miss.
    seed: int
    measure: str
    full: Any
    fast: Any


def draw_request(rng: random.Random, settings: dict[str, Any], folder: Path) -> str:
    """Returns a file of faults, in which a part is drained for a while, or a job reserves circuits."""
    at_ms, for_ms = rng.randrange(200), rng.randrange(100, 400)
    if rng.random() < 0.4:
        ring = rng.sample(range(settings["tors"]), 8)
        rows = (f"{src},{dst},100\n" for src, dst in zip(ring, ring[1:] + ring))
        (folder / "pairs").write_text("src,dst,gbps\n" + "".join(rows))
        return f'[[fault]]\nat_ms = {at_ms}\naction = "reserve"\njob = "a"\nttl_ms = {for_ms}\npairs = "pairs"\n'
    spines = sum(settings.get(f"{kind}.spines", default) for kind, default in DEFAULT_SPINES.items())
    part = rng.choice([f"spine = {rng.randrange(spines)}", f"spine = {spines - 1}", "spine = 0\ntor = 1"])
    return "".join(f'[[fault]]\nat_ms = {at}\naction = "{action}"\n{part}\n'
                   for at, action in [(at_ms, "drain"), (at_ms + for_ms, "undrain")])


def write_case(binary: Path, seed: int, folder: Path) -> tuple[str, list[str]]:
    """Returns what the case is, and the options that it needs."""
    rng = random.Random(seed)
    options = ["--trace", "trace.csv", "--fabric", "fabric.toml"]
    settings: dict[str, Any]
    if seed % 2 == 0:
        drawn = mix.draw(seed, list(mix.KINDS))
        flow_share = rng.choice([0, 0, 0.2, 1])
        drawn.rows = [row._replace(duration_us=0) if rng.random() < flow_share else row for row in drawn.rows]
        (folder / "trace.csv").write_text(drawn.to_csv())
        settings, text = drawn.fabric.settings(), f"{drawn.describe()}; {flow_share:.0%} flows"
    else:
        shape = SHAPES[seed // 2 % len(SHAPES)]
        tors, load = rng.choice([32, 64, 160, 320]), rng.choice([0.5, 1, 1, 1.4, 2])
        notices = ["--notices", "notices.csv"] if shape == "training" and rng.random() < 0.5 else []
        seconds = {"flows": 0.1, "training": 2}.get(shape, 0.5)
        words = f"trace generate {shape} --tors {tors} --load {load} --seed {seed} --seconds {seconds} --out trace.csv"
        subprocess.run([binary, *words.split(), *notices], cwd=folder, check=True, capture_output=True)
        settings, text, options = {"tors": tors}, f"{shape} on {tors} ToRs at {load}", options + notices
    variant = rng.choice(VARIANTS) if rng.random() < 0.5 else {}
    if rng.random() < 0.2:
        (folder / "faults.toml").write_text(request := draw_request(rng, settings | variant, folder))
        text += "; a reservation" if "reserve" in request else "; a drain"
        options += ["--faults", "faults.toml"]
    if rng.random() < 0.1:
        installed = settings["tors"]
        variant = variant | {"tors": installed * 3 // 2, "absent_tors": [[installed, installed * 3 // 2 - 1]]}
    (folder / "fabric.toml").write_text("".join(f"{key} = {value}\n" for key, value in (settings | variant).items()))
    return f"{text} {variant or ''}", options


def delay_rows(path: Path, by_us: int) -> None:
    """Moves a trace's rows, or notices, to later times."""
    header, *rows = (line.split(",") for line in path.read_text().splitlines() if not line.startswith("#"))
    times = [name in ("start_us", "notice_us") for name in header]
    later = [[str(int(text) + by_us) if is_time else text for text, is_time in zip(row, times)] for row in rows]
    path.write_text("".join(",".join(row) + "\n" for row in [header, *later]))


def margins_between(measure: Measure, full: Any, fast: Any) -> float:
    if full is None or fast is None:
        return 0 if full == fast else float("inf")
    return 0 if full == fast else float(abs(fast - full) / max(measure.share * full, measure.gap, 1e-9))


def play_both(options: argparse.Namespace, folder: Path, inputs: list[str]) -> list[list[Any]]:
    """Returns the figures of each engine."""
    figures = []
    for out in ("full", "fast"):
        if options.itself and out == "fast":
            delay_inputs(folder)
        words = f"--engine {'full' if options.itself else out} --threads 1 --json --out {out}".split()
        if options.same_circuits and out == "fast":
            words += ["--schedule", "full/schedule.jsonl"]
        done = subprocess.run([options.binary, "rehearse", *inputs, *words], cwd=folder, capture_output=True,
                              text=True, check=True)
        figures.append([measure.value(json.loads(done.stdout)) for measure in MEASURES])
    return figures


def delay_inputs(folder: Path) -> None:
    for path in folder.glob("*.csv"):
        delay_rows(path, SHIFT_US)


def mean_of(values: Sequence[Any]) -> Any:
    """A figure is None if there is nothing to measure, or if too many needs were never met. Most starts decide."""
    known = [value for value in values if value is not None]
    return float(f"{statistics.fmean(known):.6g}") if 2 * len(known) >= len(values) else None


def gaps_between(seed: int, plays: list[list[list[Any]]]) -> list[Gap]:
    full, fast = ([mean_of(values) for values in zip(*of_engine)] for of_engine in zip(*plays))
    return [Gap(margins_between(measure, *both), seed, measure.name, *both)
            for measure, *both in zip(MEASURES, full, fast)]


def try_seed(options: argparse.Namespace, seed: int) -> list[Gap]:
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep / str(seed) if options.keep else Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        text, inputs = write_case(options.binary, seed, folder)
        try:
            plays = [play_both(options, folder, inputs)]
            plays_all = options.every_shift or max(gaps_between(seed, plays)).margins > 1
            for _ in range(1, options.shifts if plays_all else 1):
                delay_inputs(folder)
                plays.append(play_both(options, folder, inputs))
        except subprocess.CalledProcessError as error:
            print(f"seed {seed}: {text}\n  {error.cmd[-1]} failed: {error.stderr.strip()}", flush=True)
            return [Gap(float("inf"), seed, "failures", None, None)]
    gaps = gaps_between(seed, plays)
    if missed := [f"  {gap.measure}: full {gap.full}, fast {gap.fast}" for gap in gaps if gap.margins > 1]:
        print("\n".join([f"seed {seed}: {text}", *missed]), flush=True)
    return gaps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=lambda name: Path(name).resolve(), default="build/heliostat")
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--shifts", type=int, default=1, help="starts, 11.3 ms apart, for a mix that misses")
    parser.add_argument("--every-shift", action="store_true", help="play those starts even if the first agrees")
    parser.add_argument("--same-circuits", action="store_true", help="the fast engine follows the schedule of the full "
                        "one, so that the planner's luck is no part of a gap")
    parser.add_argument("--keep", type=Path, help="a folder for each seed's inputs and results")
    parser.add_argument("--itself", action="store_true", help="in place of the fast engine, the full one with the "
                        "trace 11.3 ms later, which shows how much of a gap is chance")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        seeds = range(options.first, options.first + options.seeds)
        gaps = [gap for found in pool.map(lambda seed: try_seed(options, seed), seeds) for gap in found]
    for name in dict.fromkeys(gap.measure for gap in gaps):
        own = sorted(gap for gap in gaps if gap.measure == name and (gap.margins > 0 or gap.full is not None))
        if own:
            print(f"{name}: {sum(gap.margins > 1 for gap in own)} of {len(own)} missed. The widest gap is seed "
                  f"{own[-1].seed}'s: full {own[-1].full}, fast {own[-1].fast}")
    missed = {gap.seed for gap in gaps if gap.margins > 1}
    print(f"{options.seeds - len(missed)} of {options.seeds} seeds agreed in every measure.")
    sys.exit(bool(missed))


if __name__ == "__main__":
    main()
