"""Sends datagrams from rack 0 to rack 1 while circuits join them, and counts those that rack 1 does not get."""

import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import network
from cluster import FIRST_CIRCUIT_SPINE, Cluster
from network import CIRCUIT_SPINES, LabError

SENDER, RECEIVER = 0, 1
PORT = 9
FLOWS = 64  # Enough for each of the pair's circuits to get some.
DATAGRAMS = 256
PAYLOAD = 1400
SMALL_MTU = 1300
LONGEST_WAIT_S = 30
CIRCUITS = [f"ocs{spine}" for spine in range(CIRCUIT_SPINES)]


def set_cable(rack: int, setting: str) -> None:
    """At both ends of the rack's first circuit cable, since a veth holds a frame only to the far end's MTU."""
    network.run("ip", "link", "set", CIRCUITS[0], *setting.split(), rack=rack)
    network.run("ip", "link", "set", f"{network.port_prefix(0)}{rack + 1}", *setting.split())


class Probe:
    def __init__(self, family: socket.AddressFamily) -> None:
        address = network.server_address if family == socket.AF_INET else network.server_address6
        self.sink = network.datagram_socket(RECEIVER, family)
        self.sink.bind((address(RECEIVER), PORT))
        self.sources = [network.datagram_socket(SENDER, family) for _ in range(FLOWS)]
        for source in self.sources:
            source.bind((address(SENDER), 0))
        self.sent = 0

    def arrives(self, patience_s: float) -> bool:
        self.sent += 1
        payload = self.sent.to_bytes(PAYLOAD, "big")
        self.sources[self.sent % FLOWS].sendto(payload, self.sink.getsockname())
        self.sink.settimeout(patience_s)
        try:
            while self.sink.recv(PAYLOAD) != payload:
                pass
        except TimeoutError:
            return False
        return True

    def lost(self) -> int:
        """Stops counting at a few, since each takes a while."""
        count = 0
        for _ in range(DATAGRAMS):
            count += count < 5 and not self.arrives(2)
        return count

    def await_a_clean_round(self) -> None:
        deadline = time.monotonic() + LONGEST_WAIT_S
        while time.monotonic() < deadline and not all(self.arrives(0.1) for _ in range(FLOWS)):
            pass


class Receivers:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.ipv4, self.ipv6 = Probe(socket.AF_INET), Probe(socket.AF_INET6)
        for spine in range(CIRCUIT_SPINES):
            cluster.command("schedule", "pin", str(FIRST_CIRCUIT_SPINE + spine), str(SENDER), str(RECEIVER))

    def await_circuits(self, probe: Probe) -> None:
        """Until each of them carries the probe's datagrams."""
        before = network.circuit_bytes(RECEIVER + 1)
        deadline = time.monotonic() + LONGEST_WAIT_S
        while time.monotonic() < deadline:
            for _ in range(FLOWS):
                probe.arrives(0.1)
            after = network.circuit_bytes(RECEIVER + 1)
            if all(after[RECEIVER, name] > before[RECEIVER, name] for name in CIRCUITS):
                return
        raise LabError(f"some circuit from rack {SENDER} to rack {RECEIVER} carries nothing")

    def cases(self, upgrade: Path | None) -> Iterator[tuple[str, int]]:
        """What is amiss, and the datagrams lost. After a change, the count starts once it has been noticed."""
        if upgrade:
            yield "Every process is upgraded", self.lost_in_upgrade(upgrade)
        self.await_circuits(self.ipv4)
        yield "IPv6 is off on circuits", self.ipv6.lost()

        for name in CIRCUITS:
            network.run("sysctl", "-qw", f"net.ipv6.conf.{name}.addr_gen_mode=1",
                        f"net.ipv6.conf.{name}.disable_ipv6=0", rack=RECEIVER)
        self.await_circuits(self.ipv6)
        yield "IPv6 is on", self.ipv6.lost()

        for words, rack, change, undo in [
                ("A receiver's MTU is smaller", RECEIVER, f"mtu {SMALL_MTU}", "mtu 1500"),
                ("A sender's MTU is smaller", SENDER, f"mtu {SMALL_MTU}", "mtu 1500"),
                ("A receiver's interface is down", RECEIVER, "down", "up")]:
            set_cable(rack, change)
            yield words, self.lost_once_noticed()
            set_cable(rack, undo)
            self.await_circuits(self.ipv4)

        self.cluster.processes[f"tor:{RECEIVER}"].send_signal(signal.SIGSTOP)
        network.run("nft", "delete", "table", "netdev", f"heliostat_tor{RECEIVER}", rack=RECEIVER)
        yield "A receiver has lost its rules", self.lost_once_noticed()

    def lost_in_upgrade(self, program: Path) -> int:
        """While `cluster restart` takes every process to that program, and `cluster finalize` follows."""
        for name in self.cluster.nodes.keys() - self.cluster.processes.keys():
            self.cluster.start(name)
        self.await_circuits(self.ipv4)
        self.cluster.install(program)
        lost = 0
        for command in ("restart", "finalize"):
            with subprocess.Popen([program, "cluster", command, "--cluster", self.cluster.folder],
                                  stdout=subprocess.DEVNULL) as running:
                while running.poll() is None:
                    lost += sum(not self.ipv4.arrives(2) for _ in range(8))
                    time.sleep(0.001)
                    for name in self.cluster.nodes:
                        if self.cluster.processes[name].poll() == 0:  # As a supervisor would.
                            self.cluster.start(name)
            if running.returncode != 0:
                raise LabError(f"`cluster {command}` exited with status {running.returncode}")
        self.await_circuits(self.ipv4)
        return lost

    def lost_once_noticed(self) -> int:
        self.ipv4.await_a_clean_round()
        return self.ipv4.lost() + self.ipv6.lost()
