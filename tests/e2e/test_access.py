"""Named credentials, the history of requests, rollbacks and backups, on a running cluster."""

import json
import shutil
import signal
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from live_support import wait_until
from operator_support import connect, schedule

REPLICAS = [f"controller:{index}" for index in range(3)]


def token_path(rig, name):
    """Where Rig.curl() looks for a holder's token."""
    return rig.folder / "credentials" / f"{name}.token"


def issue(rig, name, *options):
    rig.heliostat("credential", "issue", name, "--out", token_path(rig, name), *options)
    await_code(rig, name, 200)
    return ["--token-file", token_path(rig, name)]


def await_code(rig, holder, code, nodes=REPLICAS):
    for node in nodes:
        wait_until(lambda: rig.curl("/v1/live", node=node, holder=holder).code == code)


def history(rig):
    return [(record["by"], record["request"]) for record in rig.json("history")["requests"]]


def apply(rig, *changes):
    (rig.folder.parent / "plan").write_text(schedule(*changes))
    rig.heliostat("schedule", "apply", "plan")


def test_a_refusal_names_its_reason(rig):
    assert rig.json("schedule", "pause", *issue(rig, "ana", "--kind", "viewer"), status=2)["reason"] == "credential"
    rig.heliostat("schedule", "pin", 6, 0, 1)
    rig.heliostat("backup", "saved")
    rig.heliostat("schedule", "unpin", 6, 0, 1)
    rig.heliostat("drain", "--spine", 6)
    assert rig.json("restore", "saved", "--undo-later", status=2)["reason"] == "drained"


def test_the_history_names_who_asked_by_command_and_by_http(rig):
    began = time.time()
    as_ana = issue(rig, "ana")
    assert stat.S_IMODE(token_path(rig, "ana").stat().st_mode) == 0o600
    for _ in range(2):
        rig.heliostat("schedule", "pin", 6, 0, 1, "--request-id", 5, *as_ana)
    assert rig.post("/v1/pause", holder="ana", node="controller:1").code == 200
    assert rig.post("/v1/resume", node="controller:2").code == 200
    rig.heliostat("schedule", "pin", 6, 0, 2, *as_ana, status=2)
    expected = [("operator", "credential issue ana --kind operator"), ("ana", "schedule pin 6 0 1"),
                ("ana", "schedule pause"), ("operator", "schedule resume")]
    assert history(rig) == expected
    assert all(began - 1 < record["at_ms"] / 1000 < time.time() + 1 for record in rig.json("history")["requests"])
    assert rig.curl("/v1/history", holder="viewer").body == rig.json("history")
    assert "schedule pin 6 0 1" in rig.heliostat("history").stdout
    log = rig.folder / "nodes.log"
    wait_until(lambda: 'ana asked for: "schedule pin 6 0 2", which was refused' in log.read_text())
    assert 'ana asked for: "schedule pause"' in log.read_text()
    assert rig.token("ana") not in log.read_text()

    leader = rig.healthy()["leader"]
    rig.kill(f"controller:{leader}")
    rig.status_when(lambda status: status["leader"] not in (None, leader))
    assert history(rig) == expected


def test_a_token_allows_only_its_kind_and_a_refused_one_leaves_no_file(rig, tmp_path):
    as_viewer = issue(rig, "wall", "--kind", "viewer")
    assert "no permission to operate" in rig.heliostat("schedule", "pause", *as_viewer, status=2).stderr
    assert rig.post("/v1/pause", holder="wall").code == 403
    assert rig.curl("/v1/backup", holder="wall").code == 403
    assert not rig.json("status", *as_viewer)["planning_paused"]

    made = rig.post("/v1/credentials/issue?name=batch&kind=scheduler").body
    token_path(rig, "batch").write_text(made["token"])
    await_code(rig, "batch", 403)
    assert rig.post("/v1/notices/withdraw?job=j", holder="batch").code == 200
    rig.heliostat("notices", "withdraw", "--job", "j", "--token-file", token_path(rig, "batch"))
    assert rig.curl("/v1/credentials").body["credentials"][-1] == {
        "name": "batch", "kind": "scheduler", "original": False}

    assert "already" in rig.heliostat("credential", "issue", "wall", "--out", "again", status=2).stderr
    assert not (tmp_path / "again").exists()
    assert "exists" in rig.heliostat("credential", "rotate", "wall", "--out", as_viewer[1], status=2).stderr
    assert "token" not in rig.post("/v1/credentials/issue?name=a%20b").body
    (tmp_path / "unknown").write_text("a" * 64)
    assert "never issued" in rig.heliostat("history", "--token-file", "unknown", status=1).stderr


