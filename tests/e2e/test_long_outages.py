"""Outages that outlast the peaks, while a rotor's drain waits."""

import pytest
from test_drain_peaks import rehearse  # noqa: F401
from test_trials import drain_of, expect_no_drops_at_the_end, fabric_of, outage, steady

pytestmark = pytest.mark.offline


@pytest.mark.parametrize("from_ms, until_ms", [(1100, 7100), (500, 7500)])
def test_no_trial_of_a_rotor_passes_while_the_sender_is_away(rehearse, tmp_path, from_ms, until_ms):  # noqa: F811
    rehearse(*steady([(0, 2, 360)]), fabric=fabric_of(9, 2, 2, 1),
             faults=drain_of(spine=2) + outage("tor:0", from_ms, until_ms, "pause", "resume"))
    expect_no_drops_at_the_end(tmp_path)


def test_a_harmless_drain_of_a_rotor_ends_once_the_sender_is_back(rehearse):  # noqa: F811
    summary = rehearse(*steady([(0, 2, 150)]), fabric=fabric_of(9, 2, 2, 1),
                       faults=drain_of(spine=2) + outage("tor:0", 500, 6000, "pause", "resume"))
    assert summary["drains"][0]["done_ms"] < 9000


def test_no_outage_of_another_rotor_frees_a_drain(rehearse, tmp_path):  # noqa: F811
    rehearse(*steady([(0, "*", 260)]), fabric=fabric_of(16, 0, 3, 4),
             faults=drain_of(spine=0) + outage("switch:1", 1100, 8100))
    expect_no_drops_at_the_end(tmp_path)
