#!/usr/bin/env python3
"""Runs cases on fresh traces, live or in rehearsal, and prints a line for each run.

A case is WORKLOAD[,KEY=VALUE...]. A key is a fabric setting such as control.batch_us, or one of:
  policy=P             as --policy
  fault=ACTION@TARGET  two fifths into the trace; adds the figures of the needs in the next 300 ms
  fault=stall@TARGET   a pause of 400 ms; TARGET may name several, joined by +
  during=restart       from then on, a rolling restart of the controllers and collectors
  during=schedule:N    or a schedule of N million changes arrives, whose first is due in an hour
  busy=N               beside N programs that spin
  flag=F               passes --F
  fabric=FILE          adds the sections of a fabric file, such as bench/far.toml
  watch=on             with Prometheus scraping, and the live page's data fetched, each second
  mode=rehearse        in virtual time
"""

import argparse
import json
import os
import random
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

FAULT_WINDOW_MS = 300
FAULT_LEAD_MS = 10  # Needs that began this much earlier may be caught too.
SECONDS_TO_LOAD = 2
STALL_MS = 400
Json = dict[str, Any]


@contextmanager
def running(*command: object, cwd: Path | None = None) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(list(map(str, command)), cwd=cwd, stdout=subprocess.DEVNULL, start_new_session=True) as child:
        try:
            yield child
        finally:
            child.terminate()


