#!/usr/bin/env python3
"""Times rehearsals of long or busy traces, results and scoring included.

    bench/rehearsal_speed.py --work /var/tmp/speed drift flows                 # core-seconds, on one thread
    bench/rehearsal_speed.py --work /var/tmp/speed --threads 16 records-hour
    bench/rehearsal_speed.py --work /var/tmp/speed --coflows FB2010-1Hr-150-0.txt coflows capacity

Traces are made once, and kept in the work folder. The coflows are those of coflow/coflow-benchmark.
"""

import argparse
import os
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

HEADER = "start_us,src,dst,bytes,duration_us\n"
TORS = {"drift": 4096, "drift-minute": 4096, "drift-ten-minutes": 4096, "records-hour": 4096, "records-day": 4096,
        "packet-hour": 4096, "packet-capacity": 256, "flows": 1024, "coflows": 150, "capacity": 150}
DRIFT_SECONDS = {"drift": 6, "drift-minute": 60, "drift-ten-minutes": 600}
RECORD_HOURS = {"records-hour": 1, "records-day": 24, "packet-hour": 1, "packet-capacity": 24}
PACKET_FABRIC = """static.spines = 0
rotor.spines = 0
demand_aware = {spines = 8, duplex = true, reconfiguration_us = 25000}
packet = {gbps = 3200, oversubscription = 3}
"""


def random_rows(count: int, span_us: int, tors: int, sizes: tuple[float, float], duration_us: int) -> Iterator[str]:
    """Each row begins at a time of its own. The logarithms of the sizes are evenly spread."""
    rng = random.Random(1)
    for row in range(count):
        src, shift = rng.randrange(tors), rng.randrange(1, tors)
        size = round(sizes[0] * (sizes[1] / sizes[0]) ** rng.random())
        yield f"{int((row + rng.random()) * span_us / count)},{src},{(src + shift) % tors},{size},{duration_us}\n"


def make_trace(options: argparse.Namespace, case: str) -> Path:
    trace: Path = options.work / ("coflows.csv" if case == "capacity" else f"{case}.csv")
    if trace.exists():
        return trace
    if case in DRIFT_SECONDS:
        words = ["generate", "drift", "--seconds", str(DRIFT_SECONDS[case])]
    elif trace.stem == "coflows":
        words = ["import", options.coflows or sys.exit(f"{case} needs --coflows"), "--format", "coflow"]
    else:
        hours = RECORD_HOURS.get(case)
        # A record has 1 to 200 Gb/s for 30 s, and a flow 100 kB to 100 MB. A day's records have up to 100 Gb/s, as a
        # trace holds at most 2^62 bytes.
        sizes = (3.75e9, 7.5e11 if hours == 1 else 3.75e11)
        rows = (random_rows(hours * 2_000_000 * TORS[case] // 4096, hours * 3600 * 10**6, TORS[case], sizes, 30_000_000)
                if hours else random_rows(100_000, 10**6, TORS[case], (1e5, 1e8), 0))
        with open(trace, "w") as file:
            file.write(HEADER)
            file.writelines(rows)
        return trace
    subprocess.run([options.binary, "trace", *words, "--out", trace], check=True, stdout=subprocess.DEVNULL)
    return trace


def measure(options: argparse.Namespace, case: str) -> str:
    command = ["capacity", "--sweep", "split=0,16"] if case == "capacity" else ["rehearse"]
    if case == "packet-capacity":
        command = ["capacity", "--policy", "adaptive"]
    if case.startswith("packet-"):
        (options.work / "packet.toml").write_text(PACKET_FABRIC)
        command += ["--fabric", str(options.work / "packet.toml")]
    command += f"--tors {TORS[case]} --engine {options.engine} --threads {options.threads}".split()
    trace = make_trace(options, case)
    began = time.monotonic()
    process = subprocess.Popen([options.binary, *command, "--trace", trace, "--out", options.work / case],
                               stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{case} failed")
    return (f"{time.monotonic() - began:.2f} s, {usage.ru_utime + usage.ru_stime:.2f} core-seconds, "
            f"{usage.ru_maxrss // 1024} MiB, at a load of {os.getloadavg()[0]:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=TORS)
    parser.add_argument("--binary", type=Path, default="build/heliostat")
    parser.add_argument("--work", type=Path, required=True, help="a folder for the traces and the results")
    parser.add_argument("--coflows", help="Facebook's hour of coflows")
    parser.add_argument("--engine", choices=["fast", "full"], default="fast")
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    for case in options.cases:
        print(f"{case}: {measure(options, case)}", flush=True)


if __name__ == "__main__":
    main()
