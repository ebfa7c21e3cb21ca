"""After lost disks, old disks or a clone, nothing revoked comes back, and the operator has a way in."""

import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from live_support import wait_until
from operator_support import Rig, delete_memos
from test_access import REPLICAS, await_code, issue, token_path
from test_revocation import OTHERS, await_metrics, cut_off_a_follower, home_with

pytestmark = pytest.mark.cores(8)  # Eight commands at a time make the thousand revocations.


def lose(folder, pattern):
    for each in folder.glob(f"data/{pattern}"):
        shutil.rmtree(each)
    delete_memos(folder / "data")


def await_leader(heliostat):
    wait_until(lambda: json.loads(heliostat("status", "--json").stdout)["leader"] is not None)


def await_kept(folder, text=b""):
    kept = folder / "data" / "switch-6" / "keyring"
    wait_until(lambda: kept.exists() and text in kept.read_bytes())


def rotate_in_place(heliostat, folder, name):
    heliostat("credential", "rotate", name, "--out", name)
    shutil.copy(folder.parent / name, folder / "credentials" / f"{name}.token")


def revoke_more_than_is_remembered(heliostat):
    def rotate_often(name):
        heliostat("credential", "issue", name, "--out", name)
        for turn in range(130):
            heliostat("credential", "rotate", name, "--out", f"{name}-{turn}")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(rotate_often, "abcdefgh"))


def stop_once_kept(heliostat, folder):
    """Stops the cluster once a switch has stored every change of credentials so far."""
    heliostat("credential", "issue", "the-marker", "--out", "the-marker")
    await_kept(folder, b"the-marker")
    heliostat("down")


def put_back_logs(folder, copies):
    lose(folder, "controller-*")
    for copy in copies.glob("controller-*"):
        shutil.copytree(copy, folder / "data" / copy.name)


def test_a_revoked_replicas_key_stays_revoked_when_every_log_is_lost(heliostat, binary, local):
    as_thief = [*home_with(Rig(heliostat, binary, local), "controller-4.pem"), "--as-replica", 4]
    heliostat("backup", "saved")
    heliostat("credential", "revoke", "controller:4")
    await_kept(local)
    heliostat("down")
    lose(local, "controller-*")
    heliostat("up", status=1)
    heliostat("replica", "force-resume")
    await_leader(heliostat)
    heliostat("restore", "saved")
    assert json.loads(heliostat("credential", "list", "--json").stdout)["revoked_processes"] == ["controller:4"]
    assert "revoked" in heliostat("credential", "issue", "eve", "--out", "eve", *as_thief, status=1).stderr


def test_a_forced_resume_revives_no_file_whose_name_was_issued_again(rig):
    as_ana = issue(rig, "ana")
    lone, rest = cut_off_a_follower(rig)
    rig.heliostat("credential", "revoke", "operator", *as_ana)
    rig.heliostat("credential", "issue", "operator", "--out", token_path(rig, "new"), *as_ana)
    await_metrics(rig, "new", 200, OTHERS)
    rig.kill(*(REPLICAS[each] for each in rest))
    rig.signal(REPLICAS[lone], signal.SIGRTMIN + 2)
    rig.heliostat("replica", "force-resume", *rest, *as_ana)
    rig.status_when(lambda status: status["accepting_schedules"])
    await_metrics(rig, "new", 401, OTHERS)
    assert "revoked" in rig.heliostat("schedule", "pause", status=1).stderr


def test_a_forced_resume_passes_over_a_revoked_file_to_the_rotated_token(rig):
    rotate_in_place(rig.heliostat, rig.folder, "operator")
    await_code(rig, "operator", 200)
    rig.kill(*REPLICAS[1:])
    rig.heliostat("replica", "force-resume", 1, 2)
    rig.status_when(lambda status: status["accepting_schedules"])


@pytest.mark.parametrize("lost, deleted", [("controller-*", False), ("controller-*", True), ("*", True)])
def test_the_runbook_for_lost_disks_works_after_the_folders_credentials_were_rotated(heliostat, local, lost, deleted):
    for name in ["viewer", "operator"]:
        rotate_in_place(heliostat, local, name)
        if deleted:
            (local / "credentials" / f"{name}.pem").unlink()
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("credential", "issue", "ana", "--out", "ana")
    heliostat("backup", "saved")
    await_kept(local, b"ana")
    heliostat("down")
    lose(local, lost)
    heliostat("up", status=1)
    wait_until(lambda: "force-resume" in heliostat("status").stdout)
    heliostat("replica", "force-resume")
    await_leader(heliostat)
    heliostat("restore", "saved")
    assert json.loads(heliostat("status", "--json").stdout)["pins"] == 1
    heliostat("schedule", "pause")

    heliostat("credential", "revoke", "ana")
    assert "revoked" in heliostat("restore", "saved", "--undo-later", "--token-file", "ana", status=1).stderr


