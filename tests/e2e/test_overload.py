"""What a leader still does when demand changes faster than it can plan, or than its circuits can follow."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.offline
TOOL = Path(__file__).resolve().parents[2] / "bench/overload/overload.py"


def measure(binary, thousands, *options):
    """Returns the circuits and the useful ones a second, and the p99 of the lasting pairs' waits."""
    command = [sys.executable, TOOL, thousands, "--binary", binary, "--tors", 128, "--seconds", 1.2, *options]
    line = subprocess.check_output(list(map(str, command)), text=True)
    return tuple(map(float, re.search(r"(\d+) circuits, (\d+) useful.* (\S+) at p99", line).groups()))


@pytest.mark.parametrize("engine", ["full", "fast"])
def test_four_times_the_limit_costs_only_brief_pairs(binary, engine):
    slowed = ("--slower", 100, "--engine", engine)
    peak = measure(binary, 20, *slowed)[1]
    _, useful, lasting_ms = measure(binary, 80, *slowed)
    assert useful >= 0.85 * peak > 12_000
    assert lasting_ms < 100


@pytest.mark.parametrize("engine", ["full", "fast"])
def test_so_does_a_queue_of_rows_that_the_planner_cannot_see(binary, engine):
    slow_rows = ("--slower", 1, "--row-ns", 3000, "--gap-ms", 4, "--engine", engine)
    circuits, useful, lasting_ms = measure(binary, 120, "--tors", 512, *slow_rows)
    assert useful > 0.6 * circuits
    assert lasting_ms < 100


def test_a_far_leader_builds_no_circuits_for_pairs_that_end_first(binary):
    far = ("--slower", 1, "--hop-us", 5000, "--gap-ms", 5)
    circuits, _, lasting_ms = measure(binary, 10, "--brief-ms", 20, 30, *far)
    assert circuits < 2500
    assert lasting_ms < 100


def test_no_tor_is_passed_over_for_good_because_its_first_needs_were_brief(binary):
    """The flood at the start leaves some senders held down, just as the planner runs out of time to learn better."""
    assert measure(binary, 171, "--tors", 256, "--seconds", 1.5, "--seed", 12, "--engine", "fast")[2] < 100
