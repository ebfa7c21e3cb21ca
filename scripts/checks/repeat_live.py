#!/usr/bin/python3 -B
"""Runs live end-to-end tests again and again, side by side, to find those that fail by chance."""

import argparse
import contextlib
import os
import shlex
import signal
import sys
import tempfile
from pathlib import Path

from job_queue import Job, Queue
from plan import NO_TEST_WAS_CHOSEN, PYTEST, live_cores


def file_of(test: str) -> Path:
    return Path(test.partition("::")[0])


def one_round(test: str, number: int, folders: str) -> Job:
    """Its folder is removed as it ends, since conftest.py has copied what a failed test left."""
    command = (f'folder=$(mktemp -d -p {shlex.quote(folders)}); trap \'rm -rf "$folder"\' EXIT; '
               f'{PYTEST} -m live --basetemp "$folder" {shlex.quote(test)}')
    name = test.removeprefix(f"{file_of(test).parent}/")
    return Job(f"{name}, round {number}", command, live_cores(file_of(test)), live=True,
               skipped_with=NO_TEST_WAS_CHOSEN)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tests", nargs="+", metavar="TEST", help="a file, or FILE::NAME as for pytest")
    parser.add_argument("--rounds", type=int, default=24)
    parser.add_argument("--jobs-per-core", type=int, default=2, choices=range(1, 9), metavar="1..8",
                        help="1 is as in scripts/test, and at about 4 the cores are full")
    options = parser.parse_args()
    for path in map(file_of, options.tests):
        if not path.is_file():
            parser.error(f"there is no file {path}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    queue = Queue(Path("build/repeats", str(os.getpid())), options.jobs_per_core)
    finished = False
    with tempfile.TemporaryDirectory() as folders, contextlib.suppress(KeyboardInterrupt):
        rounds = range(1, options.rounds + 1)
        queue.run([one_round(test, number, folders) for number in rounds for test in options.tests], slots=0)
        finished = True
    return 0 if queue.report() and finished else 1


if __name__ == "__main__":
    sys.exit(main())
