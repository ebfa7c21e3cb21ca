"""Builds and runs the tests, or any of the other checks. CONTRIBUTING.md describes the groups."""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

from job_queue import Job, Queue
from plan import GROUPS

USUAL_SECONDS = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument("groups", nargs="*", metavar="GROUP", default=["unit", "e2e"],
                        help=f"all, or some of {', '.join(GROUPS)}; by default unit and e2e")
    parser.add_argument("--only", choices=["live", "offline"], help="only the jobs that need a clock, or the others")
    parser.add_argument("--match", default="", help="only the jobs whose names hold this pattern")
    parser.add_argument("--no-build", action="store_true", help="test the programs that have been built already")
    parser.add_argument("--list", action="store_true", help="print the jobs in their order, and run none")
    options = parser.parse_args()
    if unknown := set(options.groups) - {"all", *GROUPS}:
        parser.error(f"there is no group {min(unknown)}")
    return options


def choose(options: argparse.Namespace) -> list[Job]:
    """Gives the builds first, and then the other jobs, longest first. Those of the background come last."""
    jobs = [job for name, group in GROUPS.items() if {name, "all"} & {*options.groups} for job in group()
            if re.search(options.match, job.name) and options.only in (None, "live" if job.live else "offline")]
    seconds = tomllib.loads(Path(__file__).with_name("seconds.toml").read_text())
    builds = [] if options.no_build else [job.after for job in jobs if job.after]
    # Among live jobs the wide ones lead, since cores stand idle while a wide job waits for enough of them.
    jobs.sort(key=lambda job: (job.cores if job.live else 0, seconds.get(job.name, USUAL_SECONDS)), reverse=True)
    jobs.sort(key=lambda job: job.background)  # Live jobs need not wait for these.
    return [*dict.fromkeys(builds), *jobs]


def main() -> int:
    options = parse_arguments()
    jobs = choose(options)
    if options.list:
        print(*(f"{job.name}: {job.command}" for job in jobs), sep="\n")
        return 0
    # Jobs run side by side, and only one may use the package manager.
    tools = [name for name in ("lint", "spec", "lab") if {name, "all"} & {*options.groups}]
    subprocess.run(["scripts/install-packages", "build", "test", *tools], check=True)
    # A node that aborts fails its run, whereas one that only wrote to its log would go unnoticed.
    os.environ.update({f"{name}_OPTIONS": "halt_on_error=1:abort_on_error=1" for name in ("ASAN", "UBSAN", "TSAN")})
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    queue = Queue(Path("build/checks"))
    finished = False
    with contextlib.suppress(KeyboardInterrupt):
        # With two processes for each core, none idles while a build is down to its last few files.
        queue.run(jobs, slots=int(subprocess.check_output(["scripts/jobs", "2"])))
        finished = True
    return 0 if queue.report() and finished else 1


if __name__ == "__main__":
    sys.exit(main())
