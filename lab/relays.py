"""Sends TCP between two racks that have no circuit, and measures what other pairs' circuits add."""

import time
from collections.abc import Callable, Iterator

import network
from cluster import FIRST_CIRCUIT_SPINE, Cluster
from network import LabError
from traffic import iperf, received_bytes

SENDER, RELAY, RECEIVER = 4, 5, 6
PORT = 5100
FLOWS = 32
LONGEST_WAIT_S = 60
SPAN_S = 2


class Relays:
    """Planning is paused meanwhile, or the pair would get a circuit of its own."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def cases(self) -> Iterator[tuple[str, float]]:
        """The circuits that are lit, and the pair's throughput in Gb/s."""
        self.cluster.let_racks_relay([SENDER, RELAY])
        self.cluster.command("schedule", "pause")
        # These take every port of the sender, and lead to a rack that does not relay.
        for spine in range(network.CIRCUIT_SPINES):
            self.pin(spine, SENDER, RECEIVER + 1)
        programs = [iperf(RECEIVER, "--server", "--one-off", "--port", str(PORT), quiet=True)]
        try:
            self.wait_until(lambda: bool(network.run("ss", "-Htln", f"sport = :{PORT}", rack=RECEIVER)), "iperf3")
            programs.append(iperf(SENDER, "--client", network.server_address(RECEIVER), "--port", str(PORT),
                                  "--parallel", str(FLOWS), "--time", "3600", "--window", "64K", "--length", "32K"))
            self.wait_until(lambda: self.gbps_over(0.2) > 0, "the flows")
            yield "No circuit relays", self.gbps_over(SPAN_S)
            self.pin(1, RELAY, RECEIVER)  # Duplex links would share the relay's port if both hops took one spine.
            self.cluster.command("schedule", "unpin", str(FIRST_CIRCUIT_SPINE), str(SENDER), str(RECEIVER + 1))
            self.pin(0, SENDER, RELAY)
            self.wait_until(lambda: self.gbps_over(0.5) > 1.5 * network.STATIC_MBPS / 1000, "the relay")
            yield "Two circuits relay", self.gbps_over(SPAN_S)
            self.cluster.kill(f"tor:{RELAY}")
            yield "The relay's agent is killed", self.gbps_over(SPAN_S)
        finally:
            for program in reversed(programs):
                program.kill()
                program.wait()

    def pin(self, spine: int, src: int, dst: int) -> None:
        self.cluster.command("schedule", "pin", str(FIRST_CIRCUIT_SPINE + spine), str(src), str(dst), "--force")

    def gbps_over(self, seconds: float) -> float:
        start, before = time.monotonic(), received_bytes(RECEIVER, f"sport = :{PORT}")
        time.sleep(seconds)
        return (received_bytes(RECEIVER, f"sport = :{PORT}") - before) * 8 / (time.monotonic() - start) / 1e9

    def wait_until(self, ready: Callable[[], bool], what: str) -> None:
        deadline = time.monotonic() + LONGEST_WAIT_S
        while not ready():
            self.cluster.check_alive()
            if time.monotonic() > deadline:
                raise LabError(f"{what} did not start between racks {SENDER} and {RECEIVER}")
