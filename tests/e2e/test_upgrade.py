"""Folders that earlier versions wrote, and the way from one replica to more.

`single` is a cluster of one replica with two pins. `grown` is the same one after 0.3.0 had added two replicas and a
third pin, and paused planning. `three` is from 0.4.0: two pins, one that was set as request 77 and then freed, and a
schedule with a step to come. Those archives hold no keys, so each test issues its own. `with-keys` is a whole folder
with two pins and a schedule. Its keys were made for these tests, and guard nothing else. Neither release had backups.
"""

import shutil

import pytest
from live_support import wait_until, write_inputs
from operator_support import Rig, delete_memos
from stored_support import extract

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

    def run(name, version="0.3.0"):
        shutil.rmtree(folder / "data")
        delete_memos(folder / "data")
        extract(version, f"{name}.tar.gz", folder)
        return folder

    return run


def test_a_cluster_of_0_4_0_opens_whole_and_again_after_a_restart(heliostat, unpack, start):
    unpack("three", "0.4.0")
    for _ in range(2):
        rig = start()
        status = rig.healthy()
        assert len(status["replicas"]) == 3 and status["planning_paused"] and status["epoch"] >= 7
        heliostat("schedule", "pin", 6, 4, 5, "--request-id", 77)  # Remembered, so it does nothing.
        assert rig.circuits("pins") == PINS
        wait_until(lambda: rig.circuits("lit") >= PINS | {(7, 10, 11)})
        assert status["schedule_steps_left"] == 1 or wait_until(lambda: (7, 12, 13) in rig.circuits("lit"))
        heliostat("down")


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_a_whole_folder_opens_with_its_own_keys_and_its_tokens_keep_their_rights(heliostat, start, tmp_path, version):
    extract(version, "with-keys.tar.xz", tmp_path)
    delete_memos(tmp_path / "heliostat-cluster" / "data")
    credentials = {path: path.read_bytes() for path in tmp_path.glob("heliostat-cluster/credentials/*")}
    for _ in range(2):
        rig = start()
        assert rig.healthy()["planning_paused"] and rig.circuits("pins") == PINS
        wait_until(lambda: rig.circuits("lit") == PINS | {(7, 10, 11)})
        assert all(path.read_bytes() == content for path, content in credentials.items())
        assert rig.curl("/v1/status", holder="viewer").code == 200
        for holder in (path.stem for path in credentials if path.suffix == ".token"):
            assert rig.post("/v1/pause", holder=holder).code == (200 if holder == "operator" else 403)
        heliostat("down")


def test_a_cluster_of_0_3_0_issues_credentials_with_only_the_keys_that_it_had(heliostat, unpack, start, monkeypatch):
    folder = unpack("single")
    heliostat("replica", "adopt", 0)
    for kind in ["viewer", "feeder", "scheduler"]:
        (folder / "credentials" / f"{kind}.pem").unlink()
    rig = start()
    heliostat("credential", "issue", "ana", "--out", "ana.token")
    heliostat("credential", "revoke", "operator", "--token-file", "ana.token")
    heliostat("backup", "saved", "--token-file", "ana.token")
    heliostat("down")
    monkeypatch.setenv("HELIOSTAT_TOKEN_FILE", str(folder.parent / "ana.token"))
    start()
    shown = rig.json("schedule", "show")
    assert {(spine["spine"], *pair) for spine in shown["spines"] for pair in spine["pins"]} == PINS


def test_a_folder_of_an_earlier_cluster_does_not_replace_this_ones_pins(heliostat, rig, tmp_path):
    heliostat("schedule", "pin", 6, 8, 9)
    controllers = ["controller:0", "controller:1", "controller:2"]
    rig.cut_power(*controllers)
    data = rig.folder / "data" / "controller-0"
    shutil.rmtree(data)
    extract("0.4.0", "three.tar.gz", tmp_path / "old")
    shutil.move(tmp_path / "old" / "data" / "controller-0", data)
    for name in controllers:
        rig.start(name)
    rig.status_when(lambda status: "different histories" in status["refusal"])

    rig.kill("controller:0")
    shutil.rmtree(data)
    rig.start("controller:0")
    rig.healthy()
    assert rig.circuits("pins") == {(6, 8, 9)}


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
    assert "`heliostat replica adopt 0`" in heliostat("up", status=1).stderr
    heliostat("replica", "adopt", 0)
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
    heliostat("replica", "adopt", 0)
    old.start("controller:0")
    old.status_when(lambda status: status["replicas"] and "switch:6" in status["missing"])
    new.heliostat("schedule", "pin", 6, 10, 11, status=1)
    old.kill("controller:0")

    for name in controllers:
        new.start(name)
    new.healthy()
    assert new.circuits("pins") == PINS | {(6, 8, 9)}
