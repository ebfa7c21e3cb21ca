"""Spines of several devices, each of which is a gNMI target of its own."""

import csv
import io
import signal
import subprocess
import tomllib
from collections import defaultdict
from contextlib import ExitStack

import grpc
import pytest
from gnmi_support import AGENT, SPINE, Device, path, protoc, restart_agent, stop_agent
from live_support import kept_promises, wait_until, write_inputs
from operator_support import Rig


def write_cabled_inputs(folder, seconds, keys=""):
    """Each spine has two first devices and two second ones."""
    write_inputs(folder, seconds)
    fabric = folder / "f.toml"
    fabric.write_text(fabric.read_text().replace("[demand_aware]", f"[demand_aware]\nports = 8\n{keys}"))


@pytest.fixture
def cabled(heliostat, binary, tmp_path):
    """A cluster, and a process for each device of one spine."""
    write_cabled_inputs(tmp_path, 1)
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
    devices = [Device(binary, tmp_path) for _ in range(4)]
    for device in devices:
        device.start()
    yield rig, devices
    for device in devices:
        device.kill()
        device.holder.close()
    rig.close()
    heliostat("down")


def test_a_device_fails_and_comes_back_alone(cabled):
    rig, devices = cabled
    entries, exits = defaultdict(list), defaultdict(list)
    for fibre in csv.DictReader(io.StringIO(rig.heliostat("fabric", "cabling", "f.toml").stdout)):
        (kind, start), (other_kind, end) = (fibre[side].split(":") for side in ("from", "to"))
        if fibre["spine"] == str(SPINE) and kind == "tor":
            entries[int(end)].append(int(start))
        elif fibre["spine"] == str(SPINE) and other_kind == "tor":
            exits[int(start)].append(int(end))
    hit, spared = ((SPINE, senders[0], next(tor for tor in receivers if tor != senders[0]))
                   for senders, receivers in zip(entries.values(), exits.values()))

    (rig.folder / "devices.toml").write_text("version = 1\n" + "".join(
        f'[[device]]\ndevice = {number}\naddress = "{device.address}"\ntimeout_ms = 2000\n'
        for number, device in enumerate(devices)))
    restart_agent(rig)
    rig.healthy()
    for circuit in (hit, spared):
        rig.heliostat("schedule", "pin", *circuit)

    def only_one_circuit_stops(device):
        status = rig.status_when(lambda status: any("has no contact" in each for each in status["troubles"]))
        assert [each for each in status["troubles"] if "has no contact" in each and device.address not in each] == []
        wait_until(lambda: rig.circuits("lit") == {spared})
        rig.heliostat("ping", *spared[1:], "--via", "direct")

    def both_are_back():
        rig.healthy()
        wait_until(lambda: rig.circuits("lit") == {hit, spared})
        rig.heliostat("ping", *hit[1:], "--via", "direct")

    loses_power, freezes = devices[next(iter(entries))], devices[next(iter(exits))]
    loses_power.kill()
    only_one_circuit_stops(loses_power)
    loses_power.start()
    both_are_back()
    freezes.process.send_signal(signal.SIGSTOP)
    only_one_circuit_stops(freezes)
    freezes.process.send_signal(signal.SIGCONT)
    both_are_back()

    stop_agent(rig)
    rig.start(AGENT)
    both_are_back()
    assert rig.metric(AGENT, "switch_moves_total") == rig.metric(AGENT, "switch_repeated_moves_total") == 0


