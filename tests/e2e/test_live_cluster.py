"""Clusters that stay up: on one machine, and on several loopback addresses that stand for machines."""

import json
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from live_support import alive, kept_promises, pids, wait_until, write_inputs


@pytest.fixture
def machines(heliostat, binary, tmp_path):
    """Four machines with two gateways, on addresses that differ between test processes."""
    names = [f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}.{number}" for number in range(1, 5)]
    (tmp_path / "hosts").write_text("\n".join(names))
    write_inputs(tmp_path, 1)
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--gateways", 2, "--collectors", 2)
    serve = [binary, "cluster", "serve"]
    supervisors = [subprocess.Popen([*serve, "--host", name, "--data", name], cwd=tmp_path) for name in names]
    try:
        heliostat("cluster", "wait")
        yield names
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
    assert [supervisor.wait(60) for supervisor in supervisors] == [0] * len(names)


def test_ping_and_replay(heliostat, local, tmp_path):
    for via in ["static", "rotor"]:
        reply = json.loads(heliostat("ping", 1, 14, "--via", via, "--payload", "hello", "--json").stdout)
        assert (reply["payload"], reply["route"][-1]["tor"]) == ("hello", 14)
    heliostat("ping", 1, 14, "--via", "direct", "--timeout-ms", 200, status=1)
    assert "no ToR 16" in heliostat("ping", 1, 16, status=2).stderr

    total = write_inputs(tmp_path, 1)
    heliostat("replay", "t.csv", "--out", "r")
    assert kept_promises(tmp_path / "r")["bytes"]["accepted"] == total
    assert json.loads(heliostat("replay", "t.csv", "--json").stdout) == {"accepted": total, "refused": 0}


def test_a_replay_says_when_planning_is_paused(heliostat, local):
    heliostat("schedule", "pause")
    assert "planning is paused" in heliostat("replay", "t.csv", "--out", "r").stdout
    heliostat("schedule", "resume")
    assert "planning is paused" not in heliostat("replay", "t.csv", "--out", "r").stdout


def test_nodes_listen_on_loopback_only(local):
    host, port = json.loads((local / "nodes.json").read_text())[0]["address"].split(":")
    socket.create_connection((host, port)).close()
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.2", port))


def test_down_stops_everything_and_up_resumes(heliostat, local):
    assert "already up" in heliostat("up", status=1).stderr
    nodes = pids(local)
    address = json.loads((local / "nodes.json").read_text())[0]["address"]
    os.kill(nodes["switch:2"], signal.SIGSTOP)
    heliostat("down")
    assert not any(map(alive, nodes.values()))
    assert "cannot reach tor:" in heliostat("ping", 0, 9, "--timeout-ms", 200, status=1).stderr
    assert "is the cluster up" in heliostat("replay", "t.csv", status=1).stderr
    assert "another fabric" in heliostat("up", "--tors", 32, status=2).stderr
    host, port = address.split(":")
    with socket.create_server((host, int(port))):
        heliostat("up")
    assert json.loads((local / "nodes.json").read_text())[0]["address"] != address, "it leaves a port that was taken"
    heliostat("ping", 0, 9)


def rewrite_cluster_file(folder, change):
    """Has the supervisor act on the change, too."""
    (folder / "cluster.toml").write_text(change((folder / "cluster.toml").read_text()))
    with open(f"/proc/{pids(folder)['tor:0']}/stat") as stat:
        os.kill(int(stat.read().split()[3]), signal.SIGHUP)


def test_the_supervisor_revives_nodes_and_starts_a_spare(heliostat, local):
    victim = pids(local)["tor:0"]
    os.kill(victim, signal.SIGKILL)
    wait_until(lambda: pids(local).get("tor:0", victim) != victim)
    heliostat("cluster", "wait")

    rewrite_cluster_file(local, lambda text: text.replace(", spare = true", "", 1))
    wait_until(lambda: "controller:3" in pids(local))
    heliostat("replica", "add", 3)
    heliostat("cluster", "wait")


def test_a_replay_records_from_the_replicas_that_the_cluster_now_has(heliostat, local, tmp_path):
    rewrite_cluster_file(local, lambda text: text.replace(", spare = true", "", 1))
    wait_until(lambda: "controller:3" in pids(local))
    heliostat("replica", "add", 3)
    heliostat("replica", "remove", 0)
    rewrite_cluster_file(local, lambda text: text)
    wait_until(lambda: "controller:0" not in pids(local))

    heliostat("replay", "t.csv", "--out", "r")
    assert [warning for warning in kept_promises(tmp_path / "r")["warnings"] if "controller:0" in warning] == []


@pytest.mark.parametrize("marked", [True, False])
def test_a_removed_replica_holds_nothing_up(heliostat, local, tmp_path, marked):
    heliostat("replica", "remove", 2)
    if not marked:
        rewrite_cluster_file(local, lambda text: text.replace(", spare = true", "", 1))
    heliostat("cluster", "wait")
    heliostat("cluster", "restart", "controller")
    heliostat("down")
    heliostat("up")
    assert ("controller:2" in pids(local)) != marked
    heliostat("replay", "t.csv", "--out", "r")
    assert [warning for warning in kept_promises(tmp_path / "r")["warnings"] if "controller:2" in warning] == []


def test_each_machine_replays_its_share_and_one_gathers(heliostat, machines, tmp_path):
    total = write_inputs(tmp_path, 1)
    (tmp_path / "n.csv").write_text("notice_us,start_us,src,dst,bytes,duration_us\n0,500000,0,1,1000,1000\n")
    at = round(time.time() + 3, 3)
    replay = ["replay", "t.csv", "--at", at, "--json", "--host"]
    with ThreadPoolExecutor() as pool:
        shares = pool.map(lambda name: heliostat(*replay, name), machines)
        heliostat("cluster", "gather", "t.csv", "--notices", "n.csv", "--at", at, "--out", "r")
    assert [json.loads(share.stdout)["accepted"] for share in shares] == [total // 4] * 4
    summary = kept_promises(tmp_path / "r")
    assert summary["bytes"]["accepted"] == total
    assert summary["notices"] == {"told": 1, "lost": 0}
    assert summary["cost"]["gateway"]["messages_out_per_second"] > 0
    assert summary["clock_error_us"] > 0
    assert "ms ago" in heliostat("replay", "t.csv", "--at", at, status=2).stderr
    assert "no machine called" in heliostat("cluster", "serve", "--host", "elsewhere", status=2).stderr


def test_a_rolling_restart_under_load_keeps_the_promises(heliostat, binary, machines, tmp_path):
    def all_pids():
        return {node: pid for name in machines for node, pid in pids(tmp_path / name).items()}

    before = all_pids()
    write_inputs(tmp_path, 14)
    at = time.time() + 2
    with ThreadPoolExecutor() as pool:
        replay = pool.submit(subprocess.run, [binary, "replay", "t.csv", "--out", "r", "--at", str(at)], cwd=tmp_path)
        wait_until(lambda: time.time() > at)
        heliostat("cluster", "restart")
    gaps = [warning for warning in kept_promises(tmp_path / "r")["warnings"] if "incomplete" in warning]
    assert replay.result().returncode == bool(gaps)
    assert not gaps or "tor:0" in gaps[0]
    assert all("tor:" in gap or "ToRs accepted" in gap for gap in gaps), "only what a ToR host held may be missing"
    assert all_pids().keys() == before.keys()
    assert not set(all_pids().values()) & set(before.values())
