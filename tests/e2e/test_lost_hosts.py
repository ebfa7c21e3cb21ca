"""ToR hosts lose their link under traffic, so that nothing closes their connections."""

import itertools
import json
import re
import subprocess
import tomllib
from contextlib import ExitStack

import pytest
from live_support import wait_until, write_inputs

NEAR, FAR = "10.9.0.1", "10.9.0.2"
LOST = ["tor:2", "tor:3"]


def address_of(node):
    return FAR if node in LOST else NEAR


class Machine:
    """A network namespace, which lasts as long as the stack."""

    def __init__(self, stack, folder):
        self.stack, self.folder = stack, folder
        command = ["unshare", "--net", "sh", "-ec", "ip link set lo up; echo ready; read line"]
        self.holder = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not self.holder.stdout.readline():
            pytest.skip("needs the privilege to make a network namespace")

    def inside(self, words):
        return ["nsenter", f"--target={self.holder.pid}", "--net", *map(str, words)]

    def run(self, *words, check=True):
        return subprocess.run(self.inside(words), cwd=self.folder, stdout=subprocess.PIPE, text=True,
                              check=check).stdout

    def start(self, *words):
        self.stack.callback(self.stack.enter_context(subprocess.Popen(self.inside(words), cwd=self.folder)).terminate)


@pytest.fixture
def two_machines(heliostat, binary, tmp_path):
    """The far one runs half of the ToR hosts, and the near one all else. Certificates name the hosts of `init`."""
    write_inputs(tmp_path, 240)
    (tmp_path / "hosts").write_text("".join(f"10.9.0.{number}\n" for number in range(1, 9)))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--tor-hosts", 4)
    file = tmp_path / "heliostat-cluster/cluster.toml"
    certified = {node["name"]: node["host"] for node in tomllib.loads(file.read_text())["nodes"]}
    ports = itertools.count(7400)
    text = re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", file.read_text())
    file.write_text(re.sub(r'"([^"]*)", host = "[^"]*"',
                           lambda node: f'"{node[1]}", host = "{address_of(node[1])}"', text))
    heliostat("cluster", "split")
    with ExitStack() as stack:
        near, far = Machine(stack, tmp_path), Machine(stack, tmp_path)
        near.run("ip", "link", "add", "wire", "type", "veth", "peer", "name", "wire", "netns", far.holder.pid)
        for machine, address in ((near, NEAR), (far, FAR)):
            machine.run("ip", "address", "add", f"{address}/24", "dev", "wire")
            machine.run("ip", "link", "set", "wire", "up")
            machine.start(binary, "cluster", "serve", "--cluster", file.parent / "machines" / address)
        near.run(binary, "cluster", "wait")
        yield near, far, certified


def test_circuits_keep_moving_after_the_connections_of_lost_hosts_time_out(two_machines, binary, tmp_path):
    near, far, certified = two_machines
    folder = tmp_path / "heliostat-cluster"
    ports = {node["name"]: node["http_port"] for node in tomllib.loads((folder / "cluster.toml").read_text())["nodes"]}
    (tmp_path / "header").write_text("Authorization: Bearer " + (folder / "credentials/viewer.token").read_text())

    def metric(node, name):
        url = f"https://{certified[node]}:{ports[node]}/metrics"
        lines = near.run("curl", "-q", "-sSf", "--noproxy", "*", "-H", "@header", url,
                         "--connect-to", f"::{address_of(node)}:",
                         "--cacert", folder / "credentials/ca.pem").splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(f"heliostat_{name}"))

    def rises(node, name):
        before = metric(node, name)
        wait_until(lambda: metric(node, name) > before)

    def circuits_move_for(*hosts):
        for switch in ("switch:6", "switch:7"):
            rises(switch, "switch_moves_total")
        for host in hosts:
            rises(host, 'delivered_bytes_total{path="circuit"}')

    def connections():
        return near.run("ss", "-Htn", "state", "established", "dst", FAR)

    near.start(binary, "replay", "t.csv")
    circuits_move_for("tor:0", *LOST)
    assert connections()
    far.run("ip", "link", "set", "wire", "down")
    wait_until(lambda: not connections())
    for _ in range(3):
        circuits_move_for("tor:0", "tor:1")

    far.run("ip", "link", "set", "wire", "up")
    wait_until(lambda: json.loads(near.run(binary, "status", "--json", check=False))["healthy"])
    circuits_move_for(*LOST)
    assert [metric(f"switch:{spine}", "dark_link_packets_total") for spine in (6, 7)] == [0, 0]
