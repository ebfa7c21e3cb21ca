"""Logs, name servers and HTTP clients that misbehave do not hold up a cluster that carries traffic."""

import gzip
import itertools
import json
import os
import re
import resource
import select
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, contextmanager, suppress

import pytest
from live_support import alive, pids, wait_until, write_inputs
from operator_support import connect, schedule


@contextmanager
def traffic(binary, folder, prefix=()):
    write_inputs(folder, 120)
    with subprocess.Popen([*prefix, binary, "replay", "t.csv"], cwd=folder) as replay:
        try:
            yield
        finally:
            replay.kill()


def circuits_still_move(rig):
    """Each switch moves a circuit, and then the first host receives over one. A circuit may be lit ahead of need."""
    def rises(node, name, before):
        wait_until(lambda: rig.metric(node, name) > before)

    moves = {switch: rig.metric(switch, "switch_moves_total") for switch in ["switch:6", "switch:7"]}
    for switch, before in moves.items():
        rises(switch, "switch_moves_total", before)
    on_circuits = 'delivered_bytes_total{path="circuit"}'
    rises("tor:0", on_circuits, rig.metric("tor:0", on_circuits))


def test_a_host_whose_log_is_not_read_carries_on(rig, heliostat, binary, tmp_path):
    reading, writing = os.pipe2(os.O_NONBLOCK)
    with suppress(BlockingIOError):
        while True:
            os.write(writing, bytes(4096))
    os.set_blocking(writing, True)
    rig.kill("tor:0")
    host = subprocess.Popen([binary, "tor", "--id", "0"], cwd=tmp_path, stderr=writing)
    rig.started[host.pid] = host
    rig.healthy()
    with traffic(binary, tmp_path):
        rig.kill("switch:0")  # Which the host logs.
        rig.status_when(lambda status: "switch:0" in status["missing"])
        heliostat("ping", 1, 14, "--via", "rotor", "--timeout-ms", 20_000)
        circuits_still_move(rig)
    logged = b""
    while b"no connection to switch:0" not in logged:
        with suppress(BlockingIOError):
            logged += wait_until(lambda: os.read(reading, 1 << 16))


def hold_open(stack, rig, node, port, text=""):
    connection = stack.enter_context(socket.create_connection(("127.0.0.1", rig.nodes[node][port]), 60))
    connection.sendall(text.encode())
    return connection


def upload(stack, rig, node, size):
    head = f"Authorization: Bearer {rig.token('operator')}\r\nContent-Length: {size}\r\nExpect: 100-continue"
    connection = hold_open(stack, rig, node, "http_port", f"POST /v1/schedule HTTP/1.1\r\n{head}\r\n\r\n")
    assert connection.recv(1000).startswith(b"HTTP/1.1 100")
    return connection


def test_uploads_take_memory_as_they_arrive_and_within_a_total(rig, binary, tmp_path):
    leader = f"controller:{rig.healthy()['leader']}"
    with open(f"/proc/{rig.pids[leader]}/statm") as statm:
        cap = int(statm.read().split()[0]) * resource.getpagesize() + (2 << 30)
    resource.prlimit(rig.pids[leader], resource.RLIMIT_AS, (cap, cap))
    with traffic(binary, tmp_path), ExitStack() as held:
        uploads = [upload(held, rig, leader, 128 << 20) for _ in range(20)]
        for connection in uploads:
            connection.sendall(b"  ")
        assert rig.post("/v1/schedule?keep_planning=true", schedule(), node=leader).code == 200
        for connection in uploads[:3]:
            with suppress(ConnectionError):
                connection.sendall(b" " * (100 << 20))
        assert b"256 MiB in all" in wait_until(lambda: answer_to_any(uploads[:3]))
        circuits_still_move(rig)
    assert alive(rig.pids[leader])


def answer_to_any(connections):
    ready, _, _ = select.select(connections, [], [], 0)
    return ready and ready[0].recv(1000)


def test_a_packed_schedule_is_taken_within_the_same_limit(rig, tmp_path):
    def post(packed):
        (tmp_path / "body.gz").write_bytes(packed)
        return rig.curl("/v1/schedule", "--data-binary", "@body.gz")

    packed = gzip.compress(schedule(connect(6, [0, 1])).encode())
    assert "cut short" in post(packed[:-9]).body["error"]
    assert post(gzip.compress(b"\n" * (129 << 20), 1)).code == 413
    assert post(packed).code == 200 and rig.circuits("lit") == {(6, 0, 1)}


def test_the_largest_schedule_arrives_while_circuits_move(rig, binary, tmp_path):
    steps = 8_000_000 // 16
    ring = json.dumps([[src, (src + 1) % 16] for src in range(16)], separators=(",", ":"))
    lines = (f'{{"at_us":{3_600_000_000 + step},"spine":6,"connect":{ring}}}\n' for step in range(steps))
    (tmp_path / "large.jsonl").write_text(schedule() + "".join(lines))
    with traffic(binary, tmp_path), ExitStack() as running:
        apply = [binary, "schedule", "apply", "large.jsonl", "--keep-planning"]
        running.callback(running.enter_context(subprocess.Popen(apply, cwd=tmp_path)).kill)
        while rig.json("status")["schedule_steps_left"] != steps:
            circuits_still_move(rig)
        circuits_still_move(rig)
    (tmp_path / "large.jsonl").unlink()


