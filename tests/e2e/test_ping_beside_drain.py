"""The route of a ping that has to be sent again while a ToR is drained."""

import signal

import pytest
from live_support import SMALL_FABRIC


@pytest.fixture
def patient_rig(request, monkeypatch):
    """No host gives up on a spine during the test, so none has a reason to use a drained part."""
    monkeypatch.setattr("live_support.SMALL_FABRIC", SMALL_FABRIC + "quiet_after_ms = 2500\nlease_ms = 3000\n")
    return request.getfixturevalue("rig")


def test_a_drained_tor_relays_no_second_attempt(patient_rig):
    rig = patient_rig
    rig.heliostat("drain", "--tor", 5)
    for _ in range(200):
        rig.signal("switch:2", signal.SIGSTOP)  # The first attempt usually takes this spine.
        try:
            route = rig.json("ping", 8, 7, "--timeout-ms", 20_000)["route"]
        finally:
            rig.signal("switch:2", signal.SIGCONT)
        assert 5 not in [hop["tor"] for hop in route]
