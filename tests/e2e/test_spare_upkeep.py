"""Spares and former voters follow the cluster's files, and can start when they are needed."""

import os
import re
import shutil
import signal
import socket
from pathlib import Path

from live_support import SMALL_FABRIC, alive, pids, wait_until

QUICK_SWAPS = SMALL_FABRIC.replace("[consensus]", "[consensus]\nreplace_after_ms = 4000")


def voters(status):
    return [replica["id"] for replica in status["replicas"]]


def replace(rig, replica):
    rig.kill(f"controller:{replica}")
    return voters(rig.status_when(lambda status: status["healthy"] and replica not in voters(status)))[-1]


def test_a_replica_that_is_no_member_takes_up_new_settings(heliostat, start):
    rig = start(SMALL_FABRIC)
    heliostat("replica", "remove", 2)
    rig.signal("controller:2", signal.SIGSTOP)
    rig.edit_fabric(duplex=True)
    rig.signal("controller:2", signal.SIGCONT)
    wait_until(lambda: not alive(rig.pids["controller:2"]))
    assert alive(rig.pids["controller:0"]) and alive(rig.pids["controller:1"])


def test_a_reload_does_not_stop_a_voter_that_is_marked_spare(rig):
    file = rig.folder / "cluster.toml"
    text = re.sub(r'("controller:2".*) }', r"\1, spare = true }", file.read_text())
    file.write_text(re.sub(r'("controller:3".*), spare = true', r"\1", text))
    supervisor = re.search(r"PPid:\s+(\d+)", Path(f"/proc/{rig.pids['controller:2']}/status").read_text())[1]
    os.kill(int(supervisor), signal.SIGHUP)
    wait_until(lambda: "controller:3" in pids(rig.folder))
    assert pids(rig.folder).get("controller:2") == rig.pids["controller:2"]


def test_up_replaces_the_lost_port_of_a_spare(heliostat, rig):
    heliostat("down")
    port = rig.nodes["controller:3"]["port"]
    with socket.create_server(("127.0.0.1", port)):
        heliostat("up")
        assert f"port = {port}," not in (rig.folder / "cluster.toml").read_text()


def test_a_spare_starts_though_its_folder_is_another_clusters(heliostat, start, tmp_path):
    start(SMALL_FABRIC)
    heliostat("down")
    (tmp_path / "heliostat-cluster").rename(tmp_path / "other")
    rig = start(QUICK_SWAPS, "--no-restart")
    for spare in (3, 4):
        shutil.copytree(tmp_path / "other/data/controller-0", rig.folder / f"data/controller-{spare}")
    [kept] = rig.folder.glob(f"data/other-cluster-*-controller-{replace(rig, 0)}")
    assert (kept / "log-0").read_bytes() == (tmp_path / "other/data/controller-0/log-0").read_bytes()


def move_spares(machines, host):
    file = machines.folder / "cluster.toml"
    text = file.read_text()
    for spare in (3, 4):
        place = f'host = "{host}", port = {23890 + 2 * spare}, http_port = {23891 + 2 * spare}'
        text = re.sub(rf'("controller:{spare}"), .*, spare', rf"\1, {place}, spare", text)
    file.write_text(text)
    machines.heliostat("cluster", "split")


def start_with_spares_on(machines, host):
    (machines.folder / "fabric.toml").write_text(QUICK_SWAPS)
    move_spares(machines, host)
    for each in machines.hosts:
        shutil.rmtree(machines.share(each))
    machines.copy_shares()
    machines.start()
    machines.heliostat("cluster", "wait")


def stall_until_replaced(machines, replica):
    name = f"controller:{replica}"
    os.kill(pids(machines.data(machines.host_of(name)))[name], signal.SIGSTOP)
    machines.status_when(lambda status: status["leader"] is not None and replica not in voters(status))


def test_the_leader_calls_a_spare_that_has_moved_to_a_machine_of_its_own(machines):
    free = machines.host_of("controller:3")
    start_with_spares_on(machines, machines.host_of("controller:0"))
    move_spares(machines, free)
    machines.copy_shares()
    machines.running[free].send_signal(signal.SIGHUP)
    stall_until_replaced(machines, 2)


def test_a_machine_that_missed_the_copy_does_not_start_a_spare_that_has_moved(machines):
    old, new = machines.host_of("controller:3"), machines.host_of("controller:4")
    start_with_spares_on(machines, old)
    move_spares(machines, new)
    machines.copy_shares(*(host for host in machines.hosts if host != old))
    machines.running[new].send_signal(signal.SIGHUP)
    stall_until_replaced(machines, 2)
    assert not list(machines.data(old).glob("data/controller-*"))


def test_no_voter_is_restarted_beside_an_idle_disk_that_hangs(heliostat, rig):
    leader = rig.healthy()["leader"]
    sick, sound = (leader + 1) % 3, f"controller:{(leader + 2) % 3}"
    for name in ("log-0", "log-1"):  # A write waits for ever to open a pipe that nobody reads.
        os.mkfifo(rig.folder / "pipe")
        (rig.folder / "pipe").replace(rig.folder / f"data/controller-{sick}" / name)
    error = heliostat("cluster", "restart", sound, "--timeout-s", 3, status=1).stderr
    assert f"controller:{sick}" in error and alive(rig.pids[sound])
