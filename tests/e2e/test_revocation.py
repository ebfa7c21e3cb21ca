"""A revoked credential is useless everywhere, and a valid one works everywhere."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from live_support import alive, pids, wait_until, write_inputs
from operator_support import Rig, delete_memos
from test_access import REPLICAS, await_code, issue, token_path

OTHERS = ["collector:0", "switch:0", "switch:6", "tor:1"]
NOTICE = "start_us,src,dst,bytes,duration_us\n600000000,0,1,1200000000,100000\n"
TIMED_NOTICE = "notice_us,start_us,src,dst,bytes,duration_us\n150000,900000,0,1,1200000000,1000\n"


def home_with(rig, *keys):
    """The folder of somebody who has only these."""
    home = rig.folder.parent / "home"
    (home / "credentials").mkdir(parents=True)
    for name in ["cluster.toml", "fabric.toml", *(f"credentials/{key}" for key in ["ca.pem", *keys])]:
        shutil.copy(rig.folder / name, home / name)
    return ["--cluster", home]


def await_metrics(rig, holder, code, nodes):
    for node in nodes:
        wait_until(lambda: rig.curl("/metrics", node=node, holder=holder).code == code, 30)


def cut_off_a_follower(rig):
    lone = (rig.healthy()["leader"] + 1) % 3
    rig.signal(REPLICAS[lone], signal.SIGRTMIN + 1)
    rig.status_when(lambda status: status["accepting_schedules"] and not status["healthy"])
    return lone, [other for other in range(3) if other != lone]


def test_no_token_forces_a_resume_at_a_replica_that_may_have_missed_its_revocation(rig):
    as_ana = issue(rig, "ana")
    home = home_with(rig, "viewer.pem", "operator.pem")
    lone, rest = cut_off_a_follower(rig)
    rig.heliostat("credential", "revoke", "ana")
    for shown in [as_ana, []]:
        assert "own key" in rig.heliostat("replica", "force-resume", *rest, *home, *shown, status=2).stderr
    rig.signal(REPLICAS[lone], signal.SIGRTMIN + 2)
    await_code(rig, "ana", 401)
    assert rig.healthy()["generation"] == 0


def test_every_process_refuses_a_revoked_operator_even_after_a_restart_with_no_replica(rig):
    as_ana = issue(rig, "ana")
    home = home_with(rig, "viewer.pem", "operator.pem")
    rig.heliostat("credential", "revoke", "operator", *as_ana)
    await_metrics(rig, "ana", 200, OTHERS)
    await_metrics(rig, "operator", 401, OTHERS)
    await_metrics(rig, "operator", 401, [name for name in rig.pids if name.startswith("tor")])
    rig.heliostat("replay", "t.csv", *home, status=1)
    assert rig.metric("tor:0", "accepted_bytes_total") == 0
    rig.heliostat("cluster", "restart", "switch:6", "--timeout-s", 1, *home, status=1)
    assert alive(rig.pids["switch:6"])

    kept = rig.folder / "data" / "switch-6" / "keyring"
    # The names of the revoked follow those that are listed, of which ana's is the last.
    wait_until(lambda: kept.exists() and b"operator" in kept.read_bytes().partition(b"ana")[2])
    rig.kill(*REPLICAS, "switch:6")
    rig.start("switch:6")
    await_metrics(rig, "ana", 200, ["switch:6"])
    assert rig.curl("/metrics", node="switch:6").code == 401


def test_the_viewer_the_feeder_and_a_process_can_be_revoked(rig):
    home = home_with(rig, "viewer.pem", "feeder.pem")
    as_wall = issue(rig, "wall", "--kind", "viewer")
    for name in ["feeder", "viewer"]:
        rig.heliostat("credential", "revoke", name)
    await_metrics(rig, "viewer", 401, list(rig.pids))
    assert "revoked" in rig.heliostat("history", *home, status=1).stderr
    assert "revoked" in rig.heliostat("replay", "t.csv", *home, status=1).stderr
    assert "\nheliostat_accepted_bytes_total 0\n" in rig.curl("/metrics", node="tor:0").body
    wait_until(lambda: subprocess.run([rig.binary, "status", "--check", *home, *as_wall]).returncode == 0)

    assert "remove 1" in rig.heliostat("credential", "revoke", "controller:1", status=2).stderr
    assert "has no tor:99" in rig.heliostat("credential", "revoke", "tor:99", status=2).stderr
    rig.heliostat("credential", "revoke", "tor:1")
    assert rig.json("credential", "list")["revoked_processes"] == ["tor:1"]
    wait_until(lambda: "\nheliostat_controller_stale_hosts 1\n" in rig.curl(
        "/metrics", node=f"controller:{rig.json('status')['leader']}").body, 30)


@pytest.mark.parametrize("layout", [["--gateways", 2], ["--gateways", 0, "--tor-hosts", 1]])
def test_the_keyring_reaches_every_process_however_they_are_connected(heliostat, binary, tmp_path, layout):
    names = [f"127.98.{os.getpid() % 256}.{number}" for number in range(1, 5)]
    (tmp_path / "hosts").write_text("\n".join(names))
    write_inputs(tmp_path, 1)
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", *layout)
    serve = [binary, "cluster", "serve"]
    supervisors = [subprocess.Popen([*serve, "--host", name, "--data", name], cwd=tmp_path) for name in names]
    try:
        heliostat("cluster", "wait")
        heliostat("credential", "issue", "wall", "--kind", "viewer", "--out", "wall")
        for name in ["viewer.pem", "viewer.token", "operator.pem", "operator.token"]:
            (tmp_path / "heliostat-cluster" / "credentials" / name).unlink()
        heliostat("cluster", "wait", "--token-file", "wall")
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
            supervisor.wait(60)


def test_a_new_request_takes_no_token_from_an_existing_file(rig):
    path = token_path(rig, "ana")
    for _ in range(2):
        issue(rig, "ana", "--request-id", 1)
    rig.heliostat("credential", "revoke", "ana")
    for file in [path, token_path(rig, "viewer")]:
        refusal = rig.heliostat("credential", "issue", "ana", "--out", file, "--request-id", 2, status=2)
        assert "not from this request" in refusal.stderr
    rig.heliostat("credential", "issue", "ana", "--out", path, "--request-id", 1)
    await_code(rig, "ana", 401)


@pytest.mark.parametrize("how", ["clone", "adopt"])
def test_a_cluster_made_from_anothers_log_has_only_its_own_credentials(heliostat, binary, local, tmp_path, how):
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("credential", "issue", "ana", "--out", "ana")
    heliostat("credential", "rotate", "operator", "--out", "rotated")
    heliostat("down")
    new = ["--cluster", tmp_path / "new"]
    if how == "clone":
        heliostat("cluster", "clone", "new", "--replicas", 3)
    else:
        heliostat("up", "--fabric", "f.toml", *new)
        heliostat("down", *new)
        shutil.rmtree(tmp_path / "new" / "data")
        shutil.copytree(local / "data", tmp_path / "new" / "data")
        for replica in range(3):
            heliostat("replica", "adopt", replica, *new)
    try:
        for _ in range(2):
            heliostat("up", *new)
            heliostat("schedule", "pause", *new)
            for old in ["ana", "rotated"]:
                assert "never issued" in heliostat("schedule", "resume", "--token-file", old, *new, status=1).stderr
            rig = Rig(heliostat, binary, tmp_path / "new")
            assert all(each["original"] for each in rig.json("credential", "list", *new)["credentials"])
            assert rig.json("status", *new)["pins"] == 1
            heliostat("down", *new)
    finally:
        heliostat("down", *new)
        heliostat("up")


@pytest.mark.parametrize("change", [["rotate", "scheduler", "--out", "rotated"], ["revoke", "scheduler"]])
def test_replacing_the_schedulers_token_works_after_a_change_of_that_credential(rig, tmp_path, change):
    rig.heliostat("credential", *change)
    shutil.copy(tmp_path / "rotated" if "rotated" in change else token_path(rig, "scheduler"), token_path(rig, "old"))
    assert "--replace" in rig.heliostat("notices", "token", status=2).stderr
    rig.heliostat("notices", "token", "--replace")
    await_code(rig, "old", 401)
    await_code(rig, "scheduler", 403)
    assert rig.post("/v1/notices?job=j", NOTICE, holder="scheduler").code == 200
    rig.kill(*REPLICAS)
    rig.heliostat("notices", "token", "--replace", status=1)


def test_a_replica_that_could_not_keep_a_revocation_finds_it_in_its_log(rig):
    issue(rig, "ana")
    kept = rig.folder / "data" / "controller-2" / "keyring"
    wait_until(lambda: kept.exists() and b"ana" in kept.read_bytes())
    kept.with_suffix(".unfinished").mkdir()  # As on a full disk, the file cannot be replaced.
    rig.kill("controller:0")
    rig.status_when(lambda status: status["accepting_schedules"])
    rig.heliostat("credential", "revoke", "ana")
    rig.kill(*(name for name in rig.pids if name != "controller:0"))
    rig.start("controller:2")
    await_code(rig, "viewer", 200, REPLICAS[2:])
    assert rig.curl("/v1/live", node="controller:2", holder="ana").code == 401


def test_a_removed_replica_goes_on_hearing_of_revocations(rig):
    issue(rig, "old", "--kind", "viewer")
    gone = (rig.healthy()["leader"] + 1) % 3
    rig.heliostat("replica", "remove", gone)
    rig.heliostat("credential", "revoke", "old")
    await_metrics(rig, "old", 401, [REPLICAS[gone]])


def test_a_cut_off_replica_cannot_pass_on_the_withdrawal_of_a_revoked_token(rig):
    rig.heliostat("credential", "issue", "old", "--kind", "scheduler", "--out", token_path(rig, "old"))
    await_code(rig, "old", 403)
    assert rig.post("/v1/notices?job=j", NOTICE).code == 200
    lone, rest = cut_off_a_follower(rig)
    rig.heliostat("credential", "revoke", "old")
    assert "revoked" in str(rig.post("/v1/notices/withdraw?job=j", node=REPLICAS[lone], holder="old").body)
    assert rig.curl("/v1/notices/ready?job=j", node=REPLICAS[rest[0]]).body["notices_ahead"] == 1


def test_replicas_that_were_given_up_return_with_the_survivors_credentials(rig):
    issue(rig, "ana")
    issue(rig, "bo")
    lone, rest = cut_off_a_follower(rig)
    rig.heliostat("credential", "issue", "ghost", "--out", token_path(rig, "ghost"))
    rig.heliostat("credential", "rotate", "ana", "--out", token_path(rig, "lost"))
    rig.heliostat("credential", "revoke", "bo")
    await_metrics(rig, "bo", 401, ["switch:6"])
    rig.kill(*(REPLICAS[each] for each in rest))
    rig.signal(REPLICAS[lone], signal.SIGRTMIN + 2)
    rig.heliostat("replica", "force-resume", *rest)
    rig.status_when(lambda status: status["accepting_schedules"])
    for each in rest:
        rig.start(REPLICAS[each])
        rig.heliostat("replica", "add", each)
    for holder, code in [("operator", 200), ("ana", 401), ("ghost", 401), ("lost", 401), ("bo", 401)]:
        await_metrics(rig, holder, code, REPLICAS + OTHERS)
    assert not {"ana", "bo"} & {each["name"] for each in rig.json("credential", "list")["credentials"]}


def test_an_operator_whose_rotation_a_forced_resume_lost_is_issued_again(rig):
    lone, rest = cut_off_a_follower(rig)
    rig.heliostat("credential", "rotate", "operator", "--out", token_path(rig, "lost"))
    rig.kill(*(REPLICAS[each] for each in rest))
    rig.signal(REPLICAS[lone], signal.SIGRTMIN + 2)
    await_metrics(rig, "operator", 401, [REPLICAS[lone]])
    rig.heliostat("replica", "force-resume", *rest)
    rig.status_when(lambda status: status["accepting_schedules"])
    rig.heliostat("credential", "issue", "ana", "--out", token_path(rig, "ana"), "--as-replica", lone)
    for holder, code in [("ana", 200), ("operator", 401)]:
        await_metrics(rig, holder, code, [REPLICAS[lone], *OTHERS])


class StillAccepted(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=StillAccepted, reason="bug 2816: a process that is cut off hears nothing")
def test_a_process_that_is_cut_off_refuses_a_revoked_token(rig):
    issue(rig, "ana")
    await_metrics(rig, "ana", 200, ["switch:0"])
    rig.signal("switch:0", signal.SIGRTMIN + 1)
    rig.status_when(lambda status: not status["healthy"])
    rig.heliostat("credential", "revoke", "ana")
    if rig.curl("/metrics", node="switch:0", holder="ana").code == 200:
        raise StillAccepted


def test_every_command_works_once_the_folders_credentials_are_revoked_and_deleted(heliostat, binary, local, tmp_path):
    as_ana = ["--token-file", "ana"]
    heliostat("credential", "issue", "ana", "--out", "ana")
    for name in ["operator", "scheduler", "feeder", "viewer"]:
        heliostat("credential", "revoke", name, *as_ana)
        for file in local.glob(f"credentials/{name}.*"):
            file.unlink()
    (tmp_path / "n.csv").write_text(NOTICE)
    (tmp_path / "larger.toml").write_text((tmp_path / "f.toml").read_text().replace("tors = 16", "tors = 20"))
    heliostat("down")
    heliostat("up")
    before = pids(local)
    for command in ["cluster wait", "status", "history", "credential list", "explain 0 1", "ping 0 1",
                    "schedule show", "replay t.csv --out r", "schedule pin 6 0 1", "notices send n.csv --job j",
                    "notices withdraw --job j", "drain --spine 7", "undrain --spine 7", "backup saved",
                    "restore saved", "cluster restart controller:1 switch:0 collector:0 tor:0",
                    "fabric apply larger.toml", "notices token --replace"]:
        heliostat(*command.split(), *as_ana)
    heliostat("cluster", "split")
    assert pids(local)["switch:0"] != before["switch:0"]
    shutil.copy(tmp_path / "ana", local / "credentials" / "ana.token")
    await_code(Rig(heliostat, binary, local), "ana", 200)


def test_commands_pass_over_a_revoked_file_to_one_that_works(rig, tmp_path):
    (tmp_path / "n.csv").write_text(TIMED_NOTICE)
    for name in ["scheduler", "feeder", "viewer"]:
        rig.heliostat("credential", "rotate", name, "--out", name)
    rig.heliostat("notices", "send", "n.csv", "--job", "j")
    rig.heliostat("replay", "n.csv", "--notices", "n.csv", "--out", "r")
    summary = json.loads((tmp_path / "r" / "summary.json").read_text())
    assert (summary["notices"]["lost"], summary["bytes"]["accepted"]) == (0, 1200000000)


def test_notices_with_only_a_revoked_file_fail_and_say_why(rig, tmp_path):
    (tmp_path / "n.csv").write_text(TIMED_NOTICE)
    home = home_with(rig, "feeder.pem", "scheduler.pem")
    rig.heliostat("credential", "revoke", "scheduler")
    await_code(rig, "scheduler", 401)
    for command in ["notices send n.csv --job j", "replay n.csv --notices n.csv"]:
        assert "revoked" in rig.heliostat(*command.split(), *home, status=1).stderr


def test_the_folders_token_files_take_effect_at_once_and_change_no_issued_token(rig):
    shutil.copy(token_path(rig, "viewer"), token_path(rig, "old"))
    token_path(rig, "viewer").write_text("v" * 40)
    assert [rig.curl("/metrics", node="tor:0", holder=holder).code for holder in ["viewer", "old"]] == [200, 401]

    issue(rig, "ana")
    shutil.copy(token_path(rig, "ana"), token_path(rig, "viewer"))
    assert rig.post("/v1/pause", holder="ana").code == 200
    rig.heliostat("credential", "revoke", "ana")
    await_code(rig, "ana", 401)

    rig.heliostat("credential", "rotate", "operator", "--out", token_path(rig, "new"))
    shutil.copy(token_path(rig, "new"), token_path(rig, "operator"))
    rig.kill("controller:0")
    rig.start("controller:0")
    await_code(rig, "operator", 200)
    rig.heliostat("schedule", "resume")


@pytest.mark.parametrize("lost", ["controller-*", "*"])
def test_a_restore_reports_success_after_the_operator_was_rotated(heliostat, local, lost):
    as_new = ["--token-file", "new"]
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("credential", "rotate", "operator", "--out", "new")
    heliostat("backup", "saved", *as_new)
    wait_until((local / "data" / "switch-6" / "keyring").exists)
    heliostat("down")
    for folder in local.glob(f"data/{lost}"):
        shutil.rmtree(folder)
    delete_memos(local / "data")
    heliostat("up", status=1)
    heliostat("replica", "force-resume", *as_new)
    wait_until(lambda: json.loads(heliostat("status", "--json").stdout)["leader"] is not None)
    if lost != "*":
        assert "revoked" in heliostat("credential", "issue", "eve", "--out", "eve", status=1).stderr
    heliostat("restore", "saved")
    assert json.loads(heliostat("status", "--json").stdout)["pins"] == 1
    heliostat("schedule", "pause", *as_new)
    assert "revoked" in heliostat("schedule", "resume", status=1).stderr


def test_a_token_works_at_once_where_it_was_issued_and_a_repeat_gets_it_again(rig):
    leader = rig.healthy()["leader"]
    here, there = REPLICAS[(leader + 1) % 3], REPLICAS[leader]
    for number in range(1, 11):
        made = rig.post(f"/v1/credentials/issue?name=u{number}&request_id={number}", node=here).body
        token_path(rig, "new").write_text(made["token"])
        assert rig.curl("/metrics", node=here, holder="new").code == 200
    assert rig.post("/v1/credentials/issue?name=u10&request_id=10", node=here).body == made

    rotation = "/v1/credentials/rotate?name=u10&request_id=11"
    token_path(rig, "new").write_text(rig.post(rotation, node=there).body["token"])
    repeat = rig.post(rotation, node=here)
    assert repeat.code == 200 and "token" not in repeat.body
    await_code(rig, "new", 200)
    assert "token" in rig.post("/v1/credentials/rotate?name=u10", holder="new").body
