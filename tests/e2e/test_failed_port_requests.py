"""Requests on a spine whose device has one failed port: the one on which ToR 0 sends."""

import pytest
from gnmi_support import Device
from operator_support import connect, schedule

SPINE = 6


@pytest.fixture
def broken(rig, binary, tmp_path):
    device = Device(binary, tmp_path)
    device.start("--failed-port", "1A")
    (rig.folder / "devices.toml").write_text(
        f'version = 1\n[[device]]\nspine = {SPINE}\naddress = "{device.address}"\n')
    rig.kill(f"switch:{SPINE}")
    rig.start(f"switch:{SPINE}")
    rig.status_when(lambda status: status["trouble_kinds"] == ["failed_ports"])
    yield rig
    device.kill()
    device.holder.close()


def outcome(rig, path, body=None):
    return rig.post(path, body).body["outcome"]


def test_a_circuit_on_a_failed_port_holds_up_only_its_own_request(broken):
    dark = f"spine={SPINE}&src=0&dst=7"
    assert outcome(broken, f"/v1/pin?{dark}&timeout=3") == "committed"
    assert outcome(broken, f"/v1/unpin?{dark}") == "done"
    assert outcome(broken, f"/v1/pin?spine={SPINE}&src=2&dst=3") == "done"
    plan = schedule(connect(SPINE, [4, 5]), connect(SPINE, [4, 6], at_us=100_000))
    assert outcome(broken, "/v1/schedule", plan) == "done"
    assert broken.circuits("lit") == {(SPINE, 2, 3), (SPINE, 4, 6)}


def test_a_schedule_that_was_never_lit_is_replaced_by_its_undoing(broken):
    plan = schedule(connect(SPINE, [0, 7]))
    assert outcome(broken, "/v1/schedule?request_id=1&timeout=3", plan) == "committed"
    assert outcome(broken, "/v1/schedule", schedule({"at_us": 0, "spine": SPINE, "disconnect": [[0, 7]]})) == "done"
    assert outcome(broken, "/v1/schedule?request_id=1", plan) == "replaced"
