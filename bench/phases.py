#!/usr/bin/env python3
"""Measures where the live loop's time goes, for journal/where-the-time-goes.md.

`record FOLDER` times a sync and a hop, and plays each trace twice: plainly, and under perf, which needs root.
`report FOLDER` prints the phases from the plain runs, and what the threads did from the others.
"""

import argparse
import bisect
import json
import math
import os
import re
import shutil
import socket
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import nullcontext, suppress
from pathlib import Path

from measure import SECONDS_TO_LOAD, Bench, Json, describe, running, seconds_taken
from needs import (PHASES, Need, describe_needs, even_first_tors, find_bursts, finishes, print_bursts, rank,
                   read_needs)

SETTLED_MS = 100  # In this time, the circuits of time zero are lit, and every busy thread runs.
# The call that a thread made last says what it sleeps for.
SLEEPS = {"epoll_wait": "input", "clock_nanosleep": "timer", "futex": "thread", "fdatasync": "disk"}
# A running thread is sampled. The first pattern that matches its function, or a kernel frame, names its work.
WORK = {
    "disk": re.compile(r"sys_(fdatasync|pwrite64|openat)"),
    "sending": re.compile(r"sys_(write|read|send|recv)|Ring|(Connection|Mesh|Transport)::"
                          r"|[Ee]ncode|[Dd]ecode|cereal|heliostat::(load|save|serialize)\b"),
    "clock": re.compile(r"vdso|clock_gettime|clock_now"),
    "sleep calls": re.compile(r"sys_(epoll|clock_nanosleep|futex|timerfd)"),
}
EVENT = re.compile(r" *(-?\d+) +([\d.]+): +(\S+): *(.*)")
SWITCH = re.compile(r"prev_pid=(\d+) .*prev_state=(\S+) .*next_pid=(\d+)")
Window = tuple[float, float]
Spent = dict[str, float]  # The ms in each state.


def sync_ms(folder: Path, size: int) -> Iterator[float]:
    with (folder / "synced").open("wb", buffering=0) as file:
        for _ in range(500):
            began = time.perf_counter()
            os.pwrite(file.fileno(), bytes(size), 0)
            os.fdatasync(file.fileno())
            yield (time.perf_counter() - began) * 1000


def hop_ms(polls: bool) -> Iterator[float]:
    """Half of a round trip between two processes, over a Unix socket."""
    def receive(end: socket.socket) -> bytes:
        while True:
            with suppress(BlockingIOError):
                return end.recv(1, socket.MSG_DONTWAIT if polls else 0)

    near, far = socket.socketpair()
    cores = os.sched_getaffinity(0)
    if (child := os.fork()) == 0:
        near.close()
        os.sched_setaffinity(0, {max(cores)})
        while receive(far):
            far.send(b".")
        os._exit(0)
    os.sched_setaffinity(0, {min(cores)})
    with near, far:
        for _ in range(500):
            time.sleep(0.001)
            began = time.perf_counter()
            near.send(b".")
            receive(near)
            yield (time.perf_counter() - began) * 500
    os.waitpid(child, 0)
    os.sched_setaffinity(0, cores)


def perf_record(file: Path) -> list[object]:
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    calls = ",".join(f"syscalls:sys_enter_{call}" for call in SLEEPS if call != "epoll_wait")
    return ["perf", "record", "--quiet", "--no-buildid", "-z", "-m", "32M", "-k", "CLOCK_MONOTONIC", "-C", cores,
            "-o", file, "-e", f"sched:sched_switch,sched:sched_waking,{calls}",
            "-e", "syscalls:sys_enter_epoll_wait", "--filter", "timeout != 0",
            "-e", "cpu-clock/period=487000,call-graph=fp/"]  # Not in step with the agents' timers.


