"""Take this machine's part in the turns. Start it on every machine, with the same --at."""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from machines import usage
from machines.plan import FAULT_AT_S, Plan, Turn
from machines.records import save_needs

REST_S = 2  # Between the end of one turn's processes and the start of the next's.
LONGEST_CONCLUSION_S = 120
LOG_LINES_KEPT = 20
SAVED_AT_ONCE = 3
LOWEST_PRIORITY = 19
Process = subprocess.Popen[bytes]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("pack", type=Path, help="the folder that `prepare` made")
    parser.add_argument("--me", required=True, help="this machine's name, or its place in the list, from 0")
    parser.add_argument("--count", type=int, help="how many machines play, to be checked against the list")
    parser.add_argument("--at", type=float, required=True,
                        help="the Unix time of the first turn; leave time for every machine to write the traces")
    parser.add_argument("--work", type=Path, required=True, help="a folder for traces, logs and clusters' data")
    parser.add_argument("--results", type=Path, required=True, help="the folder to fetch afterwards")
    parser.add_argument("--turns", type=int, nargs=2, metavar=("FIRST", "LAST"), help="play only these")


def sleep_until(moment: float) -> None:
    while (left := moment - time.time()) > 0:
        time.sleep(min(left, 0.5))  # The clock may be set meanwhile.


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def freeze(process: Process) -> list[int]:
    """Stops it first, so that it starts no child anew. Returns it and its children."""
    if process.poll() is not None:
        return []
    process.send_signal(signal.SIGSTOP)
    family = [process.pid, *usage.children_of(process.pid)]
    send(family, signal.SIGSTOP)
    return family


