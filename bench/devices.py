#!/usr/bin/env python3
"""Times `run` on duplex spines of two stages, with two-way traffic. At full size it needs the machine to itself.

A case is WORKLOAD[,OPTION...]. An option is a flag of `run`, such as gnmi, tcp or control-only, a fabric
setting such as control.stuck_after_ms=100, or one of:
  power      a quarter of the devices lose power for a second
  restart    every process but the devices is killed, and started again 200 ms later
Prints a line for each case. The devices' cores are those of their busiest 2 s.
"""

import argparse
import csv
import json
import random
import shlex
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from measure import seconds_taken

FAULT_MS = 1500
OUTAGE_MS = {"power": 1000, "restart": 200}
SECONDS = {"": 3, "power": 9, "restart": 9}  # What was in a Set as it died is not used for 5 s.
WINDOWS_MS = (250, 1000, 1500, 2000, 3000, 6500)
WINDOW_MS = 250
SAMPLES_A_SECOND = 4
Json = dict[str, Any]


def output(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


def fault_of(case: str) -> str:
    return next((option for option in case.split(",") if option in OUTAGE_MS), "")


def two_way(trace: str) -> str:
    """Each named pair sends as much back."""
    header, *rows = trace.splitlines()
    lines = [header]
    for row in rows:
        start, src, dst, rest = row.split(",", 3)
        lines += [row] if dst == "*" else [row, f"{start},{dst},{src},{rest}"]
    return "\n".join(lines) + "\n"


def device_seconds(parent: int) -> float:
    nanoseconds = 0
    for child in " ".join(path.read_text() for path in Path(f"/proc/{parent}/task").glob("*/children")).split():
        if Path(f"/proc/{child}/cmdline").read_text().split("\0")[1:2] == ["device"]:
            threads = Path(f"/proc/{child}/task").glob("*/schedstat")
            nanoseconds += sum(int(path.read_text().split()[0]) for path in threads)
    return nanoseconds / 1e9


def device_cores(run: subprocess.Popen[bytes]) -> float:
    """Waits for the run to end."""
    samples = []
    while run.poll() is None:
        with suppress(OSError):
            samples.append((time.monotonic(), device_seconds(run.pid)))
        time.sleep(1 / SAMPLES_A_SECOND)
    spans = zip(samples, samples[2 * SAMPLES_A_SECOND:])
    return max(((last[1] - first[1]) / (last[0] - first[0]) for first, last in spans), default=0)


class Bench:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.folder = folder
        self.fabric = folder / "fabric.toml"

    def write_fabric(self, settings: list[str]) -> None:
        spines = f'demand_aware = {{ports = {self.options.ports}, cabling = "two_stage", duplex = true}}'
        self.fabric.write_text("\n".join([f"tors = {self.options.tors}", spines, *settings]))

    def trace(self, case: str) -> Path:
        return self.folder / f"{case.split(',')[0]}-{SECONDS[fault_of(case)]}.csv"

    def generate(self, trace: Path) -> None:
        workload, seconds = trace.stem.split("-")
        shape = [workload, "--tors", self.options.tors, "--seconds", seconds, "--seed", self.options.seed]
        if self.options.generator:
            trace.write_text(output(*shlex.split(self.options.generator), *shape))
        else:
            trace.write_text(two_way(output(self.options.binary, "trace", "generate", *shape, "--load", 0.5)))

    def victims(self, fault: str) -> list[str]:
        if fault == "power":
            fibres = csv.DictReader(output(self.options.binary, "fabric", "cabling", self.fabric).splitlines())
            ends = {end for fibre in fibres for end in (fibre["from"], fibre["to"])}
            devices = sorted(end for end in ends if end.startswith("device:"))
            return random.Random(self.options.seed).sample(devices, len(devices) // 4)
        idle, out = self.folder / "idle.csv", self.folder / "idle"
        idle.write_text("start_us,src,dst,bytes,duration_us\n0,0,1,1000,1000\n")
        output(self.options.binary, "run", "--trace", idle, "--fabric", self.fabric, "--out", out)
        nodes = json.loads((out / "nodes.json").read_text())
        tors_a_host = self.options.tors // sum(node["role"] == "tor" for node in nodes)
        return [f"{node['role']}:{node['id'] * (tors_a_host if node['role'] == 'tor' else 1)}" for node in nodes]

    def play(self, case: str) -> str:
        """Returns what the run cost."""
        fault, options = fault_of(case), case.split(",")[1:]
        self.write_fabric([option for option in options if "=" in option])
        flags: list[object] = [f"--{option}" for option in options if option != fault and "=" not in option]
        if fault:
            steps, victims = ((FAULT_MS, "kill"), (FAULT_MS + OUTAGE_MS[fault], "restart")), self.victims(fault)
            (self.folder / "faults.toml").write_text("".join(
                f'[[fault]]\nat_ms = {at_ms}\naction = "{action}"\ntarget = "{target}"\n'
                for at_ms, action in steps for target in victims
            ))
            flags += ["--faults", self.folder / "faults.toml"]
        command = [self.options.binary, "run", "--trace", self.trace(case), "--fabric", self.fabric, *flags]
        taken_before = seconds_taken()
        run = subprocess.Popen([*map(str, command), "--out", self.folder / case], stdout=subprocess.DEVNULL)
        devices = device_cores(run)
        return f"devices {devices:.1f} taken {seconds_taken() - taken_before:.0f}s exit {run.returncode}"

    def describe(self, case: str) -> str:
        out = self.folder / case
        if not (out / "summary.json").exists():
            return "no results,"
        summary = json.loads((out / "summary.json").read_text())
        score = summary["score"]
        if self.options.scorer:
            score = json.loads(output(*shlex.split(self.options.scorer), self.trace(case), out / "circuits.csv"))
        cores = {role: use["cores"] for role, use in summary["cost"].items()}
        agents = cores.pop("demand_aware_switch", 0)
        line = f"p50 {score['p50_ms']} p99 {score['p99_ms']} unmet {score['never_met']}"
        if fault_of(case):
            line += self.describe_outage(case, summary)
        line += f" moves {score['moves_per_need']:.2f}"
        if self.options.verbose:
            for name, step in summary["retarget_steps"].items():
                line += f" {name} {step['p50_ms']:.1f}/{step['p99_ms']:.1f}"
        return f"{line} cores: agents {agents:.1f} rest {sum(cores.values()):.1f}"

    def describe_outage(self, case: str, summary: Json) -> str:
        out = self.folder / case
        command = [self.options.binary, "score", self.trace(case), out / "circuits.csv", "--fabric", self.fabric]
        line = f" of {summary['score']['needs_timed']} dark {summary['dark_link_packets']}"
        line += f" broken {summary['broken_promises']}"
        for cause, size in summary["bytes"]["dropped"].items():
            line += f" {cause} {size / summary['setup']['trace_bytes']:.2%}" * bool(size)
        line += "; p50/p99 by ms since the fault:"
        for since_ms in WINDOWS_MS:
            window = ["--from-ms", FAULT_MS + since_ms, "--to-ms", FAULT_MS + since_ms + WINDOW_MS]
            score = json.loads(output(*command, *window))
            times = (f"{score[key]:.0f}" if score[key] else "never" for key in ("p50_ms", "p99_ms"))
            line += f" {since_ms}: {'/'.join(times)}"
        return line + ";"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "build" / "heliostat")
    parser.add_argument("--tors", type=int, default=4096)
    parser.add_argument("--ports", type=int, default=576, help="of a device")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--generator", help="a command that prints a two-way trace, as `trace generate` would")
    parser.add_argument("--scorer", help="a command that scores a trace and circuits.csv, in place of the run")
    parser.add_argument("--verbose", action="store_true", help="also show the steps of a retarget")
    parser.add_argument("--keep", type=Path, help="a folder for the traces and results")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        bench = Bench(options, options.keep or Path(folder))
        bench.folder.mkdir(parents=True, exist_ok=True)
        list(pool.map(bench.generate, set(map(bench.trace, options.cases))))
        costs = [bench.play(case) for case in options.cases]
        print(f"seed {options.seed}")
        for case, figures, cost in zip(options.cases, pool.map(bench.describe, options.cases), costs):
            print(f"{case}: {figures} {cost}")


if __name__ == "__main__":
    main()
