#!/usr/bin/python3
"""Plants each bug of mutants.toml in turn, and shows that the fault simulation catches it.
Some must also be caught by the switches of a live run.

The source tree is never changed: a mutated copy of one file is compiled in a scratch folder, and linked
ahead of the libraries of an existing build.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# The seed that last caught each mutant. It is only tried first, so one that is out of date costs little.
LAST_SEEDS = HERE / "last_seeds.json"
# Timing loose enough for a busy machine.
LIVE_FABRIC = """
tors = 8
[static]
spines = 2
[rotor]
spines = 2
[demand_aware]
spines = 1
[consensus]
replicas = 3
election_timeout_ms = 300
[control]
stale_after_ms = 400
"""


class Escaped(Exception):
    """A mutant was not shown to be caught."""


@dataclass
class Mutant:
    name: str
    file: str
    find: str
    replace: str
    check: str
    unit: str | None = None
    live: bool = False

    def source(self) -> str:
        pattern = r"\s+".join(map(re.escape, self.find.split()))
        text, count = re.subn(pattern, lambda _: self.replace, (ROOT / self.file).read_text())
        if count != 1:
            raise Escaped(f"its pattern occurs {count} times in {self.file}; update mutants.toml")
        return text


class Build:
    """The commands of a configured build, replayed with one file swapped."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self.program = self.folder / "fault_sim"
        self.run(["ninja", "fault_sim", "heliostat"])
        entries = json.loads((self.folder / "compile_commands.json").read_text())
        self.compile_commands = {Path(entry["file"]): entry["command"] for entry in entries}
        # In a unity build, each source is compiled as part of a file that includes several.
        self.batches = {Path(source): batch for batch in self.compile_commands if batch.match("unity_*.cxx")
                        for source in re.findall(r'#include "(.+)"', batch.read_text())}

    def link(self, target: str, mutated: Path) -> None:
        """Puts the program beside the mutated object."""
        command = self.run(["ninja", "-t", "commands", "-s", target]).strip()
        linker, *inputs = shlex.split(command.removeprefix(": && ").removesuffix(" && :"))
        inputs[inputs.index("-o") + 1] = str(mutated.with_name(target))
        self.run([linker, "-s", str(mutated), *inputs])

    def run(self, words: list[str]) -> str:
        done = subprocess.run(words, cwd=self.folder, capture_output=True, text=True)
        if done.returncode != 0:
            raise Escaped(f"{words[0]} failed:\n{done.stdout}{done.stderr}")
        return done.stdout

    def mutate(self, mutant: Mutant, scratch: Path, target: str) -> Path:
        copy = scratch / mutant.file
        copy.parent.mkdir(parents=True)
        copy.write_text(mutant.source())
        unit = ROOT / (mutant.unit or mutant.file)
        compiler, *flags = shlex.split(self.compile_commands[self.batches.get(unit, unit)])
        source = unit if mutant.unit else copy
        if unit in self.batches:
            text = self.batches[unit].read_text().replace(str(unit), str(source))
            source = scratch / "batch.cpp"
            source.write_text(text)
        if mutant.unit:  # A precompiled header may hold the mutated one as it was.
            flags = [flag for flag in flags if not flag.startswith("-include")]
        mutated = scratch / "mutated.o"
        flags = [f"-I{scratch}/src", *flags[: flags.index("-o")], "-w", "-g0"]
        self.run([compiler, *flags, "-o", str(mutated), "-c", str(source)])
        self.link(target, mutated)
        return scratch / target


def failures(program: Path, first: int, seeds: int, jobs: int) -> list[tuple[int, str, str]]:
    """Runs seeds until one fails. Gives the seed, the check and its words for each that did."""
    words = [str(program), f"--first={first}", f"--seeds={seeds}", f"--jobs={jobs}"]
    output = subprocess.run(words, capture_output=True, text=True).stdout
    found = re.findall(r"^seed (\d+): \[(.+?)\] (.*)$", output, re.MULTILINE)
    return sorted((int(seed), check, text) for seed, check, text in found)


