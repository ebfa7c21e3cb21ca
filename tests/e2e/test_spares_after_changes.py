"""Supervisors start spares by the cluster's files as they are now, with no reload."""

import os
import re
import signal

import pytest
from live_support import SMALL_FABRIC, pids, wait_until
from machines_support import Machines

FABRIC = SMALL_FABRIC.replace("[consensus]", "[consensus]\nreplace_after_ms = 8000")


@pytest.fixture
def machines(heliostat, binary, tmp_path):
    made = Machines(heliostat, binary, tmp_path, fabric=FABRIC)
    made.start()
    made.serving()
    yield made
    made.stop()


def move(machines, names, number):
    """To a new machine, by the manual's steps."""
    host = f"{machines.hosts[0].rpartition('.')[0]}.{number}"
    file = machines.folder / "cluster.toml"
    for name in names:
        file.write_text(re.sub(rf'("{name}", host = )"\S+"', rf'\1"{host}"', file.read_text()))
    machines.heliostat("cluster", "split")
    machines.copy_shares(*machines.running, host)
    machines.start(host)


def runners(machines, name):
    return [host for host in machines.running if name in pids(machines.data(host))]


def voters(status):
    return {replica["id"] for replica in status["replicas"]}


def test_a_moved_spare_starts_only_on_its_new_machine(machines):
    for spare in (3, 4):
        move(machines, [f"controller:{spare}"], 10 + spare)
    machines.stop(machines.host_of("controller:2"))
    status = machines.status_when(lambda status: status["accepting_schedules"] and 2 not in voters(status))
    name = f"controller:{max(voters(status))}"
    assert runners(machines, name) == [machines.host_of(name)]


def test_a_moved_replica_is_not_revived_on_its_old_machine(machines):
    old = machines.host_of("controller:2")
    move(machines, ["controller:2"], 10)
    os.kill(pids(machines.data(old))["controller:2"], signal.SIGKILL)
    wait_until(lambda: "not starting controller:2" in machines.output(old).read_text(), 30)
    wait_until(lambda: runners(machines, "controller:2") == [machines.host_of("controller:2")])


def test_a_spare_starts_after_a_growth(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text(FABRIC)
    (tmp_path / "larger.toml").write_text(FABRIC.replace("tors = 16", "tors = 24"))
    heliostat("up", "--fabric", "f.toml")
    try:
        heliostat("fabric", "apply", "larger.toml")
        folder = tmp_path / "heliostat-cluster"
        os.kill(pids(folder)["controller:2"], signal.SIGSTOP)
        wait_until(lambda: {"controller:3", "controller:4"} & set(pids(folder)), 60)
    finally:
        heliostat("down")
