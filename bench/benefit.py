#!/usr/bin/env python3
"""Prints, as a Markdown table, what 16 demand-aware spines and 32 rotors buy against 48 rotors.

A case is TRAFFIC[,KEY=VALUE...]. TRAFFIC is a shape of `heliostat trace generate`, or the path of a trace.
A key that starts with -- goes to the generator, and `max-completion-ms` to `heliostat capacity`. `notices` is the path
of a trace's notices, or `on` for those that the generator writes. With `ramp-ms`, the streams of time 0 first
rise to their rates over that time, so the first dark time is not the limit. With `reverse-share`, that share
of each pair's bytes goes the other way. Any other key is a fabric setting.
With no cases it runs the built-in ones; `all` stands for those among others.

    bench/benefit.py --tors 512
    bench/benefit.py all flap,--period-ms=8 drift,--weights=pairs.csv ours.csv,tors=108,link_gbps=10
"""

import argparse
import csv
import json
import re
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

BUILT_IN = ["drift", "shift", "squeeze", "overload", "uniform", "alltoall", "alltoall,--width=32,--pair-gbps=100",
            "warm", "flap", "fanin", "fanout", "collective", "collective,--width=32", "flows", "incast",
            "training", "training,notices=on"]
SPLITS = {"with": (32, 16), "without": (48, 0)}
HEADER = ["Traffic", "ToRs", "Load carried, with", "Without", "Gain", "Dropped, with", "Without",
          "Completion p50 / p99 / slowest, ms, with", "Without"]


def heliostat(options: argparse.Namespace, *arguments: object) -> str:
    command = [str(options.binary.resolve()), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{shlex.join(command)} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def dropped(summary: dict[str, Any]) -> str:
    share = sum(summary["bytes"]["dropped"].values()) / summary["setup"]["trace_bytes"]
    return f"{100 * share:.2g}%" if 0 < share < 0.01 else f"{100 * share:.1f}%" if share else "none"


def completion(summary: dict[str, Any]) -> str:
    flows = summary["flows"]
    return " / ".join(str(flows[f"{name}_ms"]) for name in ("p50", "p99", "max")) if flows["count"] else "no flows"


def add_ramp(trace: Path, ramp_ms: float, out: Path) -> Path:
    steps = 10
    step_us = round(ramp_ms * 1000 / steps)
    rows = list(csv.DictReader(trace.read_text().splitlines()))
    first = [row for row in rows if int(row["start_us"]) == 0 < int(row["duration_us"])]
    with out.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        for step in range(steps):
            for row in first:
                size = int(row["bytes"]) * step_us * (step + 1) // (int(row["duration_us"]) * steps)
                writer.writerow({**row, "start_us": step * step_us, "duration_us": step_us, "bytes": max(size, 1)})
        writer.writerows({**row, "start_us": int(row["start_us"]) + steps * step_us} for row in rows)
    return out


def add_reverse(trace: Path, share: float, out: Path) -> Path:
    rows = list(csv.DictReader(trace.read_text().splitlines()))
    with out.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        for row in rows:
            back = 0 if row["dst"] == "*" else int(int(row["bytes"]) * share)
            writer.writerow({**row, "bytes": int(row["bytes"]) - back})
            if back:
                writer.writerow({**row, "src": row["dst"], "dst": row["src"], "bytes": back})
    return out


def measure(options: argparse.Namespace, case: str, folder: Path) -> list[str]:
    traffic, *pairs = case.split(",")
    settings = dict(pair.split("=", 1) for pair in pairs if not pair.startswith("--"))
    limit = ["--max-completion-ms", settings.pop("max-completion-ms")] if "max-completion-ms" in settings else []
    notices = ["--notices", settings.pop("notices")] if "notices" in settings else []
    trace = Path(traffic)
    if trace.is_file():
        settings.setdefault("tors", json.loads(heliostat(options, "trace", "stats", trace, "--json"))["tors"])
    else:
        trace = folder / "trace.csv"
        if notices:
            notices[1] = str(folder / "notices.csv")
        heliostat(options, "trace", "generate", traffic, "--tors", settings.setdefault("tors", options.tors),
                  "--seconds", options.seconds, "--seed", options.seed, "--out", trace, *notices,
                  *(pair for pair in pairs if pair.startswith("--")))
    if "reverse-share" in settings:
        trace = add_reverse(trace, float(settings.pop("reverse-share")), folder / "two-way.csv")
    if "ramp-ms" in settings:
        trace = add_ramp(trace, float(settings.pop("ramp-ms")), folder / "ramped.csv")
    for name, (rotors, demand_aware) in SPLITS.items():
        spines = {"rotor.spines": rotors, "demand_aware.spines": demand_aware}
        lines = (f"{key} = {value}\n" for key, value in (settings | spines).items())
        (folder / f"{name}.toml").write_text("".join(lines))

    both = ["--trace", trace, *notices, "--json", "--fabric", *(folder / f"{name}.toml" for name in SPLITS),
            *(["--threads", options.threads] if options.threads else []),
            *(["--engine", options.engine] if options.engine else [])]
    carried = json.loads(heliostat(options, "capacity", *both, *limit))
    runs = [each["summary"] for each in json.loads(heliostat(options, "compare", *both, "--out", folder))["candidates"]]
    ours, rotors_only = (each["scale"] for each in carried["candidates"])
    by_flows = any(each["limited_by"] == "completion" for each in carried["candidates"])
    name = re.sub(r"[^ =]*/", "", case.replace(",", " "))  # Files are named without their folders.
    return [f"`{name}`" + (f", within {carried['max_completion_ms']:g} ms" if by_flows else ""), str(settings["tors"]),
            f"{ours:g}", f"{rotors_only:g}", f"{ours / rotors_only - 1:+.0%}" if rotors_only else "",
            *map(dropped, runs), *map(completion, runs)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", default=["all"], metavar="CASE")
    parser.add_argument("--tors", type=int, default=4096, help="of generated traffic")
    parser.add_argument("--seconds", type=float, default=1, help="of generated traffic")
    parser.add_argument("--seed", type=int, default=1, help="of generated traffic")
    parser.add_argument("--threads", type=int)
    parser.add_argument("--engine", choices=["full", "fast"])
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build/heliostat")
    options = parser.parse_args()
    print("| " + " | ".join(HEADER) + " |\n" + "|---" * len(HEADER) + "|")
    for given in options.cases:
        for case in BUILT_IN if given == "all" else [given]:
            with tempfile.TemporaryDirectory() as folder:
                print("| " + " | ".join(measure(options, case, Path(folder))) + " |", flush=True)


if __name__ == "__main__":
    main()
