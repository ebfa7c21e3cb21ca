#!/usr/bin/python3
"""A reference agent for api/tor.proto. It has no hardware: it makes up its demand, and prints its circuits.

It needs the python3-protobuf package, and tor_pb2.py from `protoc --python_out=. tor.proto` on its path.
"""

import argparse
import importlib
import select
import socket
import sys
import time
from typing import Any

messages: Any = importlib.import_module("tor_pb2")


def clock_us() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


class PretendTor:
    """What a real agent replaces. It sends at full rate to each destination in turn."""

    def __init__(self, destinations: list[int], move_ms: int, link_mbps: int) -> None:
        self.destinations = destinations
        self.move_us = 1000 * move_ms
        self.link_mbps = link_mbps
        self.started = self.read_at = clock_us()

    def read_counters(self, now: int) -> dict[int, int]:
        """Bytes by destination, since the last call."""
        span, self.read_at = now - self.read_at, now
        turn = (now - self.started) // self.move_us
        return {self.destinations[turn % len(self.destinations)]: span * self.link_mbps // 8}

    def send_until(self, port: int, dst: int, until: int) -> None:
        """Real hardware must stop by itself at `until`, even if this program has stopped."""
        print(f"port {port} sends to ToR {dst} for {(until - clock_us()) // 1000} ms", flush=True)

    def stop(self, port: int) -> None:
        """Returns once nothing more can enter the link."""
        print(f"port {port} has stopped", flush=True)


class Agent:
    def __init__(self, path: str) -> None:
        self.link = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.link.connect(path)
        self.send(hello=messages.Hello(version=1))
        self.welcome = self.receive().welcome
        self.circuits: dict[int, int] = {}  # Where each port leads.
        self.leases: dict[int, int] = {}

    def send(self, **body: Any) -> None:
        self.link.send(messages.FromAgent(**body).SerializeToString())

    def receive(self) -> Any:
        packet = self.link.recv(65536)
        message = messages.ToAgent.FromString(packet)
        if not packet or message.HasField("refusal"):
            raise ConnectionError(message.refusal.reason or "the connection has closed")
        return message

    def run(self, tor: PretendTor) -> None:
        due = clock_us()
        while True:
            if select.select([self.link], [], [], max(0, due - clock_us()) / 1e6)[0]:
                self.act_on(self.receive(), tor)
            if (now := clock_us()) >= due:
                pairs = [messages.Demand.Pair(dst=dst, bytes=count) for dst, count in tor.read_counters(now).items()]
                self.send(demand=messages.Demand(clock_us=now, pairs=pairs))
                due = now + self.welcome.demand_period_us

    def act_on(self, message: Any, tor: PretendTor) -> None:
        kind = message.WhichOneof("body")
        if kind == "lease":
            self.leases[message.lease.port] = message.lease.until_clock_us
            self.use(message.lease.port, tor)
        elif kind == "confirmation":
            self.circuits[message.confirmation.port] = message.confirmation.dst
            self.use(message.confirmation.port, tor)
        elif kind == "release_request":
            request = message.release_request
            self.circuits.pop(request.port, None)
            tor.stop(request.port)
            self.send(release=messages.Release(port=request.port, circuit=request.circuit))

    def use(self, port: int, tor: PretendTor) -> None:
        if port in self.circuits and clock_us() < self.leases.get(port, 0):
            tor.send_until(port, self.circuits[port], self.leases[port])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("socket", help="the ToR's `socket` in tors.toml")
    parser.add_argument("--to", type=int, nargs="+", required=True, help="the ToRs to send to, in turn")
    parser.add_argument("--move-ms", type=int, default=500, help="how long each turn lasts (500)")
    options = parser.parse_args()
    if options.move_ms < 1 or not all(0 <= dst < 2 ** 32 for dst in options.to):
        parser.error("--move-ms must be at least 1, and --to takes the numbers of ToRs")
    try:
        agent = Agent(options.socket)
        agent.run(PretendTor(options.to, options.move_ms, agent.welcome.link_mbps))
    except OSError as error:
        sys.exit(f"{options.socket}: {error}")


if __name__ == "__main__":
    main()
