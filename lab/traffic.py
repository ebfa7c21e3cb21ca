"""iperf3 flows. Each pair of racks has one, and each rack runs one of its own at a time."""

import re
import signal
import subprocess
import threading
import time

import network
from network import LabError

FIRST_PORT = 5201
LONGEST_RUN_S = 3600


def iperf(rack: int, *arguments: str, quiet: bool = False) -> subprocess.Popen[bytes]:
    """In a session of its own: the kernel hangs up on a group with a stopped member when the group's parent exits."""
    return subprocess.Popen([*network.inside(rack), "iperf3", "--interval", "0", *arguments], start_new_session=True,
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL if quiet else None)


def received_bytes(rack: int, sockets: str) -> int:
    """Payload that TCP has put in order, on the sockets that this filter of `ss` chooses."""
    listed = network.run("ss", "-Htni", "state", "established", sockets, rack=rack)
    return sum(int(count) for count in re.findall(r"bytes_received:(\d+)", listed))


class Traffic:
    """Rack r sends to rack r + 1, then to r + 2, and so on around."""

    def __init__(self, racks: int, move_every_s: float) -> None:
        self.racks = racks
        self.move_every_s = move_every_s
        self.ports = f"sport > :{FIRST_PORT} and sport < :{FIRST_PORT + racks}"
        self.servers = [iperf(rack, "--server", "--one-off", "--port", str(FIRST_PORT + shift))
                        for rack in range(racks) for shift in range(1, racks)]
        self.wait_for("listening", racks - 1)
        self.clients = []
        for shift in range(1, racks):
            self.clients.append([
                iperf(rack, "--client", network.server_address((rack + shift) % racks), "--port",
                      str(FIRST_PORT + shift), "--time", str(LONGEST_RUN_S), "--window", "128K", "--length", "32K",
                      "--congestion", "reno") for rack in range(racks)])
            self.wait_for("established", 2 * shift)  # iperf3 opens one connection for control and one for data.
            self.tell(shift - 1, signal.SIGSTOP)
        self.stopping = threading.Event()
        self.mover = threading.Thread(target=self.keep_moving, daemon=True)
        self.mover.start()

    def sockets(self, rack: int, state: str) -> str:
        return network.run("ss", "-Htn", "state", state, self.ports, rack=rack)

    def wait_for(self, state: str, count: int) -> None:
        deadline = time.monotonic() + 60
        for rack in range(self.racks):
            while len(self.sockets(rack, state).splitlines()) < count:
                if time.monotonic() > deadline:
                    raise LabError(f"iperf3 did not start in rack {rack}")
                time.sleep(0.02)

    def tell(self, turn: int, number: signal.Signals) -> None:
        for client in self.clients[turn % len(self.clients)]:
            client.send_signal(number)

    def keep_moving(self) -> None:
        turn = 0
        while not self.stopping.is_set():
            self.tell(turn, signal.SIGCONT)
            self.stopping.wait(self.move_every_s)
            self.tell(turn, signal.SIGSTOP)
            turn += 1

    def received(self) -> int:
        return sum(received_bytes(rack, self.ports) for rack in range(self.racks))

    def gbps_over(self, seconds: float) -> float:
        start, before = time.monotonic(), self.received()
        time.sleep(seconds)
        span, after = time.monotonic() - start, self.received()
        for process in sum(self.clients, self.servers):
            if process.poll() is not None:
                raise LabError(f"{process.args!r} has ended with status {process.returncode}")
        return (after - before) * 8 / span / 1e9

    def stop(self) -> None:
        self.stopping.set()
        self.mover.join()
