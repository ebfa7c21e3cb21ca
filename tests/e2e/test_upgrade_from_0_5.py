"""A cluster's folder, two backups and five named tokens that 0.5.0 wrote.

Its snapshots and its logs each hold pins, a drain, settings, changes of credentials and schedules. The logs also hold
a restore, a schedule in parts, a rollback, and last a schedule that waits. `history.json` lists all those requests.
`early.backup` is from before request 25, and `late.backup` from the end. The folders name their cluster, so the
archive has its keys, which were made for these tests and guard nothing else.
"""

import json
import shutil
import subprocess
import time

import pytest
from live_support import wait_until
from operator_support import Rig, delete_memos
from stored_support import extract

PINS = {(6, 0, 1), (7, 2, 3)}
WIRING = PINS | {(6, 4, 5), (6, 8, 10), (7, 4, 5), (7, 10, 11), (7, 12, 13)}
WAITING_CIRCUIT, WAITING_UNTIL = (7, 6, 7), 1830355960
NAMES = ["viewer", "feeder", "scheduler", "operator", "ana", "jobs"]


@pytest.fixture
def stored(heliostat, binary, tmp_path):
    extract("0.5.0", "three.tar.gz", tmp_path)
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


def requests(history):
    return [[each[key] for key in ["number", "at_ms", "by", "request"]] for each in history["requests"]]


def check_state(rig):
    status = rig.healthy()
    assert status["planning_paused"] and status["policy"] == "greedy"
    assert [(drain["spine"], drain["tor"]) for drain in status["drains"]] == [(0, None), (6, 15)]
    assert rig.circuits("pins") == PINS
    wait_until(lambda: rig.circuits("lit") - {WAITING_CIRCUIT} == WIRING)
    written = requests(json.loads((rig.folder.parent / "history.json").read_text()))
    assert requests(rig.json("history"))[:len(written)] == written
    assert [each["name"] for each in rig.json("credential", "list")["credentials"]] == NAMES
    rig.heliostat("history", "--token-file", "ana-2.token")
    for revoked in ["ana", "bob", "eve"]:
        rig.heliostat("history", "--token-file", f"{revoked}.token", status=1)
    return status


def test_the_folder_opens_whole_and_again_after_a_restart(heliostat, stored):
    for _ in range(2):
        rig = stored()
        heliostat("schedule", "pin", 6, 4, 5, "--request-id", 77)  # Both are remembered, so they do nothing.
        heliostat("schedule", "pin", 7, 4, 5, "--request-id", 79)
        status = check_state(rig)
        assert len(status["replicas"]) == 3 and status["epoch"] >= 13
        waits = status["schedule_steps_left"] == 1 and WAITING_CIRCUIT not in rig.circuits("committed")
        assert waits or time.time() > WAITING_UNTIL
        heliostat("down")


def test_the_wiring_from_before_its_schedules_is_kept(heliostat, stored):
    rig = stored()
    rig.healthy()
    heliostat("schedule", "rollback", 33)  # From the log.
    assert rig.circuits("lit") == WIRING - {(6, 8, 10)}
    heliostat("schedule", "unpin", 7, 2, 3)
    heliostat("schedule", "rollback", 12)  # From the snapshot.
    assert rig.circuits("lit") == {(6, 0, 1), (6, 4, 5), (7, 10, 11)}


def test_a_replica_that_starts_alone_judges_tokens_by_its_keyring(heliostat, stored, binary, tmp_path):
    (tmp_path / "heliostat-cluster" / "nodes.json").write_text("[]")  # No supervisor has started any.
    rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
    try:
        rig.start("controller:0")
        wait_until(lambda: rig.curl("/metrics", holder="viewer").code == 200)
        for name, code in {"ana-2": 200, "ana": 401, "bob": 401, "eve": 401}.items():
            token = (tmp_path / f"{name}.token").read_text().strip()
            assert rig.curl("/metrics", "-H", f"Authorization: Bearer {token}", holder=None).code == code, name
    finally:
        rig.close()


class GoodTokenCalledWrong(AssertionError):
    pass


@pytest.mark.parametrize("disk, issuer", [("upgraded", "0.7.0"), ("0.5.0", "this"), pytest.param(
    "0.5.0", "0.7.0", marks=pytest.mark.xfail(strict=True, raises=GoodTokenCalledWrong, reason="bug 2140"))])
def test_a_replica_that_starts_alone_calls_no_newer_token_wrong(heliostat, stored, tmp_path, disk, issuer):
    data = tmp_path / "heliostat-cluster/data/controller-0"
    old = shutil.copytree(data, tmp_path / "old")
    rig = stored()
    rig.healthy()
    heliostat("credential", "issue", "early", "--out", rig.folder / "credentials/early.token")
    if disk == "upgraded":
        wait_until(lambda: rig.curl("/metrics", holder="early").code == 200)
        rig.kill("controller:0")
        shutil.rmtree(old)
        shutil.copytree(data, old)
        rig.start("controller:0")
    if issuer == "this":
        heliostat("credential", "issue", "late", "--out", "late.token")
        token = (tmp_path / "late.token").read_text().strip()
    else:  # The API's tokens have the form that 0.7.0 gave all.
        issue = ("/v1/credentials/issue?name=late&request_id=9001", "-X", "POST")
        token = wait_until(lambda: rig.curl(*issue, node="controller:1").body.get("token"))
    rig.kill(*rig.pids)
    shutil.rmtree(data)
    shutil.copytree(old, data)
    rig.start("controller:0")
    wait_until(lambda: rig.curl("/metrics", holder="viewer").code == 200)
    code = rig.curl("/metrics", "-H", f"Authorization: Bearer {token}", holder=None).code
    if code == 401:
        raise GoodTokenCalledWrong
    assert code == 503