def test_status_asks_for_the_resume_though_the_folders_credentials_are_gone(heliostat, local):
    heliostat("credential", "issue", "ana", "--out", "ana.token")
    for name in "operator", "viewer", "scheduler":
        heliostat("credential", "revoke", name, "--token-file", "ana.token")
        for file in (local / "credentials").glob(f"{name}.*"):
            file.unlink()
    assert "needs permission to view" in heliostat("status", status=2).stderr
    heliostat("down")
    for disk in (local / "data").glob("controller-*"):
        shutil.rmtree(disk)
    heliostat("up", status=1)
    assert "replica force-resume" in heliostat("status").stdout


def test_on_a_clone_the_repeat_of_a_change_of_credentials_says_that_it_does_not_hold(heliostat, binary, local):
    script = [["issue", "ana", "--out", "ana", "--request-id", 1], ["revoke", "scheduler", "--request-id", 2],
              ["revoke", "controller:4", "--request-id", 3], ["rotate", "feeder", "--out", "fed", "--request-id", 4]]
    posts = ["/v1/credentials/issue?name=bo&request_id=5", "/v1/credentials/rotate?name=viewer&request_id=6"]
    for _ in range(2):
        for change in script:
            heliostat("credential", *change)
        assert all("token" in Rig(heliostat, binary, local).post(path).body for path in posts)
    heliostat("down")
    heliostat("cluster", "clone", "new", "--replicas", 3)
    new = ["--cluster", local.parent / "new"]
    try:
        heliostat("up", *new)
        for change in script:
            assert "new request id" in heliostat("credential", *change, *new, status=1).stderr
        for path in posts:
            reply = Rig(heliostat, binary, new[1]).post(path)
            assert reply.code == 409 and "token" not in reply.body
    finally:
        heliostat("down", *new)
        heliostat("up")


def test_every_process_follows_replicas_whose_folders_were_put_back_from_copies(heliostat, binary, local, tmp_path):
    heliostat("credential", "issue", "ana", "--out", "ana")
    heliostat("down")
    shutil.copytree(local / "data", tmp_path / "copies")
    for _ in range(2):
        heliostat("up")
        heliostat("down")
    heliostat("up")
    heliostat("credential", "issue", "eve-the-lost", "--out", local / "credentials" / "eve.token")
    await_kept(local, b"eve-the-lost")
    heliostat("down")
    put_back_logs(local, tmp_path / "copies")
    heliostat("up")
    rig = Rig(heliostat, binary, local)
    await_metrics(rig, "eve", 401, REPLICAS + OTHERS)
    issue(rig, "bo")
    await_metrics(rig, "bo", 200, REPLICAS + OTHERS)


def test_replicas_that_are_put_back_revive_no_token_however_many_were_revoked_since(heliostat, binary, local, tmp_path):
    for name in ["first", "last"]:
        heliostat("credential", "issue", name, "--out", local / "credentials" / f"{name}.token")
    heliostat("down")
    shutil.copytree(local / "data", tmp_path / "copies")
    heliostat("up")
    heliostat("credential", "revoke", "first")
    revoke_more_than_is_remembered(heliostat)
    heliostat("credential", "revoke", "last")
    stop_once_kept(heliostat, local)
    put_back_logs(local, tmp_path / "copies")
    heliostat("up")
    rig = Rig(heliostat, binary, local)
    await_metrics(rig, "last", 401, REPLICAS)
    assert rig.curl("/metrics", holder="first").code == 401
    rig.healthy()
    issue(rig, "bo")
    await_metrics(rig, "bo", 200, REPLICAS + OTHERS)
    await_metrics(rig, "first", 401, REPLICAS + OTHERS)


