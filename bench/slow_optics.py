#!/usr/bin/env python3
"""Prints, as a Markdown table, what the default policy carries on slow optics, against a fixed random wiring.

The fixed wiring lights every demand-aware port before the traffic comes, and ToRs relay over it. Each cell is the
multiple of the trace that `heliostat capacity` finds, in percent of that wiring's.

A case is SHAPE[,KEY=VALUE...]. `stretch` makes everything in the trace last so many times as long, at the same rates.
`seconds` is its length before that. `ramp-ms` and `reverse-share` are those of benefit.py. A key that starts with --
goes to the generator, and any other is a fabric setting.

    bench/slow_optics.py drift shift drift,stretch=20
    bench/slow_optics.py --moves-ms 200 drift,reverse-share=0.5,demand_aware.duplex=true
"""

import argparse
import csv
import json
import shutil
import tempfile
from pathlib import Path

from benefit import add_ramp, add_reverse, heliostat


def stretched(trace: Path, times: int, out: Path) -> Path:
    rows = list(csv.DictReader(trace.read_text().splitlines()))
    with out.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(row | {key: int(row[key]) * times for key in ("start_us", "bytes", "duration_us")}
                         for row in rows)
    return out


def make_trace(options: argparse.Namespace, case: str, folder: Path) -> tuple[Path, str]:
    """Returns the case's trace, and its fabric settings."""
    shape, *pairs = case.split(",")
    settings = {"tors": str(options.tors)} | dict(pair.split("=", 1) for pair in pairs if not pair.startswith("--"))
    trace = folder / "trace.csv"
    heliostat(options, "trace", "generate", shape, "--tors", settings["tors"], "--seed", options.seed, "--out", trace,
              "--seconds", settings.pop("seconds", 2), *(pair for pair in pairs if pair.startswith("--")))
    trace = stretched(trace, int(settings.pop("stretch", 1)), folder / "stretched.csv")
    if "reverse-share" in settings:
        trace = add_reverse(trace, float(settings.pop("reverse-share")), folder / "two-way.csv")
    if "ramp-ms" in settings:
        trace = add_ramp(trace, float(settings.pop("ramp-ms")), folder / "ramped.csv")
    return trace, "".join(f"{key} = {value}\n" for key, value in settings.items())


def record_random_wiring(options: argparse.Namespace, settings: str, folder: Path) -> Path:
    """Writes a recording whose circuits are those that a silent fabric lights at random, which suit its cabling."""
    recording = folder / "fixed"
    recording.mkdir()
    (recording / "settings.toml").write_text(settings + "planner.fill_from_percent = 0\n")
    (recording / "trace.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,1000,1000\n")
    (recording / "state.toml").write_text("version = 1\nplanning_paused = true\n")
    heliostat(options, "rehearse", "--trace", recording / "trace.csv", "--fabric", recording / "settings.toml",
              "--engine", "fast", "--out", folder / "silent")
    shutil.copy(folder / "silent/schedule.jsonl", recording / "wiring.jsonl")
    return recording


def carried(options: argparse.Namespace, trace: Path, *arguments: object) -> float:
    found = heliostat(options, "capacity", "--trace", trace, "--json", "--unbroken", "--engine", options.engine,
                      *(["--threads", options.threads] if options.threads else []), *arguments)
    return float(json.loads(found)["candidates"][0]["scale"])


def measure(options: argparse.Namespace, case: str, folder: Path) -> list[str]:
    trace, settings = make_trace(options, case, folder)
    fixed = carried(options, trace, "--from", record_random_wiring(options, settings, folder), "--policy", "none")
    cells = [f"`{case}`", f"{fixed:g}"]
    for move_ms in options.moves_ms:
        fabric = folder / "slow.toml"
        fabric.write_text(f"{settings}demand_aware.reconfiguration_us = {move_ms * 1000}\n")
        cells.append(f"{100 * carried(options, trace, '--fabric', fabric) / fixed:.0f}")
    return cells


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--moves-ms", type=int, action="append", help="by default 50, 200, 1000 and 5000")
    parser.add_argument("--tors", type=int, default=128)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int)
    parser.add_argument("--engine", choices=["full", "fast"], default="fast")
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build/heliostat")
    options = parser.parse_args()
    options.moves_ms = options.moves_ms or [50, 200, 1000, 5000]
    header = ["Traffic", "Fixed wiring", *(f"{move_ms} ms" for move_ms in options.moves_ms)]
    print("| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    for case in options.cases:
        with tempfile.TemporaryDirectory() as folder:
            print("| " + " | ".join(measure(options, case, Path(folder))) + " |", flush=True)


if __name__ == "__main__":
    main()
