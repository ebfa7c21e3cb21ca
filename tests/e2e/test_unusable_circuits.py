"""Circuits that have light, but that one end cannot use."""

import json
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from live_support import wait_until
from operator_support import connect, schedule

SPINES = (2, 3)
THERE_AND_BACK = (SPINES, SPINES[::-1])  # A stalled switch could cause one move.
FABRIC = """
tors = 4
link_gbps = 1
static.spines = 2
rotor.spines = 0
demand_aware.spines = 2
consensus = { replicas = 3, election_timeout_ms = 300 }
control.stale_after_ms = 400
planner.threshold_percent = 1
"""
TORS = """version = 1
[[tor]]
id = 0
prefixes = ["10.0.0.0/16"]
static_interfaces = ["static0"]
circuit_interfaces = ["ocs2", "ocs3"]
""" + "".join(f'[[tor]]\nid = {tor}\nprefixes = ["10.{tor}.0.0/16"]\nsocket = "{tor}.sock"\n' for tor in (1, 2, 3))
CABLES = """
ip link set lo up
for kind in all default; do echo 0 > /proc/sys/net/ipv4/conf/$kind/rp_filter; done
for name in static0 ocs2 ocs3; do
  ip link add $name type veth peer name far-$name
  ip link set $name up
  ip link set far-$name up
done
ip address add 10.0.0.1/8 dev static0
ip neighbour add 10.1.0.1 lladdr 02:00:00:00:00:01 dev static0
echo ready
read line
"""
PUMP = """
import socket, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while True:
    for _ in range(20):
        sender.sendto(bytes(1400), ("10.1.0.1", 9))
    time.sleep(0.002)
"""


class Racks:
    """A cluster in a network namespace of its own. ToR 0 is a Linux ToR, and the others have sockets."""

    def __init__(self, holder, binary, folder):
        self.inside = ["nsenter", f"--target={holder.pid}", "--net"]
        self.binary = binary
        self.folder = folder

    def run(self, *words, check=True):
        command = [*self.inside, *map(str, words)]
        return subprocess.run(command, cwd=self.folder, stdout=subprocess.PIPE, text=True, check=check).stdout

    def heliostat(self, *words, check=True):
        return self.run(self.binary, *words, check=check)

    def spines_of(self, *pair):
        spines = json.loads(self.heliostat("schedule", "show", "--json"))["spines"]
        return {spine["spine"] for spine in spines if list(pair) in spine["committed"]}

    def set_carrier(self, spine, has):
        self.run("ip", "link", "set", f"far-ocs{spine}", "up" if has else "down")

    @contextmanager
    def sending_to_tor_1(self):
        with subprocess.Popen([*self.inside, sys.executable, "-c", PUMP]) as pump:
            try:
                yield
            finally:
                pump.kill()


@pytest.fixture
def racks(binary, tmp_path):
    (tmp_path / "f.toml").write_text(FABRIC)
    command = ["unshare", "--net", "sh", "-ec", CABLES]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("needs the privilege to make a network namespace")
        made = Racks(holder, binary, tmp_path)
        made.heliostat("up", "--fabric", "f.toml", "--tor-hosts", 4)
        try:
            (tmp_path / "heliostat-cluster/tors.toml").write_text(TORS)
            for tor in range(4):
                made.heliostat("cluster", "restart", f"tor:{tor}")
            yield made
        finally:
            made.heliostat("down")


def test_a_pair_leaves_the_spine_on_which_its_sender_has_lost_carrier(racks):
    racks.heliostat("drain", "--spine", 3)
    with racks.sending_to_tor_1():
        wait_until(lambda: racks.spines_of(0, 1) == {2})
        racks.heliostat("undrain", "--spine", 3)
        for cut, whole in THERE_AND_BACK:
            racks.set_carrier(whole, True)
            racks.set_carrier(cut, False)
            wait_until(lambda: racks.spines_of(0, 1) == {whole}, seconds=15)


def test_a_sender_whose_carrier_needs_light_gets_its_circuit_where_it_receives(racks):
    for spine in SPINES:
        racks.set_carrier(spine, False)
    racks.heliostat("drain", "--spine", 3)
    with racks.sending_to_tor_1():
        time.sleep(2)
        racks.heliostat("undrain", "--spine", 3)
        for dark, lit in THERE_AND_BACK:
            racks.heliostat("schedule", "pin", lit, 1, 0, "--timeout", 1, check=False)
            racks.set_carrier(dark, False)
            racks.set_carrier(lit, True)
            wait_until(lambda: racks.spines_of(0, 1) == {lit}, seconds=15)
            racks.heliostat("schedule", "unpin", lit, 1, 0)


