"""Steady traffic that fits goes on fitting after an event that leaves it room."""

import pytest
from jobs_support import rows_of
from operator_support import connect, schedule
from test_drain_peaks import DropsForGood, stream
from test_drain_peaks import rehearse  # noqa: F401
from test_trials import drain_of, fabric_of

pytestmark = pytest.mark.offline


def most_drops(tmp_path, from_ms, until_ms):
    return max(float(row["dropped_buffer_overflow_gbps"]) for row in rows_of(tmp_path / "r" / "timeseries.csv")
               if from_ms < float(row["time_ms"]) < until_ms)


@pytest.mark.parametrize("sender", [7, 13])
def test_drops_end_with_a_backlog_of_spread_traffic(rehearse, tmp_path, sender):  # noqa: F811
    rehearse(stream(7, "*", 0, 3000, 262), stream(13, "*", 0, 3000, 260), stream(sender, "*", 1000, 1040, 300),
             fabric=fabric_of(16, 2, 1, 3, "consensus.replicas = 3\n"), faults=drain_of(500, spine=1, force="true"),
             schedule=schedule(connect(3, [7, 13], [13, 2]), connect(4, [7, 13], [13, 1]), connect(5, [7, 8], [13, 0])))
    assert not most_drops(tmp_path, 700, 950)
    assert not most_drops(tmp_path, 2500, 2950)


@pytest.mark.xfail(strict=True, raises=DropsForGood, reason="bug 3299: a backlog is dealt worse relays")
def test_drops_end_with_a_backlog_of_senders_whose_circuits_meet(rehearse, tmp_path):  # noqa: F811
    rehearse(stream(2, "*", 0, 2000, 295), stream(5, "*", 0, 2000, 295), stream(2, "*", 1000, 1040, 300),
             fabric=fabric_of(8, 2, 1, 4, "consensus.replicas = 3\n"), faults=drain_of(100, spine=1, force="true"))
    assert not most_drops(tmp_path, 700, 950)
    if worst := most_drops(tmp_path, 1800, 1950):
        raise DropsForGood(f"{worst} Gb/s")


@pytest.mark.parametrize("sender", [5, 6, 7])
def test_a_rotor_ports_drain_takes_a_slot_only_from_the_tors_that_it_serves(rehearse, tmp_path, sender):  # noqa: F811
    """These ToRs share a host with ToR 4, which alone of the four reaches ToR 10 over spine 1."""
    rehearse(stream(sender, "*", 0, 2000, 258), fabric=fabric_of(16, 0, 3, 5),
             faults=drain_of(500, spine=1, tor=10, force="true"))
    assert not most_drops(tmp_path, 0, 2000)
