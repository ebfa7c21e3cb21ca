"""An unforced `cluster restart` leaves alone the switches whose circuits the traffic needs."""

import itertools
import subprocess
import time
from contextlib import ExitStack, closing

import pytest
from gnmi_support import Device, Relay
from live_support import SMALL_FABRIC, pids, wait_until
from operator_support import connect, schedule
from test_restart_traffic import sending

SPINES = (6, 7, 8)
AGENTS = [f"switch:{spine}" for spine in SPINES]


class NeededCircuitLost(Exception):
    pass


def list_devices(rig, devices, timeout_ms=2000):
    (rig.folder / "devices.toml").write_text("version = 1\n" + "".join(
        f'[[device]]\nspine = {spine}\naddress = "{device.address}"\ntimeout_ms = {timeout_ms}\n'
        for spine, device in zip(SPINES, devices)))


def logged(rig, text):
    return (rig.folder / "nodes.log").read_text().count(text)


def restart(rig, agents, meanwhile=lambda: None):
    with subprocess.Popen([rig.binary, "cluster", "restart", *agents, "--timeout-s", "4"], cwd=rig.folder.parent):
        meanwhile()
    assert [agent for agent in AGENTS[1:] if logged(rig, f"{agent}: restarting")] == []


@pytest.fixture
def loaded(start, heliostat, binary, tmp_path):
    """ToR 0's traffic needs its circuits on spines 7 and 8. Spine 6 has none."""
    with ExitStack() as stack:
        rig = start(SMALL_FABRIC.replace("spines = 2", "spines = 3"))
        devices = [Device(binary, tmp_path) for _ in SPINES]
        for device in devices:
            device.start()
            stack.enter_context(device.holder)
            stack.callback(device.kill)
        relays = [stack.enter_context(closing(Relay(device))) for device in devices]
        list_devices(rig, relays)
        rig.kill(*AGENTS)
        wait_until(lambda: logged(rig, "is in contact") == len(SPINES))
        rig.healthy()
        heliostat("schedule", "pause")
        (tmp_path / "s.jsonl").write_text(schedule(connect(7, [0, 9]), connect(8, [0, 9])))
        heliostat("schedule", "apply", "s.jsonl")
        stack.enter_context(sending(rig, 1.3))
        yield rig, relays


def test_a_slow_set_does_not_get_a_needed_switch_restarted(loaded):
    """Bug 3206."""
    def move_once_6_restarts():
        wait_until(lambda: logged(rig, "switch:6: restarting"))
        rig.post("/v1/schedule?timeout=1", schedule(connect(7, [2, 3])))

    rig, relays = loaded
    relays[1].set_takes_s = 1.5
    with closing(Relay(relays[0].device)) as moved:  # At a new address, agent 6 waits out its timeout.
        list_devices(rig, [moved, *relays[1:]])
        restart(rig, AGENTS, move_once_6_restarts)
        # So brief a call may end before it has reached the leader. If it did arrive, the next needs a Set too.
        moves = (schedule(connect(7, [4, dst])) for dst in itertools.cycle([5, 6, 7]))
        wait_until(lambda: rig.post("/v1/schedule?timeout=0.05", next(moves)).body["outcome"] == "committed")
        time.sleep(0.7)
        restart(rig, ["switch:7"])


def serving(status):
    return {switch["spine"] for switch in status["switches"] if switch["serving"]}


def test_needed_switches_that_were_out_only_when_the_command_began_are_not_restarted(loaded):
    """Bug 3267."""
    rig, relays = loaded
    for relay in relays:
        relay.refusing = True
    wait_until(lambda: all(rig.metric(agent, "switch_device_reachable") == 0 for agent in AGENTS))
    with subprocess.Popen([rig.binary, "cluster", "restart", *AGENTS], cwd=rig.folder.parent,
                          stderr=subprocess.PIPE, text=True) as command:
        wait_until(lambda: logged(rig, "switch:6: restarting"))
        relays[1].refusing = relays[2].refusing = False
        rig.status_when(lambda status: serving(status) == {7, 8})
        wait_until(lambda: all(rig.metric(agent, "switch_lit_circuits") for agent in AGENTS[1:]))
        relays[0].refusing = False  # The command has waited for this one.
        refusal = command.communicate()[1]
    assert [agent for agent in AGENTS[1:] if logged(rig, f"{agent}: restarting")] == []
    assert "switch:7 was not restarted" in refusal


def test_a_needed_switch_is_not_restarted_during_its_agents_first_lease(loaded):
    """Bug 3268."""
    rig, _ = loaded
    rig.edit_fabric(lease_ms=60_000)
    rig.pids = pids(rig.folder)
    rig.kill("switch:7")
    wait_until(lambda: rig.metric("switch:7", "switch_lit_circuits"))
    refusal = rig.heliostat("cluster", "restart", "switch:7", "--timeout-s", 4, status=1).stderr
    assert not logged(rig, "switch:7: restarting")
    assert "not ready after 4 s" in refusal, "it ended before it came to the switch"


@pytest.mark.xfail(strict=True, raises=NeededCircuitLost, reason="bug 3207: the first agent takes the next's device")
def test_rotated_addresses_take_no_needed_switch_out(loaded):
    rig, relays = loaded
    list_devices(rig, relays[1:] + relays[:1])
    restart(rig, AGENTS)
    assert (8, 0, 9) in rig.circuits("lit")
    watch_until = time.monotonic() + 10  # The restarted agent may claim its device only after the command has ended.
    while time.monotonic() < watch_until:
        if (7, 0, 9) not in rig.circuits("lit"):
            raise NeededCircuitLost
