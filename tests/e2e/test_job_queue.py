"""The queue that runs every check hides no failure."""

import os
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts/checks"))
from job_queue import Job, Queue  # noqa: E402

pytestmark = pytest.mark.offline


@pytest.fixture
def run(tmp_path, monkeypatch, capsys):
    """Returns whether the jobs passed, and what the queue printed. Its wait for the disk is left out."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(os, "sync", lambda: None)

    def run_jobs(*jobs, slots=4):
        queue = Queue(tmp_path / "logs")
        queue.run(list(jobs), slots)
        return queue.report(), capsys.readouterr().out

    return run_jobs


def test_every_failure_is_reported_with_its_output(run):
    passed, printed = run(Job("first", "echo $((40 + 1))st; false", 1), Job("sound", "echo $((40 + 2))nd", 1),
                          Job("killed", "echo $((40 + 3))rd; kill -9 $$", 1, live=True),
                          Job("empty", "exit 5", 1, skipped_with=5), Job("other status", "exit 4", 1, skipped_with=5))
    assert not passed and printed.endswith("\n1 passed, 3 failed\n")
    assert "41st" in printed and "43rd" in printed and "42nd" not in printed


def test_a_run_that_checks_nothing_does_not_pass(run):
    assert not run(Job("empty", "exit 5", 1, skipped_with=5))[0]


@pytest.mark.parametrize("command, counts", [("touch program", "3 passed, 0 failed"), ("false", "0 passed, 3 failed"),
                                             ("touch program; false", "2 passed, 1 failed")])
def test_jobs_follow_their_build_if_it_made_a_program(run, command, counts):
    build = Job("build", command, 1, makes=Path("program"))
    tests = [Job(f"test {live}", "test -e program", 1, live, after=build) for live in (False, True)]
    assert run(*tests, build)[1].endswith(f"\n{counts}\n")


def test_a_job_that_is_wider_than_the_machine_gets_all_of_it(run):
    jobs = [Job(f"job {count}", 'test "$JOBS" = 4 && mkdir turn && sleep 0.1 && rmdir turn', 99) for count in range(3)]
    assert run(*jobs)[0]


def test_live_jobs_come_last_and_never_share_a_core(run):
    hold = """cores=$(/usr/bin/python3 -c 'import os; print(*os.sched_getaffinity(0))')
              test -e compiled && mkdir $cores && sleep 0.1 && rmdir $cores"""
    live = [Job(f"live {count}", hold, 1 + count % 3, live=True) for count in range(6)]
    assert run(*live, Job("compiler", "sleep 0.1 && touch compiled", 1))[0]


def test_background_jobs_yield_to_the_usual_live_ones_and_end_before_the_wide(run):
    compute = """chrt --pid $$ | grep SCHED_IDLE &&
                 timeout 100 sh -c 'until test -e usual; do sleep 0.1; done' && sleep 0.2 && touch end"""
    assert run(Job("wide", "test -e end", 3, live=True), Job("usual", "touch usual", 2, live=True),
               Job("background", compute, 1, background=True))[0]


def test_a_failure_in_the_background_is_awaited_and_reported(run):
    passed, printed = run(Job("live", "true", 1, live=True), Job("late", "sleep 0.5; false", 1, background=True))
    assert not passed and printed.endswith("\n1 passed, 1 failed\n")
