"""The lab's Heliostat processes."""

import csv
import itertools
import json
import math
import re
import subprocess
import time
import tomllib
from pathlib import Path
from typing import Any

import network
from network import CIRCUIT_SPINES, CONTROL_HOSTS, LabError

STATIC_SPINES = 2
FIRST_CIRCUIT_SPINE = STATIC_SPINES
LEASE_S = 1
DARK_MS = 10
# A TCP flow starts at ten segments for each round trip, which is about 3% of a link on the loaded static path.
FABRIC = f"""version = 1
link_gbps = {network.CIRCUIT_MBPS // 1000}
static = {{ spines = {STATIC_SPINES} }}
rotor = {{ spines = 0 }}
control = {{ lease_ms = {LEASE_S * 1000} }}
consensus = {{ replicas = 3 }}
planner = {{ threshold_percent = 2 }}
data_plane = {{ arrival_notice_us = 1000 }}
[demand_aware]
spines = {CIRCUIT_SPINES}
reconfiguration_us = {DARK_MS * 1000}
"""
FIRST_DEVICE_PORT = 9339


class Cluster:
    def __init__(self, program: Path, out: Path, racks: int, cabled: bool) -> None:
        self.program = str(out / "heliostat")
        self.install(program)
        self.out = out
        self.folder = out / "cluster"
        self.racks = racks
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        equipment = f"ports = {2 * math.ceil(racks / 4)}\nduplex = true\n" if cabled else ""
        (self.out / "fabric.toml").write_text(f"tors = {self.racks}\n{FABRIC}{equipment}")
        listed = network.run(self.program, "fabric", "cabling", str(self.out / "fabric.toml"))
        self.devices = network.lay_fibres(csv.DictReader(listed.splitlines()), FIRST_CIRCUIT_SPINE)
        self.write_files()
        self.nodes = {node["name"]: node for node in tomllib.loads(self.read("cluster.toml"))["nodes"]}

    def install(self, program: Path) -> None:
        """Processes that start from now on run it."""
        link = Path(self.program + ".new")
        link.symlink_to(program)
        link.replace(self.program)

    def read(self, name: str) -> str:
        return (self.folder / name).read_text()

    def write_files(self) -> None:
        (self.out / "hosts.txt").write_text("\n".join(CONTROL_HOSTS))
        network.run(self.program, "cluster", "init", str(self.out / "hosts.txt"), "--cluster", str(self.folder),
                    "--fabric", str(self.out / "fabric.toml"), "--tor-hosts", str(self.racks),
                    "--no-emulation", "--collectors", "2", "--spare-controllers", "0")
        # The ToR agents move into their racks. The other nodes share one namespace, and so need different ports.
        placed = re.sub(r'(?<="tor:)(\d+)", host = "[^"]*',
                        lambda found: f'{found[1]}", host = "{network.agent_address(int(found[1]))}',
                        self.read("cluster.toml"))
        ports = itertools.count(7400)
        (self.folder / "cluster.toml").write_text(re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", placed))
        (self.folder / "devices.toml").write_text("version = 1\n" + "".join(
            f'[[device]]\ndevice = {device}\naddress = "127.0.0.1:{FIRST_DEVICE_PORT + device}"\n'
            for device in self.devices))
        self.write_tors([])

    def write_tors(self, relaying: list[int]) -> None:
        circuits = json.dumps([f"ocs{spine}" for spine in range(CIRCUIT_SPINES)])
        (self.folder / "tors.toml").write_text(
            'version = 1\ndrain_us = 500\nstatic_interfaces = ["static0"]\n'
            f"circuit_interfaces = {circuits}\n" + "".join(
                f'[[tor]]\nid = {rack}\nrelay = {json.dumps(rack in relaying)}\n'
                f'prefixes = ["{network.server_prefix(rack)}", "{network.server_prefix6(rack)}"]\n'
                for rack in range(self.racks)))

    def let_racks_relay(self, racks: list[int]) -> None:
        self.write_tors(racks)
        for rack in racks:
            network.allow_transit(rack)
            self.kill(f"tor:{rack}")
            self.start(f"tor:{rack}")
        self.wait_until_healthy()

    def spawn(self, name: str, *arguments: str, rack: int | None = None) -> None:
        with (self.out / f"{name.replace(':', '-')}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen([*network.inside(rack), self.program, *arguments],
                                                    stdout=log, stderr=log, start_new_session=True)

    def start_devices(self) -> None:
        for device in self.devices:
            self.spawn(f"device:{device}", "device", "--listen", f"127.0.0.1:{FIRST_DEVICE_PORT + device}",
                       "--fabric", str(self.folder / "fabric.toml"), "--forward", network.device_port(device, "{port}"))

    def start(self, name: str) -> None:
        role, index = name.split(":")
        self.spawn(name, role, "--id", index, "--cluster", str(self.folder), rack=int(index) if role == "tor" else None)

    def command(self, *words: str) -> None:
        network.run(self.program, *words, "--cluster", str(self.folder))

    def kill(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def check_alive(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                said = (self.out / f"{name.replace(':', '-')}.log").read_text().strip().rpartition("\n")[2]
                raise LabError(f"{name} exited with status {process.returncode}: {said}")

    def wait_until_healthy(self) -> dict[str, Any]:
        deadline = time.monotonic() + 60
        while True:
            self.check_alive()
            done = subprocess.run([self.program, "status", "--json", "--cluster", str(self.folder)],
                                  capture_output=True, text=True, timeout=60)
            status: dict[str, Any] = json.loads(done.stdout or "{}")
            if status.get("healthy"):
                return status
            if time.monotonic() > deadline:
                raise LabError(f"the cluster is not healthy: {status.get('troubles', done.stderr)}")
            time.sleep(0.2)
