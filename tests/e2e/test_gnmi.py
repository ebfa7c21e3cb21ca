"""Switch agents that drive `heliostat device` processes over gNMI."""

import signal
import subprocess

import pytest
from gnmi_support import (AGENT, CIRCUITS, PAIRS, SPINE, Device, Relay, attach, attach_with_long_timeout, light,
                          make_certificates, path, restart_agent, stop_agent, write_devices)
from live_support import kept_promises, wait_until, write_inputs
from operator_support import Rig


@pytest.fixture
def device(binary, tmp_path):
    made = Device(binary, tmp_path)
    yield made
    made.kill()
    made.holder.close()


@pytest.fixture
def relay(device):
    made = Relay(device)
    yield made
    made.close()


def test_a_run_with_every_spine_behind_gnmi_keeps_the_promises(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    fabric = tmp_path / "f.toml"
    rough = "[demand_aware]\nlock_us = 2000\nmove_jitter_us = 3000\nfailed_moves_percent = 20"
    fabric.write_text(fabric.read_text().replace("[demand_aware]", rough))
    heliostat("run", "--gnmi", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    kept_promises(tmp_path / "r")
    assert (tmp_path / "r" / "nodes.log").read_text().count("is in contact with the device") >= 2


def test_a_frozen_device_is_a_trouble_and_needs_go_around_it(rig, device):
    device.start()
    attach_with_long_timeout(rig, device, 600000)
    rig.healthy()
    device.process.send_signal(signal.SIGSTOP)
    rig.status_when(lambda status: any(f"{AGENT}: its device has not answered" in each for each in status["troubles"]))
    rows = "".join(f"0,{tor},{tor + 8},75000000000,10000000\n" for tor in range(4))
    (rig.folder.parent / "needs.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    command = [device.command[0], "replay", "needs.csv", "--cluster", rig.folder]
    with subprocess.Popen(command, cwd=rig.folder.parent) as replay:
        try:
            wait_until(lambda: {(SPINE + 1, tor, tor + 8) for tor in range(4)} <= rig.circuits("lit"))
        finally:
            replay.kill()
    device.process.send_signal(signal.SIGCONT)
    rig.status_when(lambda status: not any("device" in each for each in status["troubles"]))


@pytest.mark.parametrize("dead_hosts", [[], ["tor:0"]], ids=["alone", "beside_a_dead_host"])
def test_a_dead_device_holds_up_no_drain(rig, device, dead_hosts):
    device.start()
    write_devices(rig.folder, device)
    restart_agent(rig)
    light(rig)
    device.kill()
    rig.status_when(lambda status: any("has no contact with the device" in each for each in status["troubles"]))
    for host in dead_hosts:
        rig.kill(host)
    rig.heliostat("drain", "--spine", SPINE)


@pytest.mark.parametrize("names", ["", "sonic", "old-fields leaf-by-leaf json-only", "proto atomic no-arbitration"])
def test_circuits_survive_the_agent_and_come_back_after_the_device_reboots(rig, device, names):
    habits = [f"--habit={name}" for name in names.split()]
    device.start(*habits)
    attach(rig, device)
    light(rig)

    restart_agent(rig)
    wait_until(lambda: rig.metric(AGENT, "switch_device_reachable") == 1)
    rig.healthy()
    assert rig.circuits("lit") == CIRCUITS
    assert rig.metric(AGENT, "switch_moves_total") == rig.metric(AGENT, "switch_repeated_moves_total") == 0

    rig.kill("controller:0", "controller:1", "controller:2")
    device.kill()
    wait_until(lambda: rig.metric(AGENT, "switch_device_reachable") == 0)
    device.start(*habits)
    wait_until(lambda: rig.metric(AGENT, "switch_lit_circuits") == len(PAIRS))
    assert rig.metric(AGENT, "switch_repeated_moves_total") >= len(PAIRS)


def test_an_agent_that_is_told_to_stop_leaves_its_successor_nothing_to_wait_for(rig, device, capfd):
    device.start()
    attach_with_long_timeout(rig, device, 600000)
    light(rig)
    stop_agent(rig)
    rig.start(AGENT)
    wait_until(lambda: rig.metric(AGENT, "switch_lit_circuits") == len(PAIRS))

    rig.cut_power(AGENT)
    rig.start(AGENT)
    wait_until(lambda: "waits 600000 ms" in capfd.readouterr().err)


@pytest.mark.parametrize("habit", ["errors-unknown", "old-fields"])
def test_lit_circuits_outlast_a_refused_cross_connect_and_a_locked_configuration(rig, device, habit, capfd):
    def pin_and_see_the_port_fail(src, dst):
        rig.heliostat("schedule", "pin", SPINE, src, dst, "--timeout", 1, status=1)
        rig.status_when(lambda status: src in [port["tor"] for port in status["switches"][0]["failed_ports"]])

    device.start("--habit", habit, "--refused-port", "6B")
    attach(rig, device)
    light(rig)
    pin_and_see_the_port_fail(4, 5)
    device.process.send_signal(signal.SIGUSR1)
    wait_until(lambda: any(sign in str(device.call("Set")) for sign in ("(9,", "code: 9")))
    pin_and_see_the_port_fail(6, 7)
    assert rig.circuits("lit") == CIRCUITS
    device.process.send_signal(signal.SIGUSR2)
    wait_until(lambda: rig.circuits("lit") == CIRCUITS | {(SPINE, 6, 7)})
    since_contact = capfd.readouterr().err.partition("is in contact")[2]
    assert "not licensed" in since_contact and "has no contact" not in since_contact


def test_an_agent_keeps_knocking_however_long_the_device_is_away(rig, device, relay):
    device.start()
    relay.refusing = True
    write_devices(rig.folder, relay)
    restart_agent(rig)
    wait_until(lambda: relay.connections >= 16)  # Pauses that grew as gRPC's do would add up to a quarter of an hour.
    relay.refusing = False
    wait_until(lambda: rig.metric(AGENT, "switch_device_reachable") == 1)


def test_keepalives_end_a_connection_whose_device_has_lost_power(rig, device, relay):
    device.start()
    write_devices(rig.folder, relay, "timeout_ms = 2000")
    restart_agent(rig)
    wait_until(lambda: rig.metric(AGENT, "switch_device_reachable") == 1)
    relay.cut_power()
    device.kill()
    device.start()
    light(rig)
    assert bytes.fromhex("000008060000000000") in relay.swallowed, "no PING frame of HTTP/2 was sent"


def test_a_slow_set_draws_no_more_pings_than_a_server_bears(rig, device, relay):
    device.start()
    attach_with_long_timeout(rig, relay, 60000)
    rig.healthy()
    relay.set_takes_s = 11
    connections = relay.connections
    rig.heliostat("schedule", "pin", SPINE, 0, 1, "--timeout", 50)
    assert rig.circuits("lit") == {(SPINE, 0, 1)} and relay.connections == connections


def test_the_device_answers_capabilities_and_get_and_echoes_the_target(device, tmp_path):
    write_inputs(tmp_path, 1)
    device.start("--habit", "needs-target", "--failed-port", "2A")
    status, said = device.call("Capabilities")
    assert status == 0 and 'name: "sonic-ocs"' in said and "JSON_IETF" in said and "gNMI_version" in said

    state = 'prefix { target: "STATE_DB" }'
    leaf = f"path {{ {path('OCS_PORT_TABLE', '2A', 'oper_status')} }}"
    status, said = device.call("Get", f"{state} {leaf}")
    assert status == 0 and 'target: "STATE_DB"' in said and "failed" in said
    status, said = device.call("Subscribe", f"subscribe {{ {state} mode: ONCE subscription {{ {leaf} }} }}")
    assert status == 0 and 'target: "STATE_DB"' in said and "failed" in said
    only_updates = f"subscribe {{ {state} mode: ONCE updates_only: true subscription {{ {leaf} }} }}"
    assert device.call("Subscribe", only_updates) == (0, "sync_response: true")

    table = path("sonic-ocs:sonic-ocs", "OCS_CROSS_CONNECT")
    entry = f'{table} elem {{ name: "OCS_CROSS_CONNECT_LIST" key {{ key: "cross_connect_id" value: "1A-3B" }} }}'
    value = """val { json_ietf_val: '{"a_side": "1A", "b_side": "3B"}' }"""
    assert device.call("Set", f"update {{ path {{ {entry} }} {value} }}")[0] == 0
    assert "1A-3B" in device.call("Get", f"path {{ {table} }}")[1]

    not_found, unimplemented = 5, 12
    assert device.call("Get", f"{state} path {{ {path('PORT_TABLE')} }}")[0] == not_found
    assert device.call("Get", f"{state} {leaf} encoding: 2")[0] == unimplemented
    assert device.call("Set", f"union_replace {{ path {{ {entry} }} {value} }}")[0] == unimplemented
    assert device.call("Subscribe", f"subscribe {{ {state} mode: 2 }}")[0] == unimplemented
    assert device.call("Subscribe", f"subscribe {{ mode: ONCE subscription {{ {leaf} }} }}")[0] == unimplemented


def test_an_agent_with_no_device_can_be_restarted_to_read_a_corrected_file(heliostat, device, tmp_path):
    write_inputs(tmp_path, 1)
    folder = tmp_path / "heliostat-cluster"
    device.start()
    heliostat("up", "--fabric", "f.toml")
    try:
        write_devices(folder, device, 'model.status_path = "/OCS_PORT_TABLE/{port}/misspelt"')
        heliostat("cluster", "restart", AGENT, "--timeout-s", 3, status=1)
        wait_until(lambda: "check the cabling and the model" in (folder / "nodes.log").read_text())
        write_devices(folder, device)
        heliostat("cluster", "restart", AGENT)
        assert "is in contact with the device" in (folder / "nodes.log").read_text()
    finally:
        heliostat("down")


def test_a_drained_switch_is_back_only_once_it_serves_or_says_why_not(heliostat, device, tmp_path):
    """Bug 4016. The first agent on a device waits for its timeout."""
    write_inputs(tmp_path, 1)
    folder = tmp_path / "heliostat-cluster"
    heliostat("up", "--fabric", "f.toml")
    try:
        heliostat("drain", "--spine", SPINE)
        write_devices(folder, device, "timeout_ms = 2000")
        heliostat("cluster", "restart", AGENT)  # The device is still off.
        device.start()
        device.call("Capabilities")
        heliostat("cluster", "restart", AGENT)
        assert "is in contact with the device" in (folder / "nodes.log").read_text()
    finally:
        heliostat("down")


def test_an_expired_certificate_is_named_and_a_renewed_one_needs_no_restart(heliostat, device, tmp_path):
    write_inputs(tmp_path, 1)
    make_certificates(tmp_path, "device", "agent")
    (tmp_path / "good.pem").write_bytes((tmp_path / "agent.pem").read_bytes())
    subprocess.run(["openssl", "x509", "-in", "good.pem", "-key", "agent.key", "-days", "-1", "-out", "agent.pem"],
                   cwd=tmp_path, check=True)
    device.start("--cert", "device.pem", "--key", "device.key", "--ca", "good.pem")
    folder = tmp_path / "heliostat-cluster"
    heliostat("up", "--fabric", "f.toml")
    try:
        write_devices(folder, device, 'ca = "../device.pem"\ncert = "../agent.pem"\nkey = "../agent.key"')
        heliostat("cluster", "restart", AGENT, "--timeout-s", 3, status=1)
        wait_until(lambda: "agent.pem expired on" in (folder / "nodes.log").read_text())
        (tmp_path / "good.pem").rename(tmp_path / "agent.pem")
        wait_until(lambda: "is in contact with the device" in (folder / "nodes.log").read_text())
    finally:
        heliostat("down")


def test_status_names_a_failed_port_by_the_cabling_over_tls(rig, device, tmp_path):
    make_certificates(tmp_path, "device", "agent")
    device.start("--failed-port", "1B", "--cert", "device.pem", "--key", "device.key", "--ca", "agent.pem")
    cables = ", ".join(f'{{ tor = {tor}, a = "{tor + 1}A", b = "{16 - tor}B" }}' for tor in range(16))
    files = 'ca = "../device.pem"\ncert = "../agent.pem"\nkey = "../agent.key"'
    write_devices(rig.folder, device, f'{files}\ncabling = [{cables}]')
    restart_agent(rig)
    status = rig.status_when(lambda status: status["troubles"] == [f"1 switch port failed: spine {SPINE} to ToR 15"])
    assert status["switches"][0]["failed_ports"] == [{"tor": 15, "side": "receive", "drained": False}]


@pytest.mark.parametrize("entry, complaint", [
    ('spine = 0\naddress = "127.0.0.1:1"', "devices.toml:3: device.spine"),
    ('spine = 6\naddress = "127.0.0.1"', "is not HOST:PORT"),
    ('spine = 6\naddress = "127.0.0.1:1"\ncabling = [{ tor = 0, a = "1A", b = "1B" }]', "ToR 1 is not listed"),
    ('spine = 6\naddress = "127.0.0.1:1"\ncabling = [{ tor = 0, a = "1A", b = "1B" }, { tor = 1, a = "1B", b = "1B" }]',
     "port 1B is listed twice"),
    ('spine = 6\naddress = "127.0.0.1:1"\ncabling = [{ tor = 0, a = "1A", b = "1B" }, { tor = 1, a = "2A", b = "1B" }]',
     "port 1B is listed twice"),
    ('spine = 6\naddress = "127.0.0.1:1"\nmodel.status_path = "/status"', "must contain {port}"),
    ('spine = 6\naddress = "127.0.0.1:1"\nserver_name = "ocs"', "goes with ca"),
    ('spine = 6\naddress = "127.0.0.1:1"\nusername = "admin"\npassword_file = "p"', "needed to send credentials"),
])
def test_a_bad_devices_file_is_explained(heliostat, tmp_path, entry, complaint):
    write_inputs(tmp_path, 1)
    (tmp_path / "hosts").write_text("".join(f"127.0.0.{last}\n" for last in range(1, 9)))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--cluster", "c")
    (tmp_path / "c" / "devices.toml").write_text(f"version = 1\n[[device]]\n{entry}\n")
    assert complaint in heliostat("switch", "--id", SPINE, "--cluster", "c", status=2, timeout=60).stderr
    assert complaint in heliostat("cluster", "split", "--cluster", "c", status=2).stderr


def test_without_emulation_only_demand_aware_spines_have_processes(heliostat, binary, device, tmp_path):
    write_inputs(tmp_path, 1)
    fabric = tmp_path / "f.toml"
    fabric.write_text(fabric.read_text().replace("spines = 2", "spines = 1"))
    (tmp_path / "hosts").write_text("".join(f"127.0.0.{last}\n" for last in range(31, 35)))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--no-emulation", "--first-port", 23400)
    assert "lists no device" in heliostat("switch", "--id", SPINE, status=2, timeout=60).stderr
    device.start()
    write_devices(tmp_path / "heliostat-cluster", device)
    heliostat("up")
    try:
        rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
        assert [name for name in rig.pids if name.startswith("switch")] == [AGENT]
        light(rig)
        rig.status_when(lambda status: any("ToR 1 cannot receive" in each for each in status["notes"]))  # No tors.toml.
        assert "cannot carry a trace" in heliostat("replay", "t.csv", status=2).stderr
    finally:
        heliostat("down")


def test_an_agent_that_lacks_only_a_leader_does_not_meet_the_rule_for_a_lost_device(rig, device):
    def figures():
        return [rig.metric(AGENT, name) for name in ("switch_device_reachable", "switch_epoch")]

    device.start()
    write_devices(rig.folder, device)
    restart_agent(rig)
    wait_until(lambda: figures()[0] == 1)
    assert figures()[1] > 0
    rig.kill("controller:0", "controller:1", "controller:2")
    restart_agent(rig)
    wait_until(lambda: figures() == [0, 0])


def test_a_key_that_cannot_be_used_is_named_and_no_restart_walks_into_it(rig, device, tmp_path):
    make_certificates(tmp_path, "device", "agent", "other")
    subprocess.run(["openssl", "pkey", "-in", "agent.key", "-aes128", "-passout", "pass:secret", "-out", "locked.key"],
                   cwd=tmp_path, check=True)
    for key, why in [("locked", "passphrase"), ("absent", "absent.key"), ("other", "other.key is not the key")]:
        write_devices(rig.folder, device, f'ca = "../device.pem"\ncert = "../agent.pem"\nkey = "../{key}.key"')
        refusal = rig.heliostat("cluster", "restart", AGENT, "--timeout-s", 3, status=1).stderr
        assert "nothing was restarted" in refusal and why in refusal
    restart_agent(rig)
    rig.status_when(lambda status: why in str(status["troubles"]))
