"""Write the folder that every machine needs: the programs, their libraries, the plan, and a cluster for each turn."""

import argparse
import itertools
import random
import shlex
import shutil
import subprocess
import sys
import tomllib
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import Any

from machines.plan import FAULT_AT_S, FAULTS, Plan, Program, Turn

# Those that hold up the most needs when they are slow come first, and get the machines with the most cores.
KINDS = ("replica", "demand-aware switch", "link model", "collector", "gateway", "host", "other switch", "spare")
PROCESSES_LIKE_A_MACHINE = 4
TOR_SECONDS_LOADED_IN_ONE = 8000  # Of a trace, by one core that loses two thirds of its time.
SYSTEM_LIBRARIES = ("libc.so", "libm.so")


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("machines", type=Path, help="a file with a name on each line, and perhaps its cores")
    parser.add_argument("pack", type=Path, help="the folder to make")
    parser.add_argument("--program", action="append", required=True, metavar="'NAME=PATH [OPTION...]'",
                        help="a build of heliostat, with options for `cluster init`; repeat it for each")
    parser.add_argument("--bare", metavar="'PATH [OPTION...]'", help="a bare loop, placed as the first program is")
    parser.add_argument("--chronyd", type=Path, help="if given, `play` sets every clock by the first machine's")
    parser.add_argument("--cases", nargs="+", default=["drift", "squeeze", "shift"],
                        metavar="WORKLOAD[:FAULT][@NAMES]",
                        help=f"a fault is one of: {', '.join(FAULTS)}; all programs play unless some are named")
    parser.add_argument("--fabric", type=Path, help="for the programs that name none")
    parser.add_argument("--tors", type=int, default=4096, help="for the programs that give no number")
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30), help="of the first run's traces")
    parser.add_argument("--lead-s", type=float,
                        help="for a cluster to start; by default it grows with its size and the trace's")


def read_machines(path: Path) -> dict[str, int]:
    lines = [words for line in path.read_text().splitlines() if (words := line.partition("#")[0].split())]
    if any(len(words) > 2 or not all(word.isdigit() for word in words[1:]) for words in lines):
        sys.exit(f"{path}: write a name on each line, and perhaps a number of cores")
    cores = {words[0].lower(): int(words[1]) if words[1:] else 1 for words in lines}
    if len(cores) < max(len(lines), 2):
        sys.exit(f"{path}: list two machines or more, each once")
    return cores


def carry(program: Path, name: str, pack: Path) -> None:
    """The machines need only have the C library."""
    shutil.copy(program, pack / "bin" / name)
    subprocess.run(["strip", pack / "bin" / name], capture_output=True)  # A script stays as it is.
    for line in subprocess.run(["ldd", program], capture_output=True, text=True).stdout.splitlines():
        if "=> /" in line and not (words := line.split())[0].startswith(SYSTEM_LIBRARIES):
            shutil.copy(words[2], pack / "lib" / words[0])