@pytest.mark.parametrize("keys", ["", "overlapping_moves = false\nmove_jitter_us = 5000"], ids=["fast", "one_command"])
def test_a_run_serves_each_device_and_faults_reach_them(heliostat, tmp_path, keys):
    write_cabled_inputs(tmp_path, 2, keys)
    faults = [(300, "kill", 1), (400, "restart", 2), (500, "pause", 5), (900, "restart", 1), (900, "resume", 5),
              (1000, "restart-empty", 6)]
    (tmp_path / "faults.toml").write_text("".join(
        f'[[fault]]\nat_ms = {at_ms}\naction = "{action}"\ntarget = "device:{device}"\n'
        for at_ms, action, device in faults))
    heliostat("run", "--gnmi", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    kept_promises(tmp_path / "r")
    log = (tmp_path / "r" / "nodes.log").read_text()
    assert log.count("device: serving 8 by 8 ports") == 8 + 2
    assert log.count("its gNMI server has restarted") == 1


def test_an_agent_that_is_killed_in_its_first_boot_leaves_no_device_to_wait_for(heliostat, tmp_path):
    write_cabled_inputs(tmp_path, 2)
    (tmp_path / "faults.toml").write_text("".join(
        f'[[fault]]\nat_ms = {at_ms}\naction = "{action}"\ntarget = "{AGENT}"\n'
        for at_ms, action in [(300, "kill"), (400, "restart")]))
    heliostat("run", "--gnmi", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    kept_promises(tmp_path / "r")
    log = (tmp_path / "r" / "nodes.log").read_text()
    assert log.count("for any earlier Set") == 8  # Once for each device, at the start.


def test_devices_that_share_a_process_fail_alone_and_hold_up_no_other_fault(binary, tmp_path):
    """Device 0 is frozen when it and device 1 lose power. Device 2 stays frozen, and device 3 is left alone."""
    def answer_of(device):
        with grpc.insecure_channel(addresses[device], [("grpc.enable_http_proxy", 0)]) as channel:
            call = channel.unary_unary("/gnmi.gNMI/Capabilities").future(b"", timeout=1)
            return call.code().name

    write_cabled_inputs(tmp_path, 60)
    (tmp_path / "faults.toml").write_text("".join(
        f'[[fault]]\nat_ms = {at_ms}\naction = "{action}"\ntarget = "device:{device}"\n'
        for at_ms, action, device in [(50, "pause", 0), (50, "pause", 2), (100, "kill", 0), (100, "kill", 1)]))
    command = [binary, "run", "--gnmi", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out=r"]
    with subprocess.Popen(command, cwd=tmp_path) as run, ExitStack() as at_end:
        at_end.callback(run.kill)
        log = tmp_path / "r" / "nodes.log"
        wait_until(lambda: log.exists() and log.read_text().count("is in contact") >= 8)
        listed = tomllib.loads((tmp_path / "r" / "cluster" / "devices.toml").read_text())["device"]
        addresses = [each["address"] for each in listed]
        wanted = ["UNAVAILABLE", "UNAVAILABLE", "DEADLINE_EXCEEDED", "OK"]
        wait_until(lambda: [answer_of(device) for device in range(4)] == wanted)


def test_a_device_outlives_a_restart_of_its_server_during_a_slow_set(binary, tmp_path):
    write_cabled_inputs(tmp_path, 1)
    device = Device(binary, tmp_path)
    device.command += ["--habit", "slow-sets"]
    entry = 'elem { name: "OCS_CROSS_CONNECT_LIST" key { key: "cross_connect_id" value: "1A-2B" } }'
    value = '{"cross_connect_id": "1A-2B", "a_side": "1A", "b_side": "2B"}'
    update = f"path {{ {path('sonic-ocs:sonic-ocs', 'OCS_CROSS_CONNECT')} {entry} }} val {{ json_ietf_val: '{value}' }}"
    body = protoc("--encode=gnmi.SetRequest", f"update {{ {update} }}".encode())
    own_connection = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]

    with device.holder, subprocess.Popen(device.command, stderr=subprocess.PIPE, text=True) as device.process:
        try:
            assert any("serving" in line for line in device.process.stderr)
            for _ in range(10):
                with grpc.insecure_channel(device.address, own_connection) as channel:
                    start_set = channel.unary_unary("/gnmi.gNMI/Set").future
                    queued = [start_set(body, wait_for_ready=True, timeout=30) for _ in range(5)]
                    queued[0].result()
                    device.process.send_signal(signal.SIGRTMIN)
                    assert any("has restarted" in line for line in device.process.stderr)
        finally:
            device.kill()


def test_a_run_over_tcp_reaches_its_devices_by_tls(binary, tmp_path):
    write_cabled_inputs(tmp_path, 60)
    command = [binary, "run", "--gnmi", "--tcp", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.DEVNULL) as run:
        try:
            log = tmp_path / "r" / "nodes.log"
            wait_until(lambda: log.exists() and log.read_text().count("is in contact with the device") >= 8)
            devices = tomllib.loads((tmp_path / "r" / "cluster" / "devices.toml").read_text())["device"]
        finally:
            run.terminate()
    assert [device["ca"] for device in devices] == ["credentials/ca.pem"] * 8