def test_idle_clients_leave_descriptors_for_the_log_and_the_peers(rig, heliostat, binary, tmp_path):
    leader = f"controller:{rig.healthy()['leader']}"
    resource.prlimit(rig.pids[leader], resource.RLIMIT_NOFILE, (256, 256))
    head = f"Authorization: Bearer {rig.token('operator')}\r\nContent-Length: 9"
    stalled = f"POST /v1/schedule HTTP/1.1\r\n{head}\r\n\r\n"
    with traffic(binary, tmp_path), ExitStack() as held:
        for port, text, count in [("http_port", "", 300), ("http_port", stalled, 40), ("port", "", 300)]:
            for _ in range(count):
                hold_open(held, rig, leader, port, text)
        assert rig.curl("/metrics", node=leader, holder="viewer").code == 200
        assert len(os.listdir(f"/proc/{rig.pids[leader]}/fd")) < 200
        rig.kill("switch:6")
        rig.start("switch:6")
        heliostat("schedule", "pin", 6, 1, 2)
        circuits_still_move(rig)
    assert alive(rig.pids[leader])


def test_a_viewer_who_asks_too_much_does_not_starve_scrapes(rig, binary, tmp_path):
    def codes_after_too_many_questions():
        """In one curl, so that little allowance comes back before the scrapes."""
        urls = [f"{rig.url()}/v1/explain?src=[1-10]&dst=[1-10]", "-o", "#1-#2.out"]
        urls += 20 * [f"{rig.url()}/metrics?no", "-o", "out"]
        codes = subprocess.run(
            ["curl", "-q", "-s", "--noproxy", "*", "-H", "@-", "-w", "%{http_code} ", *urls], cwd=rig.folder.parent,
            input=f"Authorization: Bearer {rig.token('viewer')}", capture_output=True, text=True,
        ).stdout.split()
        return {"200", "429"} <= set(codes[:100]) and codes[100:]

    with traffic(binary, tmp_path):
        circuits_still_move(rig)
        # A scrape with a wrong parameter is charged in full, and answered at once.
        assert wait_until(codes_after_too_many_questions) == 20 * ["400"]
        assert rig.curl("/metrics", holder="viewer").code == 200
        circuits_still_move(rig)


# Runs in namespaces of its own, where it is a name server that never answers.
SILENT_NAME_SERVER = """
import socket, subprocess, sys
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
for number in range(1, 5):
    subprocess.run(["ip", "address", "add", f"fd00::{number}/128", "dev", "lo", "nodad"], check=True)
for name in ["hosts", "resolv.conf", "nsswitch.conf"]:
    subprocess.run(["mount", "--bind", name, f"/etc/{name}"], check=True)
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
print("ready", flush=True)
sys.stdin.read()
"""
RACKS = [f"rack{number}" for number in range(1, 5)]


@pytest.fixture
def inside(tmp_path):
    """The words that run a command where the racks' names have only IPv6 addresses."""
    (tmp_path / "hosts").write_text("".join(f"fd00::{rack[-1]} {rack}\n" for rack in RACKS))
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
    (tmp_path / "nsswitch.conf").write_text("hosts: files dns\n")
    command = ["unshare", "--map-root-user", "--net", "--mount", sys.executable, "-c", SILENT_NAME_SERVER]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        if not server.stdout.readline():
            pytest.skip("needs namespaces, with IPv6")
        yield ["nsenter", f"--target={server.pid}", "--user", "--net", "--mount", "--preserve-credentials", "--wd"]


def test_names_may_have_only_ipv6_and_one_that_times_out_delays_no_other(inside, heliostat, binary, tmp_path):
    def run(*args):
        return subprocess.run([*inside, binary, *args], capture_output=True, text=True)

    def serving():
        return {each["spine"] for each in json.loads(run("status", "--json").stdout)["switches"] if each["serving"]}

    def pin_is_lit():
        return [1, 2] in (json.loads(run("schedule", "show", "--json").stdout)["spines"][0]["lit"] or [])

    write_inputs(tmp_path, 1)
    (tmp_path / "racks").write_text("\n".join(RACKS))
    heliostat("cluster", "init", "racks", "--fabric", "f.toml")
    file, ports = tmp_path / "heliostat-cluster" / "cluster.toml", itertools.count(7400)  # The racks share a kernel.
    file.write_text(re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", file.read_text()))
    with ExitStack() as running:
        supervisors = {}
        for rack in RACKS:
            serve = [*inside, binary, "cluster", "serve", "--host", rack, "--data", rack]
            supervisors[rack] = running.enter_context(subprocess.Popen(serve))
            running.callback(supervisors[rack].terminate)
        assert run("cluster", "wait").returncode == 0
        running.enter_context(traffic(binary, tmp_path, inside))
        assert run("schedule", "pin", "6", "1", "2").returncode == 0

        nodes = {rack: pids(tmp_path / rack) for rack in RACKS}
        dead = next(rack for rack in RACKS if not {"switch:6", "switch:7"} & set(nodes[rack]))
        hosts = (tmp_path / "hosts").read_text()
        (tmp_path / "hosts").write_text(hosts.replace(dead, "gone"))
        supervisors[dead].terminate()
        supervisors[dead].wait()
        home = next(rack for rack in RACKS if "switch:6" in nodes[rack])
        os.kill(nodes[home]["switch:6"], signal.SIGKILL)
        wait_until(lambda: pids(tmp_path / home).get("switch:6") not in [None, nodes[home]["switch:6"]])
        # The name server takes 150 s to time out.
        wait_until(lambda: pin_is_lit() and serving() == {6, 7}, 60)
        assert run("schedule", "pin", "6", "3", "4").returncode == 0
