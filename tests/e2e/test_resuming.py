"""Replicas that are killed, restored or stopped on purpose, in a live cluster of three."""

import json
import os
import re
import shutil
import signal
import subprocess
import tomllib
from contextlib import contextmanager

from live_support import SMALL_FABRIC, alive, pids, wait_until

CONTROLLERS = ["controller:0", "controller:1", "controller:2"]


def test_a_majority_resumes_by_itself_after_every_replica_was_killed(heliostat, rig):
    heliostat("schedule", "pin", 6, 0, 1)
    rig.healthy()
    rig.kill(*CONTROLLERS)
    for name in CONTROLLERS[1:]:
        rig.start(name)
    rig.status_when(lambda status: status["accepting_schedules"])
    heliostat("schedule", "pin", 7, 2, 3)
    assert rig.circuits("pins") == {(6, 0, 1), (7, 2, 3)}


def test_after_a_power_cut_they_wait_for_the_last_one(rig):
    rig.healthy()
    rig.cut_power(*CONTROLLERS)
    for name in CONTROLLERS[1:]:
        rig.start(name)
    rig.status_when(lambda status: "replicas 1, 2 restarted and cannot vouch" in status["refusal"])
    rig.start("controller:0")
    rig.healthy()


def test_a_replica_restored_from_a_backup_does_not_make_a_majority(heliostat, rig, tmp_path):
    rig.healthy()
    rig.kill("controller:2")
    data = rig.folder / "data" / "controller-1"
    rig.status_when(lambda status: status["accepting_schedules"])
    shutil.copytree(data, tmp_path / "backup")
    heliostat("schedule", "pin", 6, 0, 1)
    rig.kill("controller:0", "controller:1")
    shutil.copytree(tmp_path / "backup", data, dirs_exist_ok=True)
    for name in CONTROLLERS[1:]:
        rig.start(name)
    rig.status_when(lambda status: "replica 1 restarted and cannot vouch" in status["refusal"])
    heliostat("schedule", "pin", 7, 2, 3, status=1)

    rig.start("controller:0")
    rig.healthy()
    assert rig.circuits("pins") == {(6, 0, 1)}


def test_a_majority_that_a_forced_resume_gave_up_does_not_resume_by_itself(heliostat, rig):
    rig.healthy()
    rig.kill(*CONTROLLERS[1:])
    rig.status_when(lambda status: "force-resume 1 2" in status["refusal"])
    assert "make sure that controller 2 is stopped" in heliostat("replica", "force-resume", 1, 2).stderr
    rig.status_when(lambda status: status["accepting_schedules"])
    heliostat("schedule", "pin", 6, 0, 1)
    rig.kill("controller:0")
    for name in CONTROLLERS[1:]:
        rig.start(name)
    rig.status_when(lambda status: "replicas 1, 2 restarted and cannot vouch" in status["refusal"])
    heliostat("schedule", "pin", 7, 2, 3, status=1)


def test_a_majority_that_was_forced_out_takes_no_write_whatever_its_cluster_file_says(heliostat, rig):
    rig.healthy()
    heliostat("schedule", "pause", "--request-id", 5)
    unedited = (rig.folder / "cluster.toml").read_text()
    rig.kill(*CONTROLLERS[1:])
    rig.status_when(lambda status: "force-resume 1 2" in status["refusal"])
    heliostat("replica", "force-resume", 1, 2)
    assert rig.status_when(lambda status: status["accepting_schedules"])["generation"] == 1
    heliostat("schedule", "pin", 6, 0, 1)

    rig.signal("controller:0", signal.SIGSTOP)
    (rig.folder / "cluster.toml").write_text(unedited)
    for name in CONTROLLERS[1:]:
        rig.start(name)
    rig.status_when(lambda status: "A resume was forced without these replicas" in status["refusal"])
    assert "refused" in heliostat("schedule", "pin", 7, 2, 3, status=1).stderr
    assert rig.json("schedule", "show", status=1)["epoch"] is None  # Their log lacks the pin.
    assert rig.json("schedule", "pause", "--request-id", 5, "--timeout", 1, status=1)["outcome"] != "done"
    assert rig.curl("/v1/notices/ready?job=a", node="controller:1").code == 503
    assert "A resume was forced" in heliostat("explain", 0, 1, status=1).stderr
    assert "A resume was forced" in heliostat("replica", "remove", 2, status=1).stderr

    rig.signal("controller:0", signal.SIGCONT)
    rig.status_when(lambda status: status["accepting_schedules"] and status["leader"] == 0)
    assert rig.circuits("pins") == {(6, 0, 1)}


def test_the_log_can_be_read_while_the_switches_are_down(heliostat, rig):
    heliostat("schedule", "pin", 6, 0, 1)
    rig.kill("switch:6", "switch:7")
    assert rig.json("schedule", "show")["spines"][0]["pins"] == [[0, 1]]


def test_a_folder_of_other_credentials_opens_only_once_it_is_adopted(heliostat, rig):
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("down")
    heliostat("up", "--fabric", "f.toml", "--cluster", "new")
    assert "Stop the replica first" in heliostat("replica", "adopt", 0, "--cluster", "new", status=1).stderr
    heliostat("down", "--cluster", "new")
    shutil.copytree(rig.folder / "data", rig.folder.parent / "new" / "data", dirs_exist_ok=True)
    assert "a cluster with other credentials" in heliostat("up", "--cluster", "new", status=1).stderr

    for replica in range(3):
        heliostat("replica", "adopt", replica, "--cluster", "new")
    heliostat("up", "--cluster", "new")
    try:
        assert json.loads(heliostat("status", "--json", "--cluster", "new").stdout)["pins"] == 1
    finally:
        heliostat("down", "--cluster", "new")