class Bench:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.folder = folder
        self.fault_ms = round(options.seconds * 400)

    def heliostat(self, *arguments: object) -> str:
        command = [str(self.options.binary.resolve()), *map(str, arguments)]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(f"{shlex.join(command)} failed:\n{done.stdout}{done.stderr}")
        return done.stdout

    def generate(self, workload: str, seed: int) -> Path:
        trace = self.folder / f"{workload}-{seed}.csv"
        shape = [workload, "--tors", self.options.tors, "--seconds", self.options.seconds, "--seed", seed]
        if self.options.generator:
            with trace.open("w") as file:
                subprocess.run([*shlex.split(self.options.generator), *map(str, shape)], stdout=file, check=True)
        else:
            self.heliostat("trace", "generate", *shape, "--out", trace)
        return trace

    def run(self, case: str, trace: Path) -> str:
        command, flags, settings = "run", [], [f"tors = {self.options.tors}"]
        fault, during, busy, sections, watcher = "", "", 0, "", None
        for key, value in (option.split("=", 1) for option in case.split(",")[1:]):
            if key == "mode":
                command = value
            elif key == "policy":
                flags += ["--policy", value]
            elif key == "flag":
                flags.append(f"--{value}")
            elif key == "fabric":
                sections = Path(value).read_text()
            elif key == "watch":
                watch = [Path(__file__).resolve().with_name("watch"), self.options.binary.resolve(), "out/cluster"]
                watcher = subprocess.Popen(watch, cwd=self.folder, stdout=subprocess.PIPE, text=True)
            elif key == "during":
                during = value
            elif key == "busy":
                busy = int(value)
            elif key == "fault":
                fault = value
                flags += ["--faults", self.write_fault(value)]
            else:
                literal = value[0].isdigit() or value in ("true", "false")
                settings.append(f"{key} = {value if literal else json.dumps(value)}")
        (self.folder / "fabric.toml").write_text("\n".join([*settings, sections]))
        began, taken_before = time.monotonic(), seconds_taken()
        with ExitStack() as beside:
            if watcher:
                beside.callback(watcher.terminate)
            for _ in range(busy):
                beside.enter_context(running("sh", "-c", "while :; do :; done"))
            if during:
                self.replay_with(during, trace, flags)
            else:
                self.heliostat(command, "--trace", trace, "--out", "out", "--fabric", "fabric.toml", *flags)
        wall_s = time.monotonic() - began
        taken = (seconds_taken() - taken_before) / wall_s / (os.cpu_count() or 1)
        summary = json.loads((self.folder / "out" / "summary.json").read_text())
        line = f"taken {taken:.1%} " if command == "run" else f"wall {wall_s:.1f}s "
        line += describe(summary, self.options.verbose)
        if watcher:
            line += f" pages {watcher.communicate()[0].count('page')}"
        return line + (self.describe_fault(fault, trace, summary) if fault else "")

    def replay_with(self, during: str, trace: Path, flags: list[str]) -> None:
        action, _, millions = during.partition(":")
        command: list[object] = ["cluster", "restart", "controller", "collector"]
        if action == "schedule":
            command = ["schedule", "apply", "--keep-planning", self.write_schedule(int(millions))]
        binary = self.options.binary.resolve()
        shutil.rmtree(self.folder / "heliostat-cluster", ignore_errors=True)
        self.heliostat("up", "--fabric", "fabric.toml", *flags)
        try:
            start = time.time() + SECONDS_TO_LOAD
            with running(binary, "replay", trace, "--out", "out", "--at", start, cwd=self.folder) as replay:
                time.sleep(start + self.fault_ms / 1000 - time.time())
                with running(binary, *command, cwd=self.folder) as operator:
                    time.sleep(start + self.options.seconds - time.time())
                    status = json.loads(self.heliostat("status", "--json"))
                    done = status["schedule_steps_left"] if action == "schedule" else operator.poll() == 0
                    if not done and millions != "0":
                        print(f"the {action} outlasted the trace")
                    if replay.wait() != 0:
                        sys.exit("the replay failed")
        finally:
            self.heliostat("down")

    def write_schedule(self, millions: int) -> Path:
        path, tors = self.folder / f"schedule-{millions}.jsonl", self.options.tors
        if not path.exists():
            ring = json.dumps([[src, (src + 1) % tors] for src in range(tors)])
            with path.open("w") as file:
                file.write('{"version": 1}\n')
                for step in range(millions * 1_000_000 // tors):
                    file.write(f'{{"at_us": {3_600_000_000 + step}, "spine": {48 + step % 16}, "connect": {ring}}}\n')
            os.sync()
        return path

    def write_fault(self, fault: str) -> str:
        action, targets = fault.split("@")
        steps = [(0, "pause"), (STALL_MS, "resume")] if action == "stall" else [(0, action)]
        (self.folder / "faults.toml").write_text("".join(
            f'[[fault]]\nat_ms = {self.fault_ms + after_ms}\naction = "{step}"\ntarget = "{target}"\n'
            for after_ms, step in steps for target in targets.split("+")
        ))
        return "faults.toml"

    def describe_fault(self, fault: str, trace: Path, summary: Json) -> str:
        flags: list[object] = ["--fabric", "fabric.toml"]
        if "@tor:" in fault:  # Leaves out the ToRs of the host that was hit.
            per_host = self.options.tors // summary["setup"]["hosts"]
            first = int(fault.split(":")[1]) // per_host * per_host
            flags += ["--exclude-first", first, "--exclude-last", first + per_host - 1]
        window = ["--from-ms", self.fault_ms - FAULT_LEAD_MS, "--to-ms", self.fault_ms + FAULT_WINDOW_MS]
        score = json.loads(self.heliostat("score", trace, "out/circuits.csv", *flags, *window))
        return f" | after the fault: p99 {score['p99_ms']} max {score['max_ms']} unmet {score['never_met']}"


def seconds_taken() -> float:
    """The processor time that a hypervisor has given to others while this machine wanted it."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def describe(summary: Json, verbose: bool) -> str:
    score = summary["score"]
    missed = (score["missed_share"] or 0) / (score["floor_share"] or 1)
    line = (
        f"p50 {score['p50_ms']} p99 {score['p99_ms']} max {score['max_ms']} unmet {score['never_met']} "
        f"missed {missed:.2f}x direct {score['direct_share']} moves {score['moves_per_need']} "
        f"dropped {sum(summary['bytes']['dropped'].values()) / summary['bytes']['accepted']:.2g} "
        f"terms {summary['control']['term_changes']}"
    )
    if verbose:
        steps = (f"{name} {step['p50_ms']}/{step['p99_ms']}" for name, step in summary["retarget_steps"].items())
        cost = (f"{role} {use['cores']:.1f}" for role, use in summary.get("cost", {}).items())
        line += f"\n  {' '.join(steps)}\n  {' '.join(cost)} queueing {summary['mean_queueing_us']}us"
    return line


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "build" / "heliostat")
    parser.add_argument("--tors", type=int, default=4096)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, help="of the first run's traces; by default each run draws one")
    parser.add_argument("--generator", help="a command to use in place of `heliostat trace generate`")
    parser.add_argument("--verbose", action="store_true", help="also show the steps of a retarget, and cores")
    parser.add_argument("--keep", type=Path, help="a folder for each run's results")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        bench = Bench(options, Path(folder))
        workloads = sorted({case.split(",")[0] for case in options.cases})
        for run in range(options.runs):
            seed = random.randrange(1 << 30) if options.seed is None else options.seed + run
            traces = dict(zip(workloads, pool.map(bench.generate, workloads, [seed] * len(workloads))))
            print(f"seed {seed}")
            for case in options.cases:
                print(f"{case}: {bench.run(case, traces[case.split(',')[0]])}", flush=True)
                if options.keep:
                    kept = options.keep / f"{seed}-{case.replace('/', '_')}"
                    shutil.copytree(bench.folder / "out", kept, dirs_exist_ok=True)
            for trace in traces.values():
                trace.unlink()


if __name__ == "__main__":
    main()