def play(bench: Bench, trace: Path, out: Path, traced: bool) -> None:
    cluster = bench.folder / "heliostat-cluster"
    os.sync()
    try:
        bench.heliostat("up", "--fabric", "fabric.toml")
        start, monotonic = time.time() + SECONDS_TO_LOAD, time.monotonic() + SECONDS_TO_LOAD
        with running(bench.options.binary.resolve(), "replay", trace, "--out", out, "--at", start,
                     cwd=bench.folder) as replay:
            with running(*perf_record(out.with_suffix(".perf"))) if traced else nullcontext():
                time.sleep(SECONDS_TO_LOAD)
                taken = -seconds_taken()
                time.sleep(bench.options.seconds)
                taken += seconds_taken()
            status = replay.wait()
        nodes = json.loads((cluster / "nodes.json").read_text())
        for node in nodes:
            tasks = Path(f"/proc/{node['pid']}/task").iterdir()
            node["threads"] = {task.name: (task / "comm").read_text().strip() for task in tasks}
        leader = json.loads(bench.heliostat("status", "--json"))["leader"]
        facts = {"trace": trace.name, "start": monotonic, "taken_s": taken, "leader": leader, "nodes": nodes}
        print(f"{out.name}: exit status {status}", flush=True)
        if status == 0:
            out.with_suffix(".run").write_text(json.dumps(facts))
    finally:
        bench.heliostat("down")
        shutil.rmtree(cluster)


def record(options: argparse.Namespace) -> None:
    options.folder.mkdir(parents=True)
    bench = Bench(options, options.folder.resolve())
    (bench.folder / "fabric.toml").write_text(f"tors = {options.tors}\n")
    parts = {f"sync of {size} bytes": list(sync_ms(bench.folder, size)) for size in (500, 150_000)}
    parts |= {"hop to a peer that polls": list(hop_ms(True)), "hop to one that sleeps": list(hop_ms(False))}
    (bench.folder / "parts.json").write_text(json.dumps(parts))
    for seed in range(options.seed, options.seed + options.runs):
        for workload in options.workloads:
            trace = bench.generate(workload, seed)
            for kind in ("plain", "traced"):
                play(bench, trace, bench.folder / f"{workload}-{kind}-{seed}", kind == "traced")


def thread_times(perf: Path, start: float, windows: list[Window]) -> dict[int, Spent]:
    """Each thread's ms in each state within the windows. Its samples divide the time for which it ran."""
    times: dict[int, Spent] = defaultdict(lambda: defaultdict(float))
    samples: dict[int, Counter[str]] = defaultdict(Counter)
    states: dict[int, tuple[str, float]] = {}
    calls: dict[int, str] = {}
    ends: list[float] = []

    def enter(thread: int, state: str, now: float) -> None:
        old, since = states.get(thread, ("thread", -math.inf))
        for begin, end in windows[bisect.bisect(ends, since):bisect.bisect(ends, now) + 1]:
            times[thread][old] += max(0, min(end, now) - max(begin, since))
        states[thread] = state, now

    script = ["perf", "script", "-i", str(perf), "--ns", "-F", "trace:tid,time,event,trace",
              "-F", "sw:tid,time,event,ip,sym,dso"]
    with subprocess.Popen(script, stdout=subprocess.PIPE, text=True, errors="replace") as reader:
        assert reader.stdout
        for line in reader.stdout:
            if not (event := EVENT.match(line)):
                continue
            thread, now, name = int(event[1]), (float(event[2]) - start) * 1000, event[3]
            if not ends:  # perf may have begun late, and a thread's state is unknown until its first event.
                windows = [(max(begin, now + SETTLED_MS), end) for begin, end in windows]
                ends = [end for _, end in windows]
                if now > 0:
                    print(f"  perf began {now:.0f} ms into the trace")
            if name == "sched:sched_switch" and (switch := SWITCH.search(event[4])):
                left = int(switch[1])
                enter(left, "core" if switch[2].startswith("R") else calls.get(left, "thread"), now)
                enter(int(switch[3]), "running", now)
            elif name == "sched:sched_waking":
                woken = int(event[4].split(" pid=")[1].split()[0])
                if states.get(woken, ("",))[0] != "running":
                    enter(woken, "core", now)
            elif name.startswith("syscalls"):
                calls[thread] = SLEEPS[name.removeprefix("syscalls:sys_enter_")]
            elif any(begin <= now < end for begin, end in windows):
                frames = list(iter(reader.stdout.readline, "\n"))
                # User code has no frame pointers, so only its innermost frame is sound.
                stack = "".join([frame for frame in frames if "[kernel" in frame] or frames[:1])
                samples[thread][next((work for work, its in WORK.items() if its.search(stack)), "computing")] += 1
    for thread in list(states):
        enter(thread, "", math.inf)
        ran, seen = times[thread].pop("running", 0), samples[thread] or Counter(unsampled=1)
        for work, count in seen.items():
            times[thread][work] += ran * count / seen.total()
    return times


