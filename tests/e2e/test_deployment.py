"""Starting, restarting and recording a cluster whose files say less than its log does, or of which a part is away."""

import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest
from live_support import SMALL_FABRIC, alive, pids, wait_until, write_inputs


def test_a_cluster_whose_folder_is_removed_stops(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    heliostat("up", "--fabric", "f.toml")
    folder = tmp_path / "heliostat-cluster"
    running = pids(folder).values()
    supervisor = int(Path(f"/proc/{min(running)}/stat").read_text().rpartition(")")[2].split()[1])
    advice = heliostat("up", "--tors", 24, status=2).stderr
    shutil.rmtree(folder)
    try:
        wait_until(lambda: not any(map(alive, running)), 30)
    finally:
        if alive(supervisor):
            os.kill(supervisor, signal.SIGTERM)
    assert "heliostat down" in advice and "remove" not in advice.rsplit(":")[-1]


def test_a_recording_names_the_policy_that_ran(rig, heliostat, tmp_path):
    shutil.copytree(rig.folder, tmp_path / "share", ignore=shutil.ignore_patterns("data", "nodes.*", "*.lock"))
    (tmp_path / "new.toml").write_text(SMALL_FABRIC + '[planner]\npolicy = "greedy"\n')
    heliostat("fabric", "apply", "new.toml")
    subprocess.run([rig.binary, "replay", "t.csv", "--cluster", "share", "--out", "r"], cwd=tmp_path, timeout=300)
    assert json.loads((tmp_path / "r/summary.json").read_text())["setup"]["policy"] == "greedy"
    assert tomllib.loads((tmp_path / "r/settings.toml").read_text())["planner"]["policy"] == "greedy"


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6 sockets")
def test_prometheus_is_told_a_name_that_a_moved_process_still_has(heliostat, binary, tmp_path):
    write_inputs(tmp_path, 1)
    (tmp_path / "hosts").write_text("".join(f"127.98.{os.getpid() % 256}.{number}\n" for number in range(1, 5)))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--first-port", 23600)
    file, moved = tmp_path / "heliostat-cluster/cluster.toml", f"127.98.{os.getpid() % 256}.9"
    text = re.sub(r'("tor:0", host = ")[^"]*', rf"\g<1>{moved}", file.read_text())
    file.write_text(f'listen = "::ffff:{moved}"\n' + text)  # Loopback, spelt so that it means HTTPS.
    (job,) = json.loads(heliostat("cluster", "prometheus").stdout)["scrape_configs"]
    (address,) = next(each["targets"] for each in job["static_configs"] if each["labels"]["instance"] == "tor:0")
    trusting = ssl.create_default_context(cafile=job["tls_config"]["ca_file"])
    with subprocess.Popen([binary, "tor", "--id", "0"], cwd=tmp_path) as host:
        try:
            connection = wait_until(lambda: connect(moved, int(address.rpartition(":")[2])))
            trusting.wrap_socket(connection, server_hostname=job["tls_config"].get("server_name", moved)).close()
        finally:
            host.kill()


def connect(host, port):
    with suppress(ConnectionError):
        return socket.create_connection((host, port))
