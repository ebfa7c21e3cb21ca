"""A cluster's folder and a backup that 0.6.0 wrote in the middle of a schedule.

Its snapshots hold a pin, a drain, a rotated token, a schedule and its repeat, and a schedule that was stopped midway:
switch 7 was down, so its first step is in no stage, and its second, a removal, has not begun. Its logs hold the last
requests. `history.json` lists them all. The archive has the cluster's keys, which guard nothing else.
"""

import json
import shutil

import pytest
from live_support import wait_until
from operator_support import Rig, delete_memos
from stored_support import extract

PIN, GOOD, BAD, MOVED = (6, 0, 1), (6, 4, 5), (6, 4, 6), (7, 4, 6)


@pytest.fixture
def stored(heliostat, binary, tmp_path):
    extract("0.6.0", "midway.tar.xz", tmp_path)
    folder = tmp_path / "heliostat-cluster"
    delete_memos(folder / "data")
    rigs = []

    def start(status=0):
        heliostat("up", "--no-restart", status=status)
        rigs.append(Rig(heliostat, binary, folder))
        return rigs[-1]

    yield start
    for rig in rigs:
        rig.close()
    heliostat("down")


def check_state(rig, wiring):
    status = rig.healthy()
    assert status["planning_paused"] and [(each["spine"], each["tor"]) for each in status["drains"]] == [(0, None)]
    assert rig.circuits("pins") == {PIN}
    wait_until(lambda: rig.circuits("lit") == wiring)
    written = [each["request"] for each in json.loads((rig.folder.parent / "history.json").read_text())["requests"]]
    assert [each["request"] for each in rig.json("history")["requests"]][:len(written)] == written
    rig.heliostat("history", "--token-file", "ana-2.token")
    rig.heliostat("history", "--token-file", "ana.token", status=1)


def test_the_folder_opens_whole_and_its_schedule_goes_on(heliostat, stored):
    for _ in range(2):
        rig = stored()
        check_state(rig, {PIN, MOVED})
        heliostat("down")
    rig = stored()
    rig.healthy()
    heliostat("schedule", "rollback")
    assert rig.circuits("lit") == {PIN, BAD}
    heliostat("schedule", "rollback", 7)
    assert rig.circuits("lit") == {PIN, GOOD}


def test_its_backup_goes_into_empty_replicas(heliostat, stored, tmp_path):
    shutil.rmtree(tmp_path / "heliostat-cluster" / "data")
    rig = stored(status=1)
    heliostat("replica", "force-resume", 3, 4)
    rig.healthy()
    heliostat("restore", "late.backup")
    check_state(rig, {PIN, BAD, MOVED})
