"""A gNMI device that is slow, one that is replaced, and an agent that is killed in the middle of a Set."""

import signal
import subprocess
from contextlib import closing, contextmanager

import pytest
from gnmi_support import (AGENT, CIRCUITS, SPINE, Device, Relay, attach, attach_with_long_timeout, light, path,
                          restart_agent)
from live_support import wait_until
from operator_support import connect, schedule


@pytest.fixture
def device(binary, tmp_path):
    made = Device(binary, tmp_path)
    yield made
    made.kill()
    made.holder.close()


@contextmanager
def needs(rig, pairs):
    rows = "".join(f"0,{src},{dst},750000000000,100000000\n" for src, dst in pairs)
    (rig.folder.parent / "needs.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    command = [rig.binary, "replay", "needs.csv", "--cluster", rig.folder]
    with subprocess.Popen(command, cwd=rig.folder.parent) as replay:
        try:
            yield
        finally:
            replay.kill()


def apply(rig, pair, *options, status=0):
    (rig.folder.parent / "s.jsonl").write_text(schedule(connect(SPINE, pair)))
    rig.heliostat("schedule", "apply", "s.jsonl", *options, status=status)


def test_a_slow_device_is_named_used_last_and_can_be_replaced(rig, device, tmp_path):
    (tmp_path / "slow.toml").write_text("tors = 16\n[demand_aware]\nreconfiguration_us = 150000\n")
    sound, device.command[-1] = device.command[-1], tmp_path / "slow.toml"
    device.start()
    attach(rig, device)
    rig.healthy()
    rig.heliostat("schedule", "pause")
    for move in range(8):
        assert rig.metric(AGENT, "switch_device_slow") == 0
        apply(rig, [15, move])
    rig.status_when(lambda status: any(f"{AGENT}: its device takes" in each and "the fabric file says 10" in each
                                       for each in status["troubles"]))
    assert rig.metric(AGENT, "switch_device_slow") == 1
    assert rig.metric(AGENT, "switch_move_seconds") >= 0.14

    rig.heliostat("schedule", "resume")
    moves = rig.metric(AGENT, "switch_moves_total")
    pairs = [(tor, tor + 8) for tor in range(4)]
    with needs(rig, pairs):
        wait_until(lambda: {(SPINE + 1, *pair) for pair in pairs} <= rig.circuits("lit"))
        assert rig.metric(AGENT, "switch_moves_total") == moves

    # As docs/equipment.md has it.
    rig.heliostat("drain", "--device", 0)
    device.kill()
    device.command[-1] = sound
    device.start()
    wait_until(lambda: rig.metric(AGENT, "switch_device_slow") == 0 and rig.metric(AGENT, "switch_device_reachable"))
    rig.heliostat("undrain", "--device", 0)
    rig.heliostat("schedule", "pin", SPINE, 5, 6)
    rig.healthy()
    assert (SPINE, 5, 6) in rig.circuits("lit")


def test_after_every_process_is_killed_only_the_ports_of_an_unanswered_set_wait(rig, device, capfd):
    device.start()
    with closing(Relay(device)) as relay:
        attach_with_long_timeout(rig, relay, 600000)
        light(rig)
        relay.set_takes_s, relay.sent = 100, {}
        apply(rig, [4, 5], "--timeout", 1, status=1)
        wait_until(lambda: any(b"5A-6B" in sent for sent in list(relay.sent.values())))
        rig.kill(*rig.pids)
        relay.set_takes_s = 0
        for name in list(rig.pids):
            rig.start(name)
        wait_until(lambda: "leaves 2 ports" in capfd.readouterr().err)
        wait_until(lambda: rig.metric(AGENT, "switch_lit_circuits") == len(CIRCUITS))
        rig.heliostat("schedule", "pin", SPINE, 8, 9)
        wait_until(lambda: rig.circuits("lit") == CIRCUITS | {(SPINE, 8, 9)})

        # The wait is not over, so the next boot inherits it.
        restart_agent(rig)
        wait_until(lambda: "ports of the device" in capfd.readouterr().err)
        assert rig.metric(AGENT, "switch_failed_ports") >= 2


def test_a_circuit_that_an_unanswered_set_has_lit_stays_lit_when_the_wait_ends(rig, device, capfd):
    """Bug 4621."""

    def pass_on_unanswered(frames, server):
        rig.signal(AGENT, signal.SIGSTOP)
        server.sendall(frames)

    def is_tuned(port):
        leaf = path("OCS_PORT_TABLE", port, "oper_status")
        return "connected" in device.call("Get", f'prefix {{ target: "STATE_DB" }} path {{ {leaf} }}')[1]

    device.start()
    with closing(Relay(device)) as relay:
        attach(rig, relay, '[device.model]\nblock_path = ""\n')  # So that a move is one Set.
        light(rig)
        relay.set_takes_s, relay.hold_data = 1, pass_on_unanswered
        apply(rig, [4, 5], "--timeout", 1, status=1)
        wait_until(lambda: is_tuned("5A") and is_tuned("6B"))
        rig.kill(AGENT)
        relay.set_takes_s, relay.sent = 0, {}
        rig.start(AGENT)
        wait_until(lambda: "leaves 2 ports" in capfd.readouterr().err)
        wait_until(lambda: rig.circuits("lit") == CIRCUITS | {(SPINE, 4, 5)})
        assert not any(b"5A-6B" in sent for sent in list(relay.sent.values())), "it was made again"