def init(pack: Path, name: str, options: list[str], machines: list[str], folder: Path) -> list[dict[str, Any]]:
    command = [str(pack / "bin" / name), "cluster", "init", "/dev/stdin", "--cluster", str(folder), *options]
    done = subprocess.run(command, input="\n".join(machines), capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{name}: {done.stderr.strip()}")
    shutil.rmtree(folder / "machines")  # Every machine gets the whole folder.
    nodes: list[dict[str, Any]] = tomllib.loads((folder / "cluster.toml").read_text())["nodes"]
    return nodes


def kind_of(node: dict[str, Any], fabric: dict[str, Any]) -> str:
    role, number = node["name"].split(":")
    if role == "switch":
        place = int(number) - fabric["static"]["spines"] - fabric["rotor"]["spines"]
        if 0 <= place < fabric["demand_aware"]["spines"]:
            return "demand-aware switch"
        return "link model" if int(number) == 0 else "other switch"  # The first also models every link's load.
    return "spare" if node.get("spare") else {"controller": "replica", "tor": "host"}.get(role, str(role))


def place(name: str, options: list[str], cores: dict[str, int], given: argparse.Namespace) -> tuple[Program, list[str]]:
    """Also returns the order in which `cluster init` must be given the machines. It knows nothing of their sizes."""
    pack, workers = given.pack, list(cores)[1:]
    nodes = init(pack, name, options, workers, trial := pack / "trial")
    fabric = tomllib.loads((trial / "fabric.toml").read_text())
    shutil.rmtree(trial)
    kinds = {node["name"]: kind_of(node, fabric) for node in nodes}
    need = dict.fromkeys(workers, len(KINDS))
    for node in nodes:
        need[node["host"]] = min(need[node["host"]], KINDS.index(kinds[node["name"]]))
    instead = dict(zip(sorted(workers, key=need.__getitem__), sorted(workers, key=lambda each: -cores[each])))
    places = [(node["name"], instead[node["host"]]) for node in nodes if not node.get("spare")]
    spares = [int(node["name"].split(":")[1]) for node in nodes if node.get("spare")]
    # The recorder shakes hands with every process, and takes longer to ask them all.
    size = max(len(cores), len(places) // PROCESSES_LIKE_A_MACHINE)
    loading_s = int(fabric["tors"] * given.seconds / TOR_SECONDS_LOADED_IN_ONE)
    program = Program(name, False, options, places, spares, kinds, fabric["tors"], fabric["link_gbps"],
                      lead_s=given.lead_s or 16 + size // 40 + loading_s, tail_s=8 + size // 100)
    return program, [instead[each] for each in workers]


def place_bare(model: Program, options: list[str]) -> Program:
    """Its leader is a process apart from the logs, and shares the machine of the first."""
    replicas = model.machines_of("controller")
    places = [("leader:0", replicas[0])]
    for kind in ("replica", "demand-aware switch", "collector", "host"):
        places += [(process, machine) for process, machine in model.places if model.kinds[process] == kind]
    counts = ["--hosts", str(len(model.machines_of("tor"))), "--collectors", str(len(model.machines_of("collector")))]
    return replace(model, name="bare", bare=True, options=counts + options, places=places, spares=[],
                   kinds=model.kinds | {"leader:0": "replica"})


def list_turns(options: argparse.Namespace, programs: dict[str, Program]) -> list[Turn]:
    """The programs follow each other on one trace, since machines change by the minute."""
    turns: list[Turn] = []
    for run, case in itertools.product(range(options.runs), options.cases):
        what, _, chosen = case.partition("@")
        workload, _, fault = what.partition(":")
        if fault and (fault not in FAULTS or options.seconds <= FAULT_AT_S):
            sys.exit(f"{case}: a fault is one of {', '.join(FAULTS)}, and comes {FAULT_AT_S} s into the trace")
        able = [name for name, program in programs.items() if not (program.bare and fault)]
        names = chosen.split(",") if chosen else able
        if not set(names) <= set(able):
            sys.exit(f"{case}: the programs that can play it are {', '.join(able)}")
        for name in names[run % len(names):] + names[:run % len(names)]:
            turns.append(Turn(len(turns), name, workload, fault, options.seed + run))
    return turns


def main(options: argparse.Namespace) -> None:
    cores, pack = read_machines(options.machines), options.pack
    if pack.exists():
        sys.exit(f"{pack} exists; remove it, or name another folder")
    for folder in ("bin", "lib", "clusters"):
        (pack / folder).mkdir(parents=True)
    common = {"--tors": options.tors, "--fabric": options.fabric}
    programs: dict[str, Program] = {}
    orders: dict[str, list[str]] = {}
    for given in options.program:
        name, _, words = given.partition("=")
        if not words or not name.isalnum() or name in (*programs, "bare", "chronyd"):
            sys.exit(f"--program {given}: write NAME=PATH, with a new name of letters and digits")
        path, *more = shlex.split(words)
        carry(Path(path), name, pack)
        more += [f"{key}={value}" for key, value in common.items()
                 if value and not any(word.partition("=")[0] == key for word in more)]
        programs[name], orders[name] = place(name, more, cores, options)
    if options.bare:
        path, *more = shlex.split(options.bare)
        carry(Path(path), "bare", pack)
        programs["bare"] = place_bare(next(iter(programs.values())), more)
    if options.chronyd:
        carry(options.chronyd, "chronyd", pack)

    turns = list_turns(options, programs)
    for turn in turns:  # A replica's machine remembers a cluster's log, so no cluster serves twice.
        if not (program := programs[turn.program]).bare:
            init(pack, program.name, program.options, orders[program.name], pack / "clusters" / turn.name)
    plan = Plan(list(cores), options.seconds, programs, turns)
    plan.save(pack)
    for name, program in programs.items():
        sizes = Counter((program.kinds[process], cores[machine]) for process, machine in program.places)
        print(f"{name}:", ", ".join(f"{count} x {kind} on {size} cores" for (kind, size), count in sizes.items()))
    print(f"{len(turns)} turns take {sum(map(plan.length_s, turns)):g} s, from seed {options.seed}.")
