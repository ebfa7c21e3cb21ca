"""Folders that 0.3.0 wrote, and the way from one replica to more.

`single` is a cluster of one replica with two pins. `grown` is the same one after 0.3.0 had added two replicas and a
third pin, and paused planning. The archives hold no keys, so each test issues its own.
"""

import shutil
import tarfile
from pathlib import Path

import pytest
from live_support import wait_until, write_inputs
from operator_support import Rig

STORED = Path(__file__).parent / "stored_by_0.3.0"
PINS = {(6, 0, 1), (7, 2, 3)}


@pytest.fixture
def start(heliostat, binary, tmp_path):
    rigs = []

    def run(name="heliostat-cluster"):
        heliostat("up", "--cluster", name, "--no-restart")
        rigs.append(Rig(lambda *args, **kw: heliostat(*args, "--cluster", name, **kw), binary, tmp_path / name))
        return rigs[-1]

    yield run
    for rig in rigs:
        rig.close()
        rig.heliostat("down")


@pytest.fixture
def unpack(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    heliostat("up", "--fabric", "f.toml")
    heliostat("down")
    folder = tmp_path / "heliostat-cluster"

    def run(name):
        shutil.rmtree(folder / "data")
        with tarfile.open(STORED / f"{name}.tar.gz") as archive:
            archive.extractall(folder)
        return folder

    return run


def test_a_cluster_that_had_grown_opens_whole_and_its_first_replica_may_be_wiped(unpack, start):
    folder = unpack("grown")
    rig = start()
    status = rig.healthy()
    assert len(status["replicas"]) == 3 and status["planning_paused"] and status["epoch"] >= 7
    assert "cluster clone" in status["resume_risk"]
    wait_until(lambda: rig.circuits("lit") == rig.circuits("pins") == PINS | {(6, 4, 5)})

    rig.kill("controller:0", "controller:1", "controller:2")
    shutil.rmtree(folder / "data" / "controller-0")
    rig.start("controller:0")
    rig.status_when(lambda status: "has had 3 controllers" in status["refusal"])
    for name in ["controller:1", "controller:2"]:
        rig.start(name)
    rig.healthy()
    assert rig.circuits("pins") == PINS | {(6, 4, 5)}


@pytest.mark.parametrize("replicas", [3, 5])
def test_one_replica_becomes_more_by_a_clone_that_its_backup_cannot_harm(heliostat, unpack, start, replicas):
    unpack("single")
    old = start()
    assert old.healthy()["resume_risk"] == "" and old.circuits("pins") == PINS
    old.start("controller:1")
    assert "cluster clone FOLDER --replicas 3" in heliostat("replica", "add", 1, status=1).stderr
    assert "Stop the cluster" in heliostat("cluster", "clone", "larger", "--replicas", replicas, status=1).stderr
    old.kill("controller:1")
    heliostat("down")

    heliostat("cluster", "clone", "larger", "--replicas", replicas)
    assert "is not empty" in heliostat("cluster", "clone", "larger", "--replicas", replicas, status=2).stderr
    new = start("larger")
    assert len(new.healthy()["replicas"]) == replicas
    wait_until(lambda: new.circuits("lit") == PINS)
    new.heliostat("schedule", "pin", 6, 8, 9)

    # The first replica comes back alone, at its old address, from a backup of its whole folder.
    controllers = [f"controller:{each}" for each in range(replicas)]
    new.kill(*controllers)
    unpack("single")
    shutil.copy(new.folder / "cluster.toml", old.folder)
    old.start("controller:0")
    old.status_when(lambda status: status["replicas"] and "switch:6" in status["missing"])
    new.heliostat("schedule", "pin", 6, 10, 11, status=1)
    old.kill("controller:0")

    for name in controllers:
        new.start(name)
    new.healthy()
    assert new.circuits("pins") == PINS | {(6, 8, 9)}
