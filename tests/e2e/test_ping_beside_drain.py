"""The route of a ping that has to be sent again while a ToR is drained."""

import signal

import pytest
from live_support import SMALL_FABRIC


class RelayedByDrainedTorError(Exception):
    pass


@pytest.fixture
def patient_rig(request, monkeypatch):
    """No host gives up on a spine during the test, so none has a reason to use a drained part."""
    monkeypatch.setattr("live_support.SMALL_FABRIC", SMALL_FABRIC + "quiet_after_ms = 2500\nlease_ms = 3000\n")
    return request.getfixturevalue("rig")


@pytest.mark.xfail(reason="bug 389: a retry may go by way of any ToR", strict=True, raises=RelayedByDrainedTorError)
def test_a_drained_tor_relays_no_second_attempt(patient_rig):
    rig = patient_rig
    rig.heliostat("drain", "--tor", 5)
    for _ in range(200):
        rig.signal("switch:2", signal.SIGSTOP)  # The first attempt usually takes this spine.
        try:
            route = rig.json("ping", 8, 7, "--timeout-ms", 20_000)["route"]
        finally:
            rig.signal("switch:2", signal.SIGCONT)
        if 5 in [hop["tor"] for hop in route]:
            raise RelayedByDrainedTorError
