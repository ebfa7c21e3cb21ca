"""A device that has seen a later agent than the log knows of, or the agent of another spine."""

import shutil
import subprocess
import time
from contextlib import closing

from gnmi_support import Device, Relay, attach, stop_agent, write_devices
from live_support import wait_until
from operator_support import connect, delete_memos, schedule


def test_a_device_takes_the_agents_of_a_log_that_was_put_back_once_restarted(rig, heliostat, tmp_path):
    device = Device(rig.binary, tmp_path)
    heliostat("down")
    (rig.folder / "devices.toml").write_text(f'version = 1\n[[device]]\nspine = 6\naddress = "{device.address}"\n')
    shutil.copytree(rig.folder / "data", tmp_path / "copy")
    device.start()
    try:
        for _ in range(3):
            heliostat("up")
            heliostat("down")
        shutil.rmtree(rig.folder / "data")
        shutil.copytree(tmp_path / "copy", rig.folder / "data")
        delete_memos(rig.folder)
        with subprocess.Popen([rig.binary, "up"], cwd=tmp_path):
            rig.status_when(lambda status: "restart its gNMI server" in str(status["troubles"]))
            device.kill()
            device.start()
            rig.healthy()
    finally:
        device.kill()
        device.holder.close()


def test_a_spine_lights_nothing_on_the_device_of_another_under_a_second_address(rig, tmp_path):
    device = Device(rig.binary, tmp_path)
    device.start()
    try:
        with closing(Relay(device, "127.0.0.2")) as alias:
            attach(rig, device)
            rig.heliostat("schedule", "pause")
            second = f'[[device]]\nspine = 7\naddress = "{alias.address}"\n'
            write_devices(rig.folder, device, f"timeout_ms = 2000\n{second}timeout_ms = 2000\n")
            rig.kill("switch:7")
            rig.start("switch:7")
            rig.post("/v1/schedule?timeout=1", schedule(connect(7, [0, 1])))
            rig.status_when(lambda status: str(status["troubles"]).count("same identity") == 2)
            deadline = time.monotonic() + 3  # Longer than a claim waits.
            while time.monotonic() < deadline:
                assert (7, 0, 1) not in rig.circuits("lit")
                time.sleep(0.1)
            write_devices(rig.folder, device, "timeout_ms = 2000\n")
            for agent in ("switch:7", "switch:6"):
                rig.kill(agent)
                rig.start(agent)
            rig.healthy()
    finally:
        device.kill()
        device.holder.close()


def test_the_device_of_a_drained_spine_can_serve_another_while_its_agent_is_gone(rig, tmp_path):
    """Bug 3173."""
    def twins():
        return str(rig.status_when(bool)["troubles"]).count("same identity")

    def serves():
        assert twins() == 0
        return rig.metric("switch:7", "switch_device_reachable") == 1

    device = Device(rig.binary, tmp_path)
    device.start()
    try:
        attach(rig, device)
        rig.healthy()
        rig.heliostat("drain", "--spine", 6)
        stop_agent(rig)
        (rig.folder / "devices.toml").write_text(
            f'version = 1\n[[device]]\nspine = 7\naddress = "{device.address}"\ntimeout_ms = 1500\n')
        rig.kill("switch:7")
        rig.start("switch:7")
        wait_until(serves)
        rig.heliostat("schedule", "pin", 7, 0, 1)
        with closing(Relay(device, "127.0.0.2")) as alias:
            write_devices(rig.folder, alias, "timeout_ms = 1500\n")
            rig.start("switch:6")
            wait_until(lambda: twins() > 0 and (7, 0, 1) not in rig.circuits("lit"))
    finally:
        device.kill()
        device.holder.close()


def test_two_spines_whose_addresses_are_exchanged_restart_in_one_command(rig, tmp_path):
    """Bug 3173."""
    def list_devices(spines):
        (rig.folder / "devices.toml").write_text("version = 1\n" + "".join(
            f'[[device]]\nspine = {spine}\naddress = "{device.address}"\ntimeout_ms = 1500\n'
            for spine, device in zip(spines, devices)))

    devices = [Device(rig.binary, tmp_path) for _ in range(2)]
    try:
        for device in devices:
            device.start()
        for spines in ((6, 7), (7, 6)):
            list_devices(spines)
            said = rig.heliostat("cluster", "restart", "switch:6", "switch:7").stdout
            assert [said.count(f"switch:{spine}") for spine in spines] == [1, 1]
        rig.healthy()
        assert [rig.metric(f"switch:{spine}", "switch_device_reachable") for spine in (6, 7)] == [1, 1]
    finally:
        for device in devices:
            device.kill()
            device.holder.close()