def threads_of(node: Json, facts: Json, setup: Json, times: dict[int, Spent]) -> Iterator[tuple[str, int]]:
    """The node's threads that a need waits for. Most have no name, and are known by what they did."""
    others = [int(thread) for thread in node["threads"] if int(thread) != node["pid"]]
    if node["role"] == "tor":
        yield "host's agent", max(others, key=lambda thread: times[thread]["computing"])
    elif node["role"] == "switch" and node["id"] >= setup["spines"]["static"] + setup["spines"]["rotor"]:
        yield "switch", node["pid"]
    elif node["role"] == "controller":
        leads = node["id"] == facts["leader"]
        yield "leader's loop" if leads else "follower's loop", node["pid"]
        yield "log", max(others, key=lambda thread: times[thread]["disk"])
        if leads:
            planners = [thread for thread in others if node["threads"][str(thread)] == "planner"]
            yield "planner", max(planners, key=lambda thread: times[thread]["computing"])


def report(folder: Path, workload: str, kind: str) -> None:
    print(f"== {workload}, {kind}")
    bursts: list[list[Need]] = []
    roles: dict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for file in sorted(folder.glob(f"{workload}-{kind}-*.run")):
        facts, out = json.loads(file.read_text()), file.with_suffix("")
        summary = json.loads((out / "summary.json").read_text())
        setup = summary["setup"]
        first_tors = even_first_tors(setup["tors"], setup["hosts"])
        every = read_needs(folder / facts["trace"], out, first_tors, setup["link_gbps"])
        needs = sorted((need for need in every if need.lit < math.inf), key=lambda need: need.lit)
        hops = (f"{hop} {t['p50_ms']}/{t['of_p99_ms']}" for hop, t in summary["retarget_hops"].items())
        print(f"{out.name}: taken {facts['taken_s']:.2f}s {describe(summary, True)}\n  p50/of p99:", *hops)
        print(f"  syncs {summary['log_sync']}\n  all: {describe_needs(needs)}")
        print(f"  slowest 1%: {describe_needs(needs[len(needs) * 99 // 100:])}")
        for phase in PHASES:
            marks = (rank((getattr(need, phase) for need in needs), share) for share in (0.5, 0.9, 0.99, 1))
            print(f"  {phase}: half, 90%, 99%, last", *(f"{mark:.2f}" for mark in marks))
        bursts += (own := sorted(find_bursts(needs, setup["tors"])))
        spans = {f"until 90% are {phase}": [(b[0].onset, b[0].onset + rank(finishes(b, phase, "need").values(), 0.9))
                                            for b in own] for phase in ("planned", "lit")}
        for span, windows in (spans if own else {"throughout": [(SETTLED_MS, setup["trace_ms"])]}).items():
            if kind == "traced":
                times = thread_times(out.with_suffix(".perf"), facts["start"], sorted(windows))
                for node in facts["nodes"]:
                    for role, thread in threads_of(node, facts, setup, times):
                        roles[span, role].update(times[thread])
    if bursts:
        print_bursts(bursts)
    for (span, role), spent in sorted(roles.items()):
        print(f"{span}, {role}:", ", ".join(f"{state} {ms / spent.total():.1%}" for state, ms in spent.most_common()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["record", "report"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--workloads", nargs="+", default=["drift", "shift", "squeeze"])
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "build" / "heliostat")
    parser.add_argument("--tors", type=int, default=4096)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="of the first run's traces")
    parser.set_defaults(generator=None)
    options = parser.parse_args()
    if options.action == "record":
        return record(options)
    for part, ms in json.loads((options.folder / "parts.json").read_text()).items():
        print(f"{part}: p50 {rank(ms, 0.5):.4f} p99 {rank(ms, 0.99):.4f} ms")
    for workload in options.workloads:
        for kind in ("plain", "traced"):
            report(options.folder, workload, kind)


if __name__ == "__main__":
    main()
