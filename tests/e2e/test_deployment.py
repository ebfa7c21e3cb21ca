"""Starting, restarting and recording a cluster whose files say less than its log does, or of which a part is away."""

import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest
from live_support import SMALL_FABRIC, alive, pids, wait_until, write_inputs


def supervisor_of(folder):
    return int(Path(f"/proc/{pids(folder)['switch:0']}/stat").read_text().rpartition(")")[2].split()[1])


def test_a_cluster_whose_folder_is_removed_stops(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    heliostat("up", "--fabric", "f.toml")
    folder = tmp_path / "heliostat-cluster"
    running = pids(folder).values()
    supervisor = supervisor_of(folder)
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


def test_a_recording_says_that_its_policy_was_changed(rig, heliostat, tmp_path):
    (tmp_path / "long.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,6000000,6000000\n")
    (tmp_path / "new.toml").write_text(SMALL_FABRIC + '[planner]\npolicy = "none"\n')
    at = time.time() + 3
    with subprocess.Popen([rig.binary, "replay", "long.csv", "--at", str(at), "--out", "r"], cwd=tmp_path):
        time.sleep(at - time.time())
        heliostat("fabric", "apply", "new.toml")
    summary = json.loads((tmp_path / "r/summary.json").read_text())
    assert summary["setup"]["policy"] == "adaptive, none"
    assert any("planner.policy" in warning for warning in summary["warnings"])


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


def test_split_takes_a_deleted_file_out_of_the_shares(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    (tmp_path / "hosts").write_text("".join(f"127.0.0.{last}\n" for last in range(1, 5)))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--cluster", "c")
    (tmp_path / "c/devices.toml").write_text('version = 1\n[[device]]\nspine = 6\naddress = "127.0.0.1:9339"\n')
    heliostat("cluster", "split", "--cluster", "c")
    assert len(list(tmp_path.glob("c/machines/*/devices.toml"))) == 4
    (tmp_path / "c/devices.toml").unlink()
    (tmp_path / "c/credentials/operator.token").unlink()
    heliostat("cluster", "split", "--cluster", "c")
    assert not list(tmp_path.glob("c/machines/*/devices.toml"))
    assert {file.name for file in tmp_path.glob("c/machines/*/credentials/operator.*")} == {"operator.pem"}


def test_a_restarted_host_has_its_circuits_before_the_next_loses_its_own(local, heliostat):
    printed = heliostat("cluster", "restart", "tor:0", "tor:1").stdout
    took_ms = [int(line.split()[-2]) for line in printed.splitlines()]
    lease_ms = tomllib.loads((local / "fabric.toml").read_text())["control"]["lease_ms"]
    assert len(took_ms) == 2 and min(took_ms) > lease_ms


def start_spare(folder, replica):
    file = folder / "cluster.toml"
    file.write_text(re.sub(rf'("controller:{replica}".*), spare = true', r"\1", file.read_text()))
    os.kill(supervisor_of(folder), signal.SIGHUP)
    wait_until(lambda: f"controller:{replica}" in pids(folder))


def test_a_voter_that_the_file_has_as_a_spare_is_restarted_and_waited_for(local, heliostat, tmp_path):
    shutil.copytree(local, tmp_path / "share", ignore=shutil.ignore_patterns("data", "nodes.*", "*.lock"))
    start_spare(local, 3)
    heliostat("replica", "add", 3)
    before = pids(local)["controller:3"]
    assert "controller:3 is back" in heliostat("cluster", "restart", "controller", "--cluster", "share").stdout
    frozen = wait_until(lambda: (pid := pids(local).get("controller:3")) != before and pid)
    os.kill(frozen, signal.SIGSTOP)
    assert "controller:3" in heliostat("cluster", "wait", "--cluster", "share", "--timeout-s", 3, status=1).stderr


def test_a_share_that_still_starts_a_replaced_replica_does_not_wait_for_it(local, heliostat, tmp_path):
    shutil.copytree(local, tmp_path / "share", ignore=shutil.ignore_patterns("data", "nodes.*", "*.lock"))
    start_spare(local, 3)
    heliostat("replica", "add", 3)
    heliostat("replica", "remove", 2)
    os.kill(supervisor_of(local), signal.SIGHUP)
    wait_until(lambda: "controller:2" not in pids(local))
    voters = {"controller:0", "controller:1", "controller:3"}

    heliostat("cluster", "wait", "--cluster", "share")
    printed = heliostat("cluster", "restart", "controller", "--cluster", "share").stdout
    assert set(re.findall(r"controller:\d", printed)) == voters
    targets = heliostat("cluster", "prometheus", "--targets", "--cluster", "share").stdout
    labels = [group["labels"] for group in json.loads(targets)]
    assert {each["instance"] for each in labels if each["role"] == "controller"} == voters


def test_no_voter_is_restarted_while_the_disk_of_another_hangs(rig, heliostat, tmp_path):
    leader = rig.healthy()["leader"]
    sick, sound = (leader + 1) % 3, f"controller:{(leader + 2) % 3}"
    try:
        for name in ["log-0", "log-1"]:  # A write waits for ever to open a pipe that nobody reads.
            os.mkfifo(tmp_path / "pipe")
            os.replace(tmp_path / "pipe", rig.folder / "data" / f"controller-{sick}" / name)
        rig.status_when(lambda status: status["replicas"][sick]["disk_stalled"])
        for command in [["wait"], ["restart", sound]]:
            refusal = heliostat("cluster", *command, "--timeout-s", 3, status=1).stderr
            assert f"controller:{sick} (its disk hangs)" in refusal
        assert alive(rig.pids[sound])
    finally:
        rig.kill(f"controller:{sick}")


def test_a_replica_that_is_lost_during_a_wait_is_not_ready(rig, binary):
    rig.healthy()
    rig.signal("collector:0", signal.SIGSTOP)
    with subprocess.Popen([binary, "cluster", "wait", "--cluster", rig.folder, "--timeout-s", "6"]) as waiting:
        time.sleep(1)  # For the replicas to answer it. If they have not, the test is only weaker.
        rig.kill("controller:2")
        rig.signal("collector:0", signal.SIGCONT)
        assert waiting.wait() == 1


def test_a_removed_replica_that_still_runs_takes_part_in_a_growth(local, heliostat, tmp_path):
    heliostat("replica", "remove", 2)
    (tmp_path / "larger.toml").write_text(SMALL_FABRIC.replace("tors = 16", "tors = 24"))
    heliostat("fabric", "apply", "larger.toml")
    start_spare(local, 2)
    heliostat("replica", "add", 2)


def test_a_drained_spine_whose_device_is_off_holds_up_no_start(local, heliostat):
    heliostat("drain", "--spine", 7)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        (local / "devices.toml").write_text(
            f'version = 1\n[[device]]\nspine = 7\naddress = "127.0.0.1:{closed.getsockname()[1]}"\n')
        heliostat("down")
        heliostat("up")
        heliostat("cluster", "restart", "controller", "switch:7")
        heliostat("schedule", "pin", 6, 0, 1)


def test_up_leaves_running_a_cluster_that_serves_without_one_replica(local, heliostat):
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("down")
    shutil.rmtree(local / "data/controller-2")
    (local / "data/controller-2").symlink_to("unmounted")
    assert "is left running" in heliostat("up", status=1).stderr
    heliostat("schedule", "pin", 6, 2, 3)


def test_a_drain_that_waits_for_the_disk_of_a_host_says_so(rig, heliostat):
    rig.healthy()
    in_the_way = rig.folder / "data/tor-0/drains"
    wait_until(in_the_way.is_file)
    in_the_way.unlink()
    in_the_way.mkdir()
    heliostat("drain", "--spine", 0, "--timeout", 2, status=1)
    waits = "tor:0 has yet to write the drains to its data folder"
    wait_until(lambda: [drain["waits"] for drain in rig.json("status")["drains"]] == [waits], 30)
    in_the_way.rmdir()
    rig.status_when(lambda status: [drain["safe"] for drain in status["drains"]] == [True])