def test_a_hung_disk_is_reported_and_holds_nothing_up_until_a_majority_has_one(heliostat, rig, tmp_path):
    def hang(replica):
        """A write waits for ever to open a pipe that nobody reads."""
        for name in ["log-0", "log-1"]:
            os.mkfifo(tmp_path / "pipe")
            os.replace(tmp_path / "pipe", rig.folder / "data" / f"controller-{replica}" / name)
        assert not rig.status_when(lambda status: status["replicas"][replica]["disk_stalled"])["healthy"]

    leader = rig.healthy()["leader"]
    sick = [(leader + 1) % 3, (leader + 2) % 3]
    try:
        hang(sick[0])
        rig.signal(CONTROLLERS[leader], signal.SIGTERM)
        wait_until(lambda: not alive(rig.pids[CONTROLLERS[leader]]))
        rig.start(CONTROLLERS[leader])
        rig.status_when(lambda status: status["accepting_schedules"])
        heliostat("schedule", "pin", 6, 0, 1)

        hang(sick[1])
        rig.status_when(lambda status: not status["accepting_schedules"] and "disk" in status["refusal"])
        assert "refused" in heliostat("schedule", "pin", 7, 2, 3, status=1).stderr
    finally:
        rig.kill(*(CONTROLLERS[each] for each in sick))


def test_a_leader_hands_over_before_it_is_terminated_or_restarted(heliostat, rig):
    def hand_overs():
        return (rig.folder / "nodes.log").read_text().count("this replica is stopping, and replica")

    heliostat("cluster", "restart", f"controller:{rig.healthy()['leader']}")
    assert hand_overs() == 1

    old = rig.healthy()["leader"]
    pid = pids(rig.folder)[f"controller:{old}"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not alive(pid))
    assert hand_overs() == 2
    rig.status_when(lambda status: status["leader"] not in (None, old))
    wait_until(lambda: f"controller:{old}" not in pids(rig.folder))  # It did not ask to be started again.


def test_a_cluster_of_several_machines_is_cloned_larger_and_a_stopped_machine_hands_over(heliostat, binary, tmp_path):
    hosts = [f"127.{200 + os.getpid() // 256 % 50}.{os.getpid() % 256}.{number}" for number in range(1, 5)]
    (tmp_path / "hosts").write_text("\n".join(hosts))
    (tmp_path / "f.toml").write_text(SMALL_FABRIC)
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--spare-controllers", 0)
    # One replica, as an earlier release would place.
    edits = [("fabric.toml", "replicas = 3", "replicas = 1"), ("cluster.toml", '.*"controller:[12]".*', "")]
    for name, old, new in edits:
        file = tmp_path / "heliostat-cluster" / name
        file.write_text(re.sub(old, new, file.read_text()))

    @contextmanager
    def serving(folder):
        with open(tmp_path / "log", "w") as log:
            supervisors = {
                host: subprocess.Popen([binary, "cluster", "serve", "--cluster", tmp_path / folder, "--host", host,
                                        "--data", tmp_path / host / folder], stderr=log)
                for host in hosts
            }
        try:
            heliostat("cluster", "wait", "--cluster", folder)
            yield supervisors
        finally:
            for supervisor in supervisors.values():
                supervisor.terminate()
                supervisor.wait(60)

    def host_of(folder, replica):
        nodes = tomllib.loads((tmp_path / folder / "cluster.toml").read_text())["nodes"]
        return next(node["host"] for node in nodes if node["name"] == f"controller:{replica}")

    with serving("heliostat-cluster"):
        heliostat("schedule", "pin", 6, 0, 1)
    old_data = tmp_path / host_of("heliostat-cluster", 0) / "heliostat-cluster"
    heliostat("cluster", "clone", "larger", "--replicas", 3, "--data", old_data)
    assert len({host_of("larger", replica) for replica in range(3)}) == 3
    for host in hosts:
        shutil.copytree(tmp_path / "larger" / "data", tmp_path / host / "larger" / "data")

    with serving("larger") as supervisors:
        status = json.loads(heliostat("status", "--json", "--cluster", "larger").stdout)
        assert (len(status["replicas"]), status["pins"]) == (3, 1)
        stopped = supervisors[host_of("larger", status["leader"])]
        stopped.terminate()
        assert stopped.wait(60) == 0
        assert "this replica is stopping, and replica" in (tmp_path / "log").read_text()


def test_up_leaves_empty_replicas_running_and_asks_for_a_forced_resume(heliostat, rig):
    heliostat("down")
    shutil.rmtree(rig.folder / "data")
    assert "`heliostat replica force-resume`" in heliostat("up", status=1).stderr
    assert "the log is missing" in rig.json("status")["refusal"]
    heliostat("replica", "force-resume")
    assert rig.healthy()["generation"] == 1


def test_a_resume_is_not_forced_past_replicas_that_answer(heliostat, rig):
    leader = rig.healthy()["leader"]
    alone = f"controller:{(leader + 1) % 3}"
    rig.signal(alone, signal.SIGRTMIN + 1)
    heliostat("schedule", "pin", 6, 0, 1)
    assert "is not gone" in heliostat("replica", "force-resume", leader, (leader + 2) % 3, status=1).stderr
    rig.signal(alone, signal.SIGRTMIN + 2)
    assert rig.healthy()["generation"] == 0 and rig.circuits("pins") == {(6, 0, 1)}


def test_a_clone_may_have_more_than_nine_replicas(heliostat, rig):
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("down")
    heliostat("cluster", "clone", "larger", "--replicas", 11)
    try:
        heliostat("up", "--cluster", "larger")
        status = rig.json("status", "--cluster", "larger")
        assert (status["voters"], status["pins"]) == (11, 1)
    finally:
        heliostat("down", "--cluster", "larger")
