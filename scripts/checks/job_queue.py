"""Runs jobs side by side, and reports every one that fails.

Jobs that no clock affects come first, and share all cores. Live jobs follow, each as if on a machine of its own: with
its own cores, and a loopback network that no other uses. Most of those leave their cores nearly idle, so the jobs that
only compute run on beneath them, in the time that they leave. The wide live jobs need all of their cores' time, and
wait for those too. Jobs start in the order given, as soon as there is room. Nothing is run twice, and no failure ends
the run.
"""

import contextlib
import functools
import os
import re
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# Linux shares time between sessions first, so the job lowers the weight of its own session too, where there is one.
IN_SPARE_TIME = ["chrt", "--idle", "0", "sh", "-c", 'echo 19 2>/dev/null >/proc/self/autogroup; exec "$@"', "sh"]
# A live job with more cores than this is wide.
USUAL_LIVE_CORES = 2
# This only ends a live job that hangs, so that the others are still reported.
LIVE_LIMIT_S = 1200
SHOWN_LINES = 200


@dataclass(frozen=True, eq=False)
class Job:
    name: str
    command: str  # For bash. $JOBS and $CMAKE_BUILD_PARALLEL_LEVEL say how many processes it may run at once.
    cores: int  # A machine with fewer gives it all that it has.
    live: bool = False
    after: "Job | None" = None
    # A build's program. The jobs after a failed build still run if this exists, so that they can show their own faults.
    makes: Path | None = None
    skipped_with: int | None = None  # The exit status by which it says that there was nothing to run.
    background: bool = False  # It has no time limit and hardly writes, so it may run beneath live jobs.

    def may_start(self, unfinished: "set[Job]") -> bool:
        """`unfinished` are the jobs that are not live, and have not ended."""
        if self.live and unfinished:
            return self.cores <= USUAL_LIVE_CORES and all(other.background for other in unfinished)
        return self.after not in unfinished


@dataclass(frozen=True)
class Outcome:
    job: Job
    verdict: str  # "ok", "skipped" or "FAILED".
    seconds: float
    processor_seconds: float
    log: Path

    def __str__(self) -> str:
        return f"{self.verdict:7} {self.seconds:5.0f} s {self.processor_seconds:6.0f} s of processor  {self.job.name}"


class Running:
    """A job's processes. They write to a file, as a pipe would stay open for any that a failed test left behind."""

    def __init__(self, job: Job, places: list[int], prefix: list[str], log: Path) -> None:
        self.job, self.places, self.log = job, places, log
        self.began = time.monotonic()
        width = {name: str(len(places)) for name in ("JOBS", "CMAKE_BUILD_PARALLEL_LEVEL")}
        log.write_text(f"$ {job.command}\n")
        with log.open("a") as output:
            self.process = subprocess.Popen([*prefix, "bash", "-c", job.command], env=os.environ | width,
                                            stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                                            process_group=None if job.background else 0,
                                            start_new_session=job.background)

    def signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def outcome(self) -> Outcome | None:
        """Returns None while the job runs."""
        seconds = time.monotonic() - self.began
        ended, status, usage = os.wait4(self.process.pid, os.WNOHANG)
        if not ended:
            if self.job.live and seconds > LIVE_LIMIT_S:
                self.signal(signal.SIGKILL)
            return None
        self.signal(signal.SIGKILL)
        code = self.process.returncode = os.waitstatus_to_exitcode(status)
        verdict = "ok" if code == 0 else "skipped" if code == self.job.skipped_with else "FAILED"
        with self.log.open("a") as output:
            output.write(f"It ended with status {code} after {seconds:.0f} s.\n")
        return Outcome(self.job, verdict, seconds, usage.ru_utime + usage.ru_stime, self.log)


class Queue:
    def __init__(self, logs: Path, live_jobs_per_core: int = 1) -> None:
        self.logs = logs
        self.cores = sorted(os.sched_getaffinity(0))
        self.live_jobs_per_core = live_jobs_per_core
        self.began = time.monotonic()
        self.outcomes: dict[Job, Outcome] = {}
        self.synced = False

    def run(self, jobs: list[Job], slots: int) -> None:
        """`slots` is how many processes the jobs that are not live may run at once."""
        self.logs.mkdir(parents=True, exist_ok=True)
        waiting = list(jobs)
        running: list[Running] = []
        # Each job takes a place for each process that it may run. A live job's places stand for its cores.
        places = {False: list(range(slots)), True: list(range(len(self.cores) * self.live_jobs_per_core))}
        try:
            while waiting or running:
                unfinished = {job for job in [*waiting, *(each.job for each in running)] if not job.live}
                for live in (False, True):
                    for job in [job for job in waiting if job.live == live and job.may_start(unfinished)]:
                        taken = {place for each in running if each.job.live == live for place in each.places}
                        free = [place for place in places[live] if place not in taken]
                        wanted = self.width(job, len(places[live]))
                        if wanted > len(free):
                            break
                        waiting.remove(job)
                        if started := self.start(job, free[:wanted]):
                            running.append(started)
                time.sleep(0.05)
                for each in list(running):
                    if outcome := each.outcome():
                        running.remove(each)
                        self.note(outcome)
        finally:
            for each in running:
                each.signal(signal.SIGTERM)
                self.note(Outcome(each.job, "FAILED", time.monotonic() - each.began, 0, each.log))

    @functools.cached_property
    def has_networks(self) -> bool:
        return subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode == 0

    def width(self, job: Job, places: int) -> int:
        # Clusters that share a network could take each other's ports, so they run one at a time.
        if job.live and not self.has_networks:
            return places
        return min(job.cores, len(self.cores) if job.live else places)

    def start(self, job: Job, places: list[int]) -> Running | None:
        log = self.logs / (re.sub(r"[^\w.]+", "-", job.name) + ".log")
        if job.after and job.after.makes and not job.after.makes.exists():
            log.write_text(f"It did not run, as there is no {job.after.makes}.\n")
            self.note(Outcome(job, "FAILED", 0, 0, log))
            return None
        if job.live and not self.synced:
            os.sync()  # A replica's sync would otherwise wait behind what the compilers wrote.
            self.synced = True
        prefix = IN_SPARE_TIME if job.background else []
        if job.live and self.has_networks:
            cores = [self.cores[place % len(self.cores)] for place in places]
            prefix = ["taskset", "--cpu-list", ",".join(map(str, cores)), *OWN_NETWORK]
        return Running(job, places, prefix, log)

    def note(self, outcome: Outcome) -> None:
        self.outcomes[outcome.job] = outcome
        minutes, seconds = divmod(int(time.monotonic() - self.began), 60)
        where = f" (see {outcome.log})" if outcome.verdict == "FAILED" else ""
        print(f"{minutes:3}:{seconds:02}  {outcome}{where}", flush=True)

    def report(self) -> bool:
        """Prints what each failed job wrote, and a count. Returns whether some job passed and none failed."""
        failed = [outcome for outcome in self.outcomes.values() if outcome.verdict == "FAILED"]
        passed = sum(outcome.verdict == "ok" for outcome in self.outcomes.values())
        # The first to fail are the likeliest causes, so they come last, where a reader starts.
        for outcome in reversed(failed):
            command, *lines = outcome.log.read_text(errors="replace").splitlines()
            left_out = [f"... {outcome.log} has the lines before these."] * (len(lines) > SHOWN_LINES)
            print(f"\n== {outcome.job.name}", command, *left_out, *lines[-SHOWN_LINES:], sep="\n")
        print("", *failed, f"{passed} passed, {len(failed)} failed", sep="\n")
        return passed > 0 and not failed