def test_a_step_keeps_the_working_circuit_if_the_new_one_would_bring_no_ipv4(racks):
    for name in ("static1", "far2", "far3"):
        racks.run("ip", "link", "add", name, "up", "type", "veth", "peer", "name", f"far-{name}")
        racks.run("ip", "link", "set", f"far-{name}", "up")
    racks.run("sysctl", "net.ipv4.conf.ocs2.rp_filter=2")
    sender = 'static_interfaces = ["static1"]\ncircuit_interfaces = ["far2", "far3"]'
    tors = TORS.replace('"10.0.0.0/16"', '"10.0.0.0/16", "fd00::/32"').replace('socket = "1.sock"', sender)
    (racks.folder / "heliostat-cluster/tors.toml").write_text(tors)
    racks.heliostat("cluster", "restart", "tor:0", "tor:1")

    def apply(*steps, options=()):
        (racks.folder / "s.jsonl").write_text(schedule(*steps))
        return racks.heliostat("schedule", "apply", "s.jsonl", *options, check=not options)

    apply(connect(3, [1, 0]))
    apply(connect(2, [1, 0]), {"at_us": 100_000, "spine": 3, "disconnect": [[1, 0]]}, options=("--timeout", 3))
    assert racks.spines_of(1, 0) == {2, 3}
    racks.run("sysctl", "net.ipv4.conf.ocs2.rp_filter=0")
    wait_until(lambda: racks.spines_of(1, 0) == {2})


def test_an_interface_that_is_down_or_missing_is_no_fault_while_its_port_or_spine_is_drained(racks):
    def wait_for_faults(*clauses):
        def shown():
            status = json.loads(racks.heliostat("status", "--json", check=False))
            return status["leader"] is not None and not status["missing"] and status["faults"]

        wait_until(lambda: shown() == [f"tor:0: circuit interface {clause}" for clause in clauses])

    down, missing = "ocs2 of ToR 0 is down", "ocs3 of ToR 0 is missing"
    racks.heliostat("drain", "--spine", 2, "--tor", 1)
    racks.heliostat("drain", "--spine", 2, "--tor", 0)
    racks.heliostat("drain", "--spine", 3)
    racks.run("ip", "link", "set", "ocs2", "down")
    racks.run("ip", "link", "delete", "ocs3")
    racks.heliostat("undrain", "--spine", 2, "--tor", 0)
    wait_for_faults(down)
    racks.heliostat("undrain", "--spine", 3)
    wait_for_faults(down, missing)
    racks.heliostat("drain", "--spine", 2, "--tor", 0)
    wait_for_faults(missing)


def test_a_lit_circuit_carries_what_is_routed_to_a_dead_static_link(racks):
    def crossed():
        return json.loads(racks.run("ip", "-s", "-j", "link", "show", "far-ocs2"))[0]["stats64"]["rx"]["bytes"]

    def carries(seconds):
        before = crossed()
        time.sleep(seconds)
        return crossed() - before > 20_000  # More than the kernel's own announcements.

    racks.heliostat("drain", "--spine", 3)
    racks.heliostat("schedule", "pin", 2, 0, 1)
    with racks.sending_to_tor_1():
        wait_until(lambda: carries(0.1))
    racks.run("ip", "link", "set", "far-static0", "down")
    racks.run("ip", "neighbour", "flush", "dev", "static0", "nud", "all")  # A learnt entry would go with the carrier.
    wait_until(lambda: "static0 of ToR 0 has no carrier" in racks.heliostat("status", "--json", check=False))
    with racks.sending_to_tor_1():
        assert carries(2)


@pytest.fixture
def link_broken(rig, tmp_path):
    """Restarts the host of ToR 5 with an address for switch 7 at which nothing listens."""
    rig.kill("tor:1")
    share = shutil.copytree(rig.folder, tmp_path / "share", ignore=shutil.ignore_patterns("data", "nodes.*"))
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        old, new = (f" port = {port}," for port in (rig.nodes["switch:7"]["port"], unused.getsockname()[1]))
        (share / "cluster.toml").write_text((share / "cluster.toml").read_text().replace(old, new))
        host = subprocess.Popen([rig.binary, "tor", "--id", "1", "--cluster", share])
        rig.started[host.pid] = host
        yield rig


def test_a_step_keeps_the_working_circuit_while_the_collectors_are_away(link_broken):
    rig = link_broken
    rig.post("/v1/schedule", schedule(connect(6, [0, 5])))
    for name in rig.pids:
        if name.startswith("collector"):
            rig.signal(name, signal.SIGKILL)
    time.sleep(3)
    move = schedule(connect(7, [0, 5]), {"at_us": 100_000, "spine": 6, "disconnect": [[0, 5]]})
    rig.post("/v1/schedule?timeout=5", move)
    assert (6, 0, 5) in rig.circuits("committed")
