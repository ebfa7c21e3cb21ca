"""A named token is judged by the keyring, and only by a replica that has it."""

import shutil
import signal
import time

from live_support import wait_until
from test_access import REPLICAS, issue, token_path
from test_revocation import await_metrics, cut_off_a_follower


def test_demand_does_not_fall_back_on_the_folders_key(heliostat, rig):
    heliostat("credential", "issue", "slurm", "--kind", "scheduler", "--out", "slurm.token")
    heliostat("credential", "issue", "ana", "--kind", "viewer", "--out", "ana.token")
    heliostat("demand", "--token-file", "ana.token")
    assert "no permission" in heliostat("demand", "--token-file", "slurm.token", status=2).stderr
    heliostat("credential", "revoke", "ana")
    assert "revoked" in heliostat("demand", "--token-file", "ana.token", status=1).stderr


def test_waits_end_early_on_a_revoked_token(heliostat, rig):
    as_ana = issue(rig, "ana")
    heliostat("credential", "revoke", "ana")
    await_metrics(rig, "ana", 401, list(rig.pids))
    for command in ["wait", "restart"]:
        said = heliostat("cluster", command, "--timeout-s", 30, *as_ana, status=1).stderr
        assert "revoked" in said and "not ready after" not in said


def test_a_wait_outlasts_replicas_that_have_not_heard_of_its_token(rig):
    as_ana = issue(rig, "ana")
    rig.cut_power(*REPLICAS)
    for index in 0, 1:
        shutil.rmtree(rig.folder / f"data/controller-{index}")
        rig.start(REPLICAS[index])
    assert "not ready after 5 s" in rig.heliostat("cluster", "wait", "--timeout-s", 5, *as_ana, status=1).stderr


def test_a_replica_that_has_not_heard_of_a_token_leaves_the_leaders_reason(rig, tmp_path):
    cut_off_a_follower(rig)
    rig.heliostat("credential", "issue", "ana", "--out", "ana.token")
    for job, dst, status in [("first", 2, 0), *[("second", 1, 1)] * 5]:  # Its handshake may end after the answer.
        (tmp_path / "pairs.csv").write_text(f"src,dst,gbps\n0,{dst},200\n")
        answer = rig.json("reservation", "make", job, "pairs.csv", "--ttl", 600, "--token-file", "ana.token",
                          status=status)
        assert status == 0 or answer["reason"] == "no_port"


def test_one_replica_of_three_does_not_call_a_token_revoked(rig):
    late = REPLICAS[(rig.healthy()["leader"] + 1) % 3]
    rig.kill(late)
    rig.heliostat("credential", "issue", "ana", "--out", "ana.token")
    rig.kill(*(name for name in REPLICAS if name != late))
    rig.start(late)
    rig.status_when(lambda status: status["replicas"] and late not in status["missing"])
    assert rig.json("schedule", "pin", 7, 0, 1, "--token-file", "ana.token", status=1)["reason"] != "credential"
    assert "no controller replica answers" in rig.heliostat("status", "--token-file", "ana.token", status=1).stderr
    for command in (["demand"], ["cluster", "restart"]):
        refusal = rig.heliostat(*command, "--token-file", "ana.token", status=1).stderr
        assert "1 of the replicas do not know this credential" in refusal and "has been revoked" not in refusal


def test_a_repeat_says_nothing_of_a_token_being_in_force(heliostat, rig):
    command = ["credential", "issue", "ana", "--out", "ana.token", "--request-id", 5]
    heliostat(*command)
    heliostat("credential", "revoke", "ana")
    rig.kill(*REPLICAS[:2])
    rig.status_when(lambda status: status["leader"] is None)
    assert "in force" not in heliostat(*command, status=1).stderr