class Machine:
    def __init__(self, plan: Plan, name: str, options: argparse.Namespace) -> None:
        self.plan, self.name = plan, name
        self.pack: Path = options.pack.resolve()
        self.work: Path = options.work.resolve()
        self.results: Path = options.results.resolve()
        self.records = name == plan.machines[0]
        self.recorders: dict[Turn, Process] = {}
        self.saving: dict[Turn, Future[None]] = {}
        self.lasting = ExitStack()
        self.savers = self.lasting.enter_context(
            ProcessPoolExecutor(SAVED_AT_ONCE, initializer=os.nice, initargs=(LOWEST_PRIORITY,)))

    def log(self, turn: Turn) -> Path:
        return self.work / f"{turn.name}.log"

    def trace(self, turn: Turn) -> Path:
        tors = self.plan.programs[turn.program].tors
        return self.work / f"{turn.workload}-{tors}-{self.plan.seconds:g}-{turn.seed}.csv"

    def out(self, turn: Turn) -> Path:
        return self.work / turn.name / "out"

    @contextmanager
    def running(self, log: Path, program: str, *words: object) -> Iterator[Process]:
        with log.open("a") as file:
            process = subprocess.Popen([self.pack / "bin" / program, *map(str, words)], stdout=file, stderr=file,
                                       env=os.environ | {"LD_LIBRARY_PATH": str(self.pack / "lib")})
        try:
            yield process
        finally:
            send(freeze(process), signal.SIGKILL)
            process.wait()

    def call(self, log: Path, program: str, *words: object, until: float | None = None) -> bool:
        with self.running(log, program, *words) as process, suppress(subprocess.TimeoutExpired):
            return process.wait(None if until is None else max(0, until - time.time())) == 0
        return False

    def keep_time(self) -> None:
        if not (self.pack / "bin" / "chronyd").exists():
            return
        follow = [f"server {self.plan.machines[0]} iburst minpoll 0 maxpoll 1", "makestep 0.001 6"]
        settings = ["cmdport 0", "bindcmdaddress /", f"pidfile {self.work}/chronyd.pid"]
        (self.work / "chronyd.pid").unlink(missing_ok=True)
        self.lasting.enter_context(self.running(self.results / "clock.log", "chronyd", "-d", "-u", "root", *settings,
                                                *(["local stratum 1", "allow"] if self.records else follow)))

    def write_trace(self, turn: Turn) -> None:
        """The first program writes them all, so that every program gets the same."""
        program = self.plan.programs[turn.program]
        reads = self.records or any(program.bare or each.startswith("tor:") for each in program.on(self.name))
        shape = [turn.workload, "--tors", program.tors, "--seconds", self.plan.seconds, "--seed", turn.seed]
        if reads and not self.trace(turn).exists():
            if not self.call(self.log(turn), next(iter(self.plan.programs)), "trace", "generate", *shape,
                             "--out", self.trace(turn)):
                sys.exit(f"cannot write a trace: {self.log(turn).read_text()}")

    def play(self, turn: Turn, start: float) -> None:
        program, folder = self.plan.programs[turn.program], self.work / turn.name
        if not program.on(self.name) and (program.bare or not self.records):
            return
        if time.time() > start + program.lead_s / 2:
            return self.save(turn, {"late": True})
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        if not program.bare:
            shutil.copytree(self.pack / "clusters" / turn.name, folder / "cluster")
        sleep_until(start)
        if self.records:
            return self.record(turn, start)
        with ExitStack() as processes:
            at = start + program.lead_s
            parent = (self.start_bare if program.bare else self.start_cluster)(turn, at, processes)
            facts = self.watch(turn, at, parent)
            sleep_until(start + self.plan.length_s(turn) - REST_S)
            lines = self.log(turn).read_text(errors="replace").splitlines()
        self.save(turn, facts | {"log": [line[:200] for line in lines[-LOG_LINES_KEPT:]]})
        shutil.rmtree(folder / "data", ignore_errors=True)

    def start_cluster(self, turn: Turn, at: float, processes: ExitStack) -> Process:
        here = ["--host", self.name, "--cluster", self.work / turn.name / "cluster"]
        data = ["--data", self.work / turn.name / "data"]
        server = processes.enter_context(self.running(self.log(turn), turn.program, "cluster", "serve", *here, *data))
        if self.name in self.plan.programs[turn.program].machines_of("tor"):
            # It loads the trace while the cluster starts, and then waits for its hosts and for the time.
            processes.enter_context(
                self.running(self.log(turn), turn.program, "replay", self.trace(turn), "--at", at, *here))
        return server

    def start_bare(self, turn: Turn, at: float, processes: ExitStack) -> Process:
        program, machines = self.plan.programs[turn.program], self.work / turn.name / "machines"
        machines.write_text("".join(f"{machine}\n" for _, machine in program.places))
        return processes.enter_context(self.running(
            self.log(turn), turn.program, "run", "--trace", self.trace(turn), "--out", self.out(turn),
            "--tors", program.tors, "--machines", machines, "--me", self.name, "--at", round(at), *program.options))

    def watch(self, turn: Turn, at: float, parent: Process) -> dict[str, object]:
        """Measures the machine through the trace, and carries out its part of the fault."""
        sleep_until(at - 0.5)
        nodes = usage.children_of(parent.pid)
        sleep_until(at)
        before, hit = usage.read_counts(nodes), False
        if turn.fault:
            sleep_until(at + FAULT_AT_S)
            offices = re.findall("elected in term|no longer leading", self.log(turn).read_text(errors="replace"))
            if turn.fault == "leader" and offices[-1:] == ["elected in term"]:
                send(freeze(parent), signal.SIGKILL)
                hit = True
            elif self.name in self.plan.lost_machines(turn):
                hit = bool(freeze(parent))
        sleep_until(at + self.plan.seconds - 0.1)  # A bare loop's processes end with the trace.
        return {"shares": usage.shares(before, usage.read_counts(nodes)), "hit": hit}

    def record(self, turn: Turn, start: float) -> None:
        cluster, log = ["--cluster", self.work / turn.name / "cluster"], self.results / f"{turn.name}.log"
        lead_s = self.plan.programs[turn.program].lead_s
        at, ready_by = start + lead_s, start + lead_s / 2
        # Replicas found no log by themselves on machines that started after `cluster init`. Before 0.9.0, the
        # only leave that a copy of the folder could give was a forced resume.
        self.call(usage_text := self.work / turn.name / "help", turn.program, "cluster", "wait", "--help")
        new = ["--new"] if "--new" in usage_text.read_text() else []
        if not new and not self.call(log, turn.program, "cluster", "wait", *cluster, until=start + 3):
            resume = ["replica", "force-resume", *self.plan.programs[turn.program].spares, *cluster]
            while time.time() < ready_by and not self.call(log, turn.program, *resume, until=ready_by):
                time.sleep(0.5)
        ready = self.call(log, turn.program, "cluster", "wait", *new, *cluster, until=ready_by)
        self.save(turn, {"ready_s": round(time.time() - start, 1) if ready else None})
        gather = ["cluster", "gather", self.trace(turn), "--at", at, "--out", self.out(turn), *cluster]
        self.recorders[turn] = self.lasting.enter_context(self.running(log, turn.program, *gather))

    def save(self, turn: Turn, facts: dict[str, object]) -> None:
        with (self.results / "turns.jsonl").open("a") as file:
            file.write(json.dumps({"turn": turn.name, "machine": self.name} | facts) + "\n")

    def save_finished(self, turns: list[Turn]) -> None:
        """Saves their needs while the next cluster starts, so that results can be fetched at any time."""
        for turn in turns:
            recording = turn in self.recorders and self.recorders[turn].poll() is None
            if not recording and turn not in self.saving and (self.out(turn) / "circuits.csv").exists():
                self.saving[turn] = self.savers.submit(
                    save_needs, self.plan, turn, self.trace(turn), self.out(turn), self.results)

    def conclude(self, turns: list[Turn]) -> None:
        for recorder in self.recorders.values():
            with suppress(subprocess.TimeoutExpired):
                recorder.wait(LONGEST_CONCLUSION_S)
            self.save_finished(turns)
        for turn, job in self.saving.items():
            print(f"{turn.name}: {job.exception() or 'saved'}")


def main(options: argparse.Namespace) -> None:
    plan = Plan.load(options.pack)
    if options.count not in (None, len(plan.machines)):
        sys.exit(f"the plan is for {len(plan.machines)} machines, and not {options.count}")
    name = dict(zip(map(str, range(len(plan.machines))), plan.machines)).get(options.me, options.me.lower())
    if name not in plan.machines:
        sys.exit(f"the plan has no machine {options.me}")
    turns = plan.turns[options.turns[0]:options.turns[1] + 1] if options.turns else plan.turns
    for folder in (options.work, options.results):
        folder.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    machine = Machine(plan, name, options)
    with machine.lasting:
        machine.keep_time()
        for turn in turns:
            machine.log(turn).unlink(missing_ok=True)
            shutil.rmtree(machine.out(turn), ignore_errors=True)
            machine.write_trace(turn)
        start = options.at
        for turn in turns:
            machine.play(turn, round(start))
            machine.save_finished(turns)
            start += plan.length_s(turn)
        machine.conclude(turns)
