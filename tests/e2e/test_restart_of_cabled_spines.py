"""`cluster restart` of spines that have several devices, whose troubles are not among the agent's faults."""

import subprocess
from contextlib import ExitStack, closing

import pytest
from gnmi_support import Device, Relay
from live_support import SMALL_FABRIC, wait_until
from operator_support import connect, schedule
from test_restart_of_needed_switches import logged
from test_restart_traffic import sending

AGENTS = ("switch:6", "switch:7")


def list_devices(rig, devices, timeout_ms):
    (rig.folder / "devices.toml").write_text("version = 1\n" + "".join(
        f'[[device]]\ndevice = {number}\naddress = "{device.address}"\ntimeout_ms = {timeout_ms}\n'
        for number, device in enumerate(devices)))


@pytest.fixture
def cabled(start, binary, tmp_path):
    """Spine 6 has the first four devices, and spine 7 the others."""
    with ExitStack() as stack:
        rig = start(SMALL_FABRIC.replace("[demand_aware]", "[demand_aware]\nports = 8"))
        devices = [Device(binary, tmp_path) for _ in range(8)]
        for device in devices:
            device.start()
            stack.enter_context(device.holder)
            stack.callback(device.kill)
        relays = [stack.enter_context(closing(Relay(device))) for device in devices]
        list_devices(rig, relays, 1500)
        rig.kill(*AGENTS)
        wait_until(lambda: logged(rig, "is in contact") >= len(devices))
        rig.healthy()
        yield rig, relays


def test_cabled_spines_whose_addresses_are_exchanged_restart_in_one_command(cabled):
    """Bug 3213."""
    rig, relays = cabled
    list_devices(rig, relays[4:] + relays[:4], 1500)
    done = subprocess.run([rig.binary, "cluster", "restart", *AGENTS, "--force", "--timeout-s", "10"],
                          cwd=rig.folder.parent, capture_output=True, text=True)
    assert logged(rig, "switch:7: restarting"), done.stderr
    rig.healthy()


def test_slow_sets_do_not_get_a_needed_cabled_switch_restarted(cabled, tmp_path):
    """Bug 3214."""
    rig, relays = cabled
    list_devices(rig, relays, 300_000)  # A first agent would wait that out.
    rig.heliostat("cluster", "restart", "switch:7", "--force", "--timeout-s", 100)
    rig.heliostat("schedule", "pause")
    (tmp_path / "s.jsonl").write_text(schedule(connect(6, [0, 9]), connect(7, [0, 9])))
    rig.heliostat("schedule", "apply", "s.jsonl")
    with sending(rig, 1.3):
        for relay in relays[4:]:
            relay.set_takes_s = 280
        moves = schedule(connect(7, [2, 3], [12, 13], [4, 14], [15, 5]))
        # So brief a call may end before it has reached the leader.
        wait_until(lambda: rig.post("/v1/schedule?timeout=0.05", moves).body["outcome"] == "committed")
        rig.status_when(lambda status: all(f"device {n} has not answered" in str(status) for n in range(4, 8)))
        with subprocess.Popen([rig.binary, "cluster", "restart", "switch:7", "--timeout-s", "4"],
                              cwd=rig.folder.parent, stderr=subprocess.PIPE, text=True) as command:
            wait_until(lambda: command.poll() is not None or logged(rig, "switch:7: restarting") > 1)
            command.kill()
            refusal = command.communicate()[1]
        assert logged(rig, "switch:7: restarting") == 1
        assert "not ready after 4 s" in refusal, "it ended before it came to the switch"
