"""Trials of removals beside outages, pauses and bursts."""

import pytest
from jobs_support import rows_of
from test_drain_peaks import FABRIC, DropsForGood, drains, fault, stream
from test_drain_peaks import rehearse  # noqa: F401

EIGHT_TORS = FABRIC.replace("tors = 16", "tors = 8")
# By the estimate, these can do without more of spine 4 than they can.
PAIRS = [(6, 2, 157), (0, 1, 50), (5, 1, 136), (4, 3, 50), (4, 6, 53), (3, 4, 51), (4, 2, 95), (6, 1, 156),
         (2, 3, 91), (1, 3, 89), (0, 6, 136), (5, 3, 54), (2, 6, 53), (1, 4, 73), (0, 7, 118)]


class DrainIsLate(AssertionError):
    pass


def expect_no_drops_at_the_end(tmp_path):
    late = [row for row in rows_of(tmp_path / "r" / "timeseries.csv") if 9500 < float(row["time_ms"]) < 10_000]
    if worst := max(float(row["dropped_buffer_overflow_gbps"]) for row in late):
        raise DropsForGood(f"{worst} Gb/s")


def steady(pairs):
    return [stream(src, dst, 0, 10_000, gbps) for src, dst, gbps in pairs]


@pytest.mark.parametrize("target, begins, from_ms, ends, until_ms", [
    ("tor:0", "kill", 3500, "restart", 3600),
    ("switch:4", "kill", 3500, "restart", 3600),
    pytest.param("switch:5", "pause", 1400, "resume", 2500,
                 marks=pytest.mark.xfail(strict=True, raises=DropsForGood, reason="bug 3104")),
])
def test_an_outage_frees_no_harmful_drain(rehearse, tmp_path, target, begins, from_ms, ends, until_ms):  # noqa: F811
    outage = fault(from_ms, begins, target) + fault(until_ms, ends, target)
    rehearse(*steady(PAIRS), fabric=EIGHT_TORS, faults=drains(1500, [4]) + outage)
    expect_no_drops_at_the_end(tmp_path)


@pytest.mark.xfail(strict=True, raises=DropsForGood, reason="bug 3105: only the resting pair's lull is noticed")
def test_no_trial_passes_in_the_lull_of_another_pair(rehearse, tmp_path):  # noqa: F811
    for src, dst, gbps in PAIRS:
        others = steady(pair for pair in PAIRS if pair[:2] != (src, dst))
        rehearse(*others, stream(src, dst, 0, 1450, gbps), stream(src, dst, 2450, 10_000, gbps),
                 fabric=EIGHT_TORS, faults=drains(1500, [4]))
        expect_no_drops_at_the_end(tmp_path)


@pytest.mark.xfail(strict=True, raises=DrainIsLate, reason="bug 3107: trials wait for bursts that have moved on")
def test_a_harmless_drain_ends_under_bursts(heliostat, rehearse, tmp_path):  # noqa: F811
    heliostat("trace", "generate", "bursts", "--tors", 16, "--seed", 2, "--seconds", 3, "--out", "b.csv")
    summary = rehearse(trace=(tmp_path / "b.csv").read_text(), fabric="tors = 16\n", faults=drains(1000, [48, 49]))
    if max(drain["done_ms"] for drain in summary["drains"]) > 3000:
        raise DrainIsLate(summary["drains"])


@pytest.mark.xfail(strict=True, raises=DropsForGood, reason="bug 3115: drops outlast a failed trial")
def test_drops_end_with_a_failed_trial(rehearse, tmp_path):  # noqa: F811
    rehearse(*steady(PAIRS), fabric=EIGHT_TORS + 'planner.policy = "greedy"\n', faults=drains(1500, [4]))
    expect_no_drops_at_the_end(tmp_path)
