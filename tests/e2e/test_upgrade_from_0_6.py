"""A cluster's folder, with every process's data, two backups and three named tokens that 0.6.0 wrote.

One archive has all requests in its logs, and the other in its snapshots. They are pins, drains, settings, changes of
credentials, two schedules, a rollback of the second, and last a schedule whose second step is a year away.
`history.json` lists them. `early.backup` is from before the drains, and `late.backup` from the end. The keys were made
for these tests, and guard nothing else.
"""

import json
import shutil
import time

import pytest
from live_support import wait_until
from operator_support import Rig, delete_memos
from stored_support import extract

PINS = {(6, 0, 1), (7, 2, 3)}
BEFORE_SCHEDULES = PINS | {(6, 4, 5)}
WIRING = BEFORE_SCHEDULES | {(6, 6, 7), (6, 8, 10), (7, 10, 11), (7, 12, 13)}
LAST_STEP_DUE = 1830412000
AFTER_LAST_STEP = WIRING - {(7, 12, 13)} | {(7, 6, 7)}


@pytest.fixture(params=["in-log", "in-snapshot"])
def stored(request, heliostat, binary, tmp_path):
    extract("0.6.0", f"{request.param}.tar.xz", tmp_path)
    folder = tmp_path / "heliostat-cluster"
    delete_memos(folder / "data")

    def start(status=0):
        heliostat("up", "--no-restart", status=status)
        return Rig(heliostat, binary, folder)

    yield start
    heliostat("down")


def check_kept(rig, from_backup=False):
    """A backup holds no earlier wirings to roll back to."""
    status = rig.healthy()
    assert status["planning_paused"] and status["policy"] == "greedy"
    assert [(drain["spine"], drain["tor"]) for drain in status["drains"]] == [(0, None), (6, 15)]
    assert rig.circuits("pins") == PINS
    written = json.loads((rig.folder.parent / "history.json").read_text())["requests"]
    for old, new in zip(written, rig.json("history")["requests"][:len(written)], strict=True):
        assert (old | {"can_roll_back": old["can_roll_back"] and not from_backup}).items() <= new.items()
    rig.heliostat("history", "--token-file", "ana-2.token")
    for revoked in ["ana", "bob"]:
        rig.heliostat("history", "--token-file", f"{revoked}.token", status=1)
    return status


def test_the_folder_opens_whole_and_again_after_a_restart(heliostat, stored):
    for _ in range(2):
        rig = stored()
        status = check_kept(rig)
        waits = time.time() < LAST_STEP_DUE
        assert status["schedule_steps_left"] == 1 or not waits
        wait_until(lambda: rig.circuits("lit") == WIRING or not waits and rig.circuits("lit") == AFTER_LAST_STEP)
        heliostat("down")


def test_its_request_ids_and_its_wiring_from_before_a_schedule_are_remembered(heliostat, stored):
    rig = stored()
    rig.healthy()
    heliostat("schedule", "rollback", 12)
    assert rig.circuits("lit") == BEFORE_SCHEDULES
    heliostat("schedule", "pin", 6, 4, 5, "--request-id", 77)
    assert rig.circuits("pins") == PINS


def test_its_earlier_backup_goes_back_into_its_own_log(heliostat, stored):
    rig = stored()
    rig.healthy()
    heliostat("restore", "early.backup", "--undo-later")
    status = rig.healthy()
    assert not status["planning_paused"] and rig.circuits("pins") == PINS


def test_its_backup_goes_into_empty_replicas(heliostat, stored, tmp_path):
    shutil.rmtree(tmp_path / "heliostat-cluster" / "data")
    rig = stored(status=1)
    heliostat("replica", "force-resume", 3, 4)
    rig.healthy()
    heliostat("restore", "late.backup")
    check_kept(rig, from_backup=True)
    assert rig.circuits("lit") == WIRING