def test_its_backups_go_back_into_its_own_log(heliostat, stored):
    rig = stored()
    rig.healthy()
    assert "--undo-later" in heliostat("restore", "early.backup", status=2).stderr
    heliostat("restore", "early.backup", "--undo-later")
    assert rig.circuits("pins") == {(6, 0, 1)}
    heliostat("restore", "late.backup", "--undo-later")
    check_state(rig)


def test_its_backup_goes_into_empty_replicas(heliostat, stored, tmp_path):
    shutil.rmtree(tmp_path / "heliostat-cluster" / "data")
    rig = stored(status=1)
    heliostat("replica", "force-resume", 3, 4)
    rig.healthy()
    assert "these are left out: ana" in heliostat("restore", "late.backup").stdout
    heliostat("history", "--token-file", "ana-2.token", status=1)
    heliostat("restore", "late.backup", "--old-tokens", "--undo-later")
    check_state(rig)


def test_its_backup_brings_no_token_into_a_clone_that_lost_its_disks(heliostat, stored, tmp_path):
    stored().healthy()
    heliostat("down")
    heliostat("cluster", "clone", "clone", "--replicas", 3)
    shutil.rmtree(tmp_path / "clone" / "data")
    clone = ["--cluster", "clone"]
    try:
        heliostat("up", *clone, status=1)
        heliostat("replica", "force-resume", 3, 4, *clone)
        wait_until(lambda: json.loads(heliostat("status", "--json", *clone).stdout)["accepting_schedules"])
        assert "own credentials" in heliostat("restore", "late.backup", *clone).stdout
        heliostat("history", "--token-file", "ana-2.token", *clone, status=1)
    finally:
        heliostat("down", *clone)


def test_a_backup_whose_oldest_request_ids_are_forgotten_undoes_no_undrain(heliostat, tmp_path):
    """That archive's log has a drain, 1,000 requests, the backup, the undrain, and 600 more requests."""
    extract("0.5.0", "long.tar.xz", tmp_path)
    try:
        heliostat("up")
        heliostat("restore", "drained.backup", "--undo-later")
        assert json.loads(heliostat("status", "--json").stdout)["drains"] == []
    finally:
        heliostat("down")


def test_a_clone_that_is_copied_over_its_data_has_only_its_own_credentials(heliostat, stored, binary, tmp_path):
    heliostat("cluster", "clone", "new", "--replicas", 3)
    new = tmp_path / "new"
    for keyring in tmp_path.glob("heliostat-cluster/data/controller-*/keyring"):
        shutil.copy(keyring, new / "data" / keyring.parent.name)
    (new / "nodes.json").write_text("[]")
    rig = Rig(heliostat, binary, new)
    try:
        rig.start("controller:0")
        wait_until(lambda: rig.curl("/metrics", holder="viewer").code == 200)
        token = (tmp_path / "ana-2.token").read_text().strip()
        assert rig.curl("/metrics", "-H", f"Authorization: Bearer {token}", holder=None).code == 401
    finally:
        rig.close()


class SwitchesRefuseError(Exception):
    pass


@pytest.mark.xfail(reason="bug 201: the switches remember the first upgrade", strict=True, raises=SwitchesRefuseError)
def test_a_second_upgrade_serves_though_the_switches_kept_their_folders(heliostat, stored, binary, tmp_path):
    """That archive has the replicas' folders after 0.5.0 had run on them once more, and admitted its switches."""
    rig = stored()
    rig.healthy()
    heliostat("down")
    delete_memos(rig.folder / "data")
    for folder in rig.folder.glob("data/controller-*"):
        shutil.rmtree(folder)
    extract("0.5.0", "ran-again.tar.xz", tmp_path)
    done = subprocess.run([binary, "up", "--no-restart"], cwd=tmp_path, capture_output=True, text=True)
    if "The switches have obeyed another log" in done.stderr:
        raise SwitchesRefuseError
    assert done.returncode == 0, done.stderr
    assert rig.circuits("pins") == PINS


class ParentsTokenWorks(AssertionError):
    pass


@pytest.mark.xfail(reason="bug 2817: 0.5.0 left no mark on a clone", strict=True, raises=ParentsTokenWorks)
def test_a_clone_as_that_release_made_it_refuses_its_parents_tokens(heliostat, stored, tmp_path):
    heliostat("cluster", "clone", "clone", "--replicas", 3)
    for mark in tmp_path.glob("clone/data/*/inherited"):
        mark.unlink()
    heliostat("up", "--cluster", "clone")
    try:
        listed = json.loads(heliostat("credential", "list", "--json", "--cluster", "clone").stdout)["credentials"]
    finally:
        heliostat("down", "--cluster", "clone")
    if "ana" in [each["name"] for each in listed]:
        raise ParentsTokenWorks