def test_a_rotated_token_stops_working_at_every_replica_even_in_mid_call(rig, binary):
    as_old = issue(rig, "ana")
    (rig.folder.parent / "slow").write_text(schedule(connect(6, [0, 1], at_us=3_000_000)))
    rig.signal("switch:6", signal.SIGSTOP)
    waiting = subprocess.Popen([binary, "schedule", "apply", "slow", "--timeout", "5", *as_old], cwd=rig.folder.parent)
    wait_until(lambda: len(history(rig)) == 2)
    rig.heliostat("credential", "rotate", "ana", "--out", token_path(rig, "new"), *as_old)
    rig.signal("switch:6", signal.SIGCONT)
    wait_until(lambda: rig.circuits("lit") == {(6, 0, 1)})
    assert waiting.wait(60) == 1  # It was hung up on, so it never heard that its schedule was done.

    await_code(rig, "ana", 401)
    await_code(rig, "new", 200)
    assert "revoked" in rig.heliostat("schedule", "resume", *as_old, status=1).stderr
    assert rig.post("/v1/credentials/revoke?name=ana").code == 200
    await_code(rig, "new", 401)


def test_the_folders_operator_stays_revoked_through_a_power_cut_with_no_leader(rig):
    assert "last operator" in rig.heliostat("credential", "revoke", "operator", status=2).stderr
    as_ana = issue(rig, "ana")
    kept = rig.folder / "data" / "controller-0" / "keyring"
    before = wait_until(lambda: kept.exists() and kept.read_bytes())
    rig.heliostat("credential", "revoke", "operator", *as_ana)
    await_code(rig, "operator", 401)
    assert "revoked" in rig.heliostat("schedule", "pause", status=1).stderr
    assert rig.post("/v1/pause", holder="ana").code == 200
    wait_until(lambda: kept.read_bytes() != before)

    rig.cut_power(*REPLICAS)
    rig.start("controller:0")
    await_code(rig, "ana", 200, REPLICAS[:1])
    assert rig.curl("/v1/status").code == 401
    rig.heliostat("replica", "force-resume", 1, 2, status=1)
    rig.heliostat("replica", "force-resume", 1, 2, *as_ana)
    rig.status_when(lambda status: status["accepting_schedules"])
    assert "revoked" in rig.heliostat("schedule", "resume", status=1).stderr
    rig.heliostat("schedule", "resume", *as_ana)


def test_a_cluster_without_its_first_operator_restarts_and_can_replace_a_lost_token(heliostat, local):
    heliostat("credential", "rotate", "operator", "--out", "lost")
    heliostat("cluster", "restart", "controller", "collector:0", "--token-file", "lost")
    heliostat("down")
    heliostat("up")
    assert "revoked" in heliostat("schedule", "pause", status=1).stderr
    heliostat("credential", "rotate", "operator", "--out", "found", "--as-replica", 1)
    heliostat("schedule", "pause", "--token-file", "found")