@pytest.mark.parametrize("forced", [False, True])
def test_a_folder_that_adopts_its_log_back_has_its_revocations_and_its_tokens(
        heliostat, binary, local, tmp_path, forced):
    def move_data(source, target):
        heliostat("down", "--cluster", source)
        shutil.rmtree(target / "data", ignore_errors=True)
        (source / "data").rename(target / "data")
        for replica in range(3):
            heliostat("replica", "adopt", replica, "--cluster", target)
        heliostat("up", "--cluster", target)

    heliostat("credential", "issue", "ana", "--out", "ana")
    heliostat("credential", *(["rotate", "operator", "--out", "rotated"] if forced else ["revoke", "operator"]))
    heliostat("credential", "issue", "the-marker", "--out", "marker", "--token-file", "ana")
    heliostat("backup", "saved", "--token-file", "ana")
    await_kept(local, b"the-marker")
    heliostat("down")
    new = tmp_path / "new"
    try:
        heliostat("up", "--fabric", "f.toml", "--cluster", new)
        heliostat("down", "--cluster", new)
        move_data(local, new)
        heliostat("credential", "issue", "of-the-second", "--out", "second", "--cluster", new)
        for data in new.glob("data/*"):
            wait_until(lambda: (data / "keyring").exists() and b"of-the-second" in (data / "keyring").read_bytes())
        if forced:
            heliostat("down", "--cluster", new)
            lose(new, "controller-[12]")
            heliostat("up", "--cluster", new, status=1)
            heliostat("replica", "force-resume", "--cluster", new)
            Rig(heliostat, binary, new).healthy()
        move_data(new, local)
    finally:
        heliostat("down", "--cluster", new)
    assert "revoked" in heliostat("schedule", "pause", status=1).stderr
    heliostat("restore", "saved", "--undo-later")
    heliostat("schedule", "pause", "--token-file", "ana")
    heliostat("schedule", "pause", "--token-file", "second", status=1)


def test_a_forced_resume_passes_over_the_revoked_key_of_a_removed_replica(rig):
    # The commands below are not run in this copy. In the supervisor's folder, the old marks would start spare 3 again.
    earlier = shutil.copytree(rig.folder, rig.folder.parent / "earlier", ignore=shutil.ignore_patterns("data"))
    rig.start("controller:3")
    wait_until(lambda: rig.metric("controller:3", "") is not None)
    rig.heliostat("replica", "add", 3)
    rig.heliostat("replica", "remove", 0)
    rig.heliostat("credential", "revoke", "controller:0")
    rig.heliostat("credential", "issue", "later", "--out", rig.folder / "credentials" / "later.token")
    await_code(rig, "later", 200, ["controller:1"])
    rig.kill("controller:0", "controller:2", "controller:3")
    rig.heliostat("replica", "force-resume", 0, 2, 3, "--cluster", earlier)
    rig.status_when(lambda status: status["accepting_schedules"])


def test_a_process_that_returns_with_forgotten_revocations_ends_no_token_of_a_new_log(heliostat, binary, local):
    revoke_more_than_is_remembered(heliostat)
    heliostat("credential", "revoke", "viewer")
    stop_once_kept(heliostat, local)
    kept = local / "data" / "switch-6" / "keyring"
    late = kept.read_bytes()
    lose(local, "*")
    heliostat("up", status=1)
    heliostat("replica", "force-resume")
    await_leader(heliostat)
    heliostat("credential", "issue", "ana", "--out", "ana")
    heliostat("down")
    kept.write_bytes(late)
    heliostat("up")
    await_metrics(Rig(heliostat, binary, local), "viewer", 401, REPLICAS)
    heliostat("schedule", "pause")  # The leader has then logged what it heard.
    listed = json.loads(heliostat("credential", "list", "--json").stdout)["credentials"]
    assert "ana" in [each["name"] for each in listed]


def test_a_name_that_a_new_log_had_issued_spares_no_revoked_token_of_a_backup(heliostat, binary, local):
    def listed():
        return [each["name"] for each in json.loads(heliostat("credential", "list", "--json").stdout)["credentials"]]

    heliostat("credential", "issue", "ana", "--out", "ana")
    heliostat("backup", "saved")
    heliostat("credential", "revoke", "ana")
    revoke_more_than_is_remembered(heliostat)
    heliostat("credential", "revoke", "viewer")
    stop_once_kept(heliostat, local)
    kept = local / "data" / "switch-6" / "keyring"
    late = kept.read_bytes()
    lose(local, "*")
    heliostat("up", status=1)
    heliostat("replica", "force-resume")
    await_leader(heliostat)
    heliostat("credential", "issue", "ana", "--out", "new-ana")
    heliostat("credential", "revoke", "ana")
    heliostat("restore", "saved", "--undo-later")
    assert "ana" not in listed()  # Bug 3260.
    heliostat("down")
    kept.write_bytes(late)
    heliostat("up")
    await_metrics(Rig(heliostat, binary, local), "viewer", 401, REPLICAS)
    heliostat("schedule", "pause")  # The leader has then logged what it heard.
    assert "ana" not in listed()


def test_up_passes_over_the_revoked_key_of_a_removed_replica(heliostat, local):
    file = local / "cluster.toml"
    listed = file.read_text()
    heliostat("replica", "remove", 0)
    heliostat("credential", "revoke", "controller:0")
    heliostat("down")
    file.write_text(listed)  # As in a folder that those commands were not run in.
    heliostat("up")