def test_demand_has_its_token_judged_while_no_replica_runs(heliostat, rig):
    as_ana, as_bo = issue(rig, "ana"), issue(rig, "bo", "--kind", "viewer")
    heliostat("credential", "revoke", "ana")
    await_metrics(rig, "ana", 401, [name for name in rig.pids if name.startswith("collector")])
    rig.kill(*REPLICAS)
    heliostat("demand", *as_bo)
    assert "revoked" in heliostat("demand", *as_ana, status=1).stderr


def test_a_replica_that_hears_no_leader_calls_no_newer_token_wrong(rig):
    lone, _ = cut_off_a_follower(rig)
    rig.heliostat("credential", "issue", "ana", "--out", token_path(rig, "ana"))
    await_metrics(rig, "ana", 503, [REPLICAS[lone]])
    rig.kill(*rig.pids)
    rig.start(REPLICAS[lone])
    assert wait_until(lambda: rig.curl("/v1/history", node=REPLICAS[lone], holder="ana").code) == 503


def test_a_replica_that_has_lost_its_disk_calls_no_token_wrong(heliostat, rig):
    heliostat("credential", "issue", "ana", "--kind", "viewer", "--out", "ana.token")
    shutil.copy(rig.folder.parent / "ana.token", rig.folder / "credentials")
    (rig.folder / "credentials/nobody.token").write_text("0123456789abcdef" * 4)

    def code(holder):
        return rig.curl("/v1/history", holder=holder).code

    others = [name for name in rig.pids if name != "controller:0"]
    rig.kill(*rig.pids)
    shutil.rmtree(rig.folder / "data/controller-0")
    rig.start("controller:0")
    assert wait_until(lambda: code("ana")) == 503
    assert code(None) == 401
    for name in others:
        rig.start(name)
    assert wait_until(lambda: (answer := code("ana")) not in (429, 503) and answer) == 200
    wait_until(lambda: code("nobody") == 401)


def test_a_rotation_into_the_folders_file_can_be_repeated(rig, heliostat):
    file = rig.folder / "credentials" / "operator.token"
    heliostat("credential", "rotate", "operator", "--out", "first")
    file.unlink()
    rotate = ["credential", "rotate", "operator", "--out", file, "--token-file", "first", "--request-id", "7"]
    for replica in 0, 1:
        rig.signal(f"controller:{replica}", signal.SIGSTOP)
    time.sleep(1)
    assert "safe to repeat" in heliostat(*rotate, "--timeout", 2, status=1).stderr
    for replica in 0, 1:
        rig.signal(f"controller:{replica}", signal.SIGCONT)
    time.sleep(3)  # Each process looks at the file once a second.
    heliostat(*rotate)
    heliostat("schedule", "pause")


def test_an_operator_can_repeat_the_rotation_of_their_own_token(heliostat, rig):
    rotate = ["credential", "rotate", "operator", "--out", "new.token", "--request-id", 5]
    heliostat(*rotate)
    heliostat(*rotate)
    assert len(rig.json("history", "--token-file", "new.token")["requests"]) == 1


def test_no_advice_gives_up_sound_replicas_for_a_revoked_one(heliostat, rig):
    heliostat("replica", "remove", 2)
    heliostat("credential", "revoke", "controller:2")
    rig.cut_power(*REPLICAS)
    for index, replica in enumerate(REPLICAS):
        for name in ["log-0", "log-1", "snapshot", "synced"]:
            (rig.folder / f"data/controller-{index}" / name).unlink(missing_ok=True)
        rig.start(replica)
    rig.status_when(lambda status: "force-resume 2" in status["refusal"] and not status["missing"])
    assert "force-resume 0 1" not in heliostat("schedule", "pause", status=1).stderr
    assert "controller 2 is revoked" in heliostat("replica", "force-resume", status=1).stderr
    rig.kill("controller:2")
    heliostat("replica", "force-resume", 2)
    rig.status_when(lambda status: "clear-halt" in status["refusal"])
    heliostat("replica", "clear-halt")
    rig.status_when(lambda status: status["accepting_schedules"])