def test_what_show_prints_can_be_applied_and_a_schedule_rolled_back(rig, tmp_path):
    apply(rig, connect(6, [0, 1], [1, 0]))
    first = rig.circuits("lit")
    shown = rig.heliostat("schedule", "show", "--json").stdout
    for saved in [shown, "\ufeff" + json.dumps(json.loads(shown), indent=2).replace("\n", "\r\n")]:
        apply(rig, connect(6, [0, 5]), connect(7, [2, 3]))
        (tmp_path / "shown").write_text(saved)
        rig.heliostat("schedule", "apply", "shown")
        assert rig.circuits("lit") == first
    (tmp_path / "text").write_text(rig.heliostat("schedule", "show", "--circuits").stdout)
    assert "--json" in rig.heliostat("schedule", "apply", "text", status=2).stderr

    rig.heliostat("schedule", "rollback")
    assert rig.circuits("lit") == {(6, 0, 5), (6, 1, 0), (7, 2, 3)}
    assert rig.post("/v1/rollback?before=1").code == 200
    assert rig.circuits("lit") == set()
    assert rig.post("/v1/schedule", shown).code == 200
    assert rig.circuits("lit") == first
    assert "kept only" in rig.heliostat("schedule", "rollback", 99, status=2).stderr


def test_a_schedule_waits_for_its_time(rig, tmp_path):
    (tmp_path / "plan").write_text(schedule(connect(6, [0, 1])))
    at = time.time() + 2
    rig.heliostat("schedule", "apply", "plan", "--at", at)
    assert time.time() > at and rig.circuits("lit") == {(6, 0, 1)}
    with ThreadPoolExecutor() as pool:
        later = pool.submit(rig.post, f"/v1/schedule?at={time.time() + 1000}", schedule(connect(6, [0, 2])))
        rig.status_when(lambda status: status["schedule_steps_left"] == 1)
        assert rig.circuits("committed") == {(6, 0, 1)}
        apply(rig)
        assert later.result().code == 409
    assert "366 days" in rig.heliostat("schedule", "apply", "plan", "--at", 7e9, status=2).stderr


def test_a_restore_refuses_to_undo_later_requests_unless_told_to(rig, tmp_path):
    apply(rig, connect(6, [0, 1]))
    assert rig.curl("/v1/backup", "-o", "saved").code == 200
    rig.heliostat("schedule", "pin", 6, 0, 5)
    assert "schedule pin 6 0 5" in rig.heliostat("restore", "saved", status=2).stderr
    assert rig.curl("/v1/restore", "--data-binary", "@saved").code == 400
    (tmp_path / "short").write_bytes((tmp_path / "saved").read_bytes()[:-1])
    assert "damaged" in rig.heliostat("restore", "short", "--undo-later", status=2).stderr
    assert "not a backup" in rig.heliostat("backup", "plan", status=2).stderr
    assert rig.circuits("lit") == {(6, 0, 5)}
    assert rig.curl("/v1/restore?undo_later=true", "--data-binary", "@saved").code == 200
    assert (rig.circuits("lit"), rig.circuits("pins")) == ({(6, 0, 1)}, set())


def test_a_backup_brings_back_a_cluster_that_has_lost_every_disk(rig):
    issue(rig, "ana")
    apply(rig, connect(6, [0, 1]))
    rig.heliostat("schedule", "pin", 7, 2, 3)
    rig.heliostat("backup", "saved")
    before = history(rig)
    apply(rig, connect(6, [4, 5]))
    rig.cut_power(*REPLICAS)
    shutil.rmtree(rig.folder / "data")
    for replica in REPLICAS:
        rig.start(replica)
    rig.status_when(lambda status: "the log is missing" in status["refusal"])
    rig.heliostat("replica", "force-resume")
    rig.status_when(lambda status: "halted" in (status["refusal"] or ""))

    assert "clear-halt" in rig.heliostat("restore", "saved").stdout
    assert rig.circuits("lit") == {(6, 0, 1), (6, 4, 5), (7, 2, 3)}
    await_code(rig, "ana", 200)
    rig.heliostat("replica", "clear-halt")
    wait_until(lambda: rig.circuits("lit") == {(6, 0, 1), (7, 2, 3)})
    assert rig.circuits("pins") == {(7, 2, 3)} and rig.healthy()["planning_paused"]
    assert history(rig) == [*before, ("operator", "restore"), ("operator", "replica clear-halt")]
