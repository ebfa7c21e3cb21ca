#!/usr/bin/python3
"""Runs a program's unit tests again and again, and stops each at random moments, as a busy machine would."""

import argparse
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

MEAN_RUNNING_S = 0.03


def test_names(program: str, pattern: str) -> list[str]:
    listing = subprocess.check_output([program, "--gtest_list_tests", f"--gtest_filter={pattern}"], text=True)
    names, suite = [], ""
    for line in filter(str.strip, listing.splitlines()):
        if line.startswith(" "):
            names.append(suite + line.split()[0])
        else:
            suite = line.split()[0]
    return names


def passes(program: str, name: str, longest_stall_s: float) -> bool:
    """Prints what a test wrote if it fails. Most stalls are short, so that a test takes only about twice as long."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        test = subprocess.Popen([program, f"--gtest_filter={name}"], stdout=output, stderr=output, process_group=0)
        while test.poll() is None:
            os.killpg(test.pid, signal.SIGSTOP)
            time.sleep(longest_stall_s * random.random() ** 3)
            os.killpg(test.pid, signal.SIGCONT)
            time.sleep(random.expovariate(1 / MEAN_RUNNING_S))
        if test.returncode != 0:
            output.seek(0)
            print(output.read(), flush=True)
    return test.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="such as build-address/live_test")
    parser.add_argument("--filter", default="*", help="as for --gtest_filter")
    parser.add_argument("--rounds", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--stall-ms", type=float, default=80, help="the longest stop")
    options = parser.parse_args()
    names = test_names(options.program, options.filter) * options.rounds
    if not names:
        parser.error("no test is chosen")
    with ThreadPoolExecutor(options.jobs) as pool:
        passed = sum(pool.map(lambda name: passes(options.program, name, options.stall_ms / 1000), names))
    print(f"{passed} passed, {len(names) - passed} failed")
    return 0 if passed == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
