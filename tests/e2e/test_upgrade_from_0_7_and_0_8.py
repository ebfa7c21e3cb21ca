"""A duplex cluster's folder, with every process's data, a backup and two tokens that 0.7.0 or 0.8.0 wrote.

One archive has the requests in its logs, and the other in its snapshots. `history.json` lists them, but for renewals.
Request 77 renewed the job `short`, which was then released. The keys were made for these tests, and guard nothing else.
"""

import itertools
import json
import shutil

import pytest
from growth_support import larger
from live_support import wait_until
from operator_support import Rig, delete_memos
from stored_support import extract

PINS = {(6, 0, 1), (6, 1, 0)}


@pytest.fixture(params=itertools.product(["0.7.0", "0.8.0"], ["in-log", "in-snapshot"]), ids="-".join)
def folder(request, heliostat, tmp_path):
    version, archive = request.param
    extract(version, f"{archive}.tar.xz", tmp_path)
    delete_memos(tmp_path / "heliostat-cluster" / "data")
    yield tmp_path / "heliostat-cluster"
    heliostat("down")


def check_whole(rig):
    status = rig.healthy()
    assert status["planning_paused"] and [(each["spine"], each["tor"]) for each in status["drains"]] == [(7, 15)]
    written = json.loads((rig.folder.parent / "history.json").read_text())["requests"]
    assert rig.json("history")["requests"][:len(written)] == written
    rig.heliostat("reservation", "make", "short", "pairs.csv", "--ttl", 3600, "--request-id", 77, status=1)
    jobs = rig.json("reservation", "list", "--token-file", "slurm.token")["reservations"]
    assert [(job["job"], job["priority"]) for job in jobs if not job["ended"]] == [("train", 5)]
    rig.heliostat("history", "--token-file", "bob.token", status=1)
    assert rig.circuits("pins") == PINS
    wait_until(lambda: {circuit[1:] for circuit in rig.circuits("lit") - PINS} == {(8, 9), (9, 8)})
    rig.heliostat("backup", "late.backup")


def test_the_folder_opens_whole_and_again_after_new_requests(heliostat, binary, folder):
    for _ in range(2):
        heliostat("up", "--no-restart")
        check_whole(Rig(heliostat, binary, folder))
        heliostat("schedule", "pause")
        heliostat("down")


def test_its_backup_goes_into_empty_replicas(heliostat, binary, folder):
    shutil.rmtree(folder / "data")
    heliostat("up", "--no-restart", status=1)
    rig = Rig(heliostat, binary, folder)
    heliostat("replica", "force-resume", 3, 4)
    rig.healthy()
    heliostat("restore", "late.backup")
    check_whole(rig)


def test_it_grows_and_keeps_all(heliostat, binary, folder):
    heliostat("up")
    fabric = (folder / "fabric.toml").read_text()
    assert "5 demand-aware spines" in heliostat("fabric", "apply", larger(folder.parent, fabric, 20, 5)).stdout
    check_whole(Rig(heliostat, binary, folder))
    heliostat("schedule", "pin", 10, 4, 19)