def catch(mutant: Mutant, program: Path, seeds: int, jobs: int, last_seed: int | None) -> tuple[int, str]:
    """Gives a seed that the mutant's check fails, and the check's words.
    It goes on past seeds that another check fails, as one bug can break several promises.
    Most bugs show within a few seeds, so a search takes more cores only as it grows long."""
    for seed, check, text in failures(program, last_seed, 1, 1) if last_seed else []:
        if check == mutant.check:
            return seed, text
    first = 1
    others: set[str] = set()
    while first <= seeds:
        count = min(3 * first + 12, seeds + 1 - first)
        found = failures(program, first, count, min(jobs, 1 + first // 8))
        for seed, check, text in found:
            if check == mutant.check:
                return seed, text
            others.add(check)
        first = found[-1][0] + 1 if found else first + count
    raise Escaped(f"[{mutant.check}] passed {seeds} seeds; other checks that failed: {sorted(others)}")


def catch_live(program: Path) -> str:
    """Each ToR sends to a neighbour throughout. Midway, a schedule takes that circuit away."""
    folder = program.parent
    (folder / "f.toml").write_text(LIVE_FABRIC)
    rows = [f"0,{src},{(src + 1) % 8},10000000000,4000000\n" for src in range(8)]
    steps = [{"at_us": at, "spine": 4, "connect": [[src, (src + far) % 8] for src in range(8)]}
             for at, far in ((0, 1), (2000000, 2))]
    (folder / "s.jsonl").write_text("".join(json.dumps(line) + "\n" for line in [{"version": 1}, *steps]))
    (folder / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    words = [str(program), "run", "--trace", "t.csv", "--fabric", "f.toml", "--schedule", "s.jsonl", "--out", "out"]
    done = subprocess.run(words, cwd=folder, capture_output=True, text=True)
    summary = folder / "out" / "summary.json"
    dark = json.loads(summary.read_text())["dark_link_packets"] if summary.exists() else 0
    if done.returncode != 1 or dark == 0:
        raise Escaped(f"a live run counted no dark-link packets:\n{done.stdout}{done.stderr}")
    return f"live: {dark} dark-link packets"


def plant_and_simulate(mutant: Mutant, build: Build, seeds: int, jobs: int, last_seeds: dict[str, int]) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        program = build.mutate(mutant, Path(scratch), "fault_sim")
        seed, text = catch(mutant, program, seeds, jobs, last_seeds.get(mutant.name))
    if failures(build.program, seed, 1, 1):
        raise Escaped(f"seed {seed} fails without it too")
    last_seeds[mutant.name] = seed
    return f"seed {seed}: [{mutant.check}] {text}"


def plant_and_run(mutant: Mutant, build: Build) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        return catch_live(build.mutate(mutant, Path(scratch), "heliostat"))


def count_escapes(mutants: list[Mutant], attempt: Callable[[Mutant], str], jobs: int) -> int:
    """Prints each verdict, and those of the escapes last."""
    escapes = []
    with ThreadPoolExecutor(jobs) as pool:
        for mutant, verdict in [(each, pool.submit(attempt, each)) for each in mutants]:
            try:
                print(f"caught   {mutant.name}\n           {verdict.result()}", flush=True)
            except Escaped as reason:
                escapes.append(f"ESCAPED  {mutant.name}\n           {reason}")
    print(*escapes, f"{len(mutants) - len(escapes)} of {len(mutants)} planted bugs were caught", sep="\n")
    return len(escapes)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="only the mutants whose name holds one of these")
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="a build with tests")
    parser.add_argument("--seeds", type=int, default=20000, help="most seeds to try on one mutant")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--part", choices=["simulated", "live"], help="only the fault simulation, or only live runs")
    parser.add_argument("--remember", action="store_true", help=f"note the seeds that catch them in {LAST_SEEDS.name}")
    args = parser.parse_args()

    mutants = [Mutant(**entry) for entry in tomllib.loads((HERE / "mutants.toml").read_text())["mutant"]]
    mutants = [each for each in mutants if not args.names or any(name in each.name for name in args.names)]
    if not mutants:
        parser.error("no mutant has such a name")
    build = Build(args.build)
    last_seeds = json.loads(LAST_SEEDS.read_text())
    escapes = 0
    if args.part != "live":
        escapes += count_escapes(
            mutants, lambda each: plant_and_simulate(each, build, args.seeds, args.jobs, last_seeds), args.jobs)
    if args.remember:
        LAST_SEEDS.write_text(json.dumps(last_seeds, indent=1, sort_keys=True) + "\n")
    if args.part != "simulated":
        live = [each for each in mutants if each.live]
        escapes += count_escapes(live, lambda each: plant_and_run(each, build), (args.jobs + 1) // 2)
    return 1 if escapes else 0


if __name__ == "__main__":
    sys.exit(main())
