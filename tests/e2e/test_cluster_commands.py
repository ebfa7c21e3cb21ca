"""Corners of the commands that operate a cluster."""

import os
import shutil
import signal
import time

import pytest
from live_support import SMALL_FABRIC, pids, wait_until, write_inputs
from operator_support import Rig
from test_access import REPLICAS, await_code, issue, token_path
from test_revocation import await_metrics, cut_off_a_follower


def test_explain_says_it_once(rig):
    rig.healthy()
    assert len(rig.heliostat("explain", 0, 1).stdout.splitlines()) == 1


def test_another_request_under_a_used_id_is_carried_out(rig):
    rig.healthy()
    rig.heliostat("credential", "issue", "ana", "--out", "ana.token")
    rig.heliostat("schedule", "pin", 6, 0, 1, "--request-id", 5)
    rig.heliostat("schedule", "pin", 6, 2, 3, "--request-id", 5, "--token-file", "ana.token")
    assert rig.circuits("pins") == {(6, 0, 1), (6, 2, 3)}


def test_force_resume_names_a_replaced_founder_that_empty_replicas_wait_for(rig):
    rig.healthy()
    rig.start("controller:3")
    rig.heliostat("replica", "add", 3)
    rig.heliostat("replica", "remove", 0)
    replicas = [f"controller:{number}" for number in range(4)]
    rig.cut_power(*replicas)
    for name in replicas:
        shutil.rmtree(rig.folder / "data" / name.replace(":", "-"))
    for name in replicas[1:]:
        rig.start(name)
    wait_until(lambda: all(rig.metric(name, "controller_leading") == 0 for name in replicas[1:]))
    assert "add 0 to the command" in rig.heliostat("replica", "force-resume", status=1).stderr
    rig.heliostat("replica", "force-resume", 0)
    rig.status_when(lambda status: status["leader"] is not None)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_splits_a_folder_for_its_owner(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    heliostat("up", "--fabric", "f.toml")
    heliostat("down")
    folder = tmp_path / "heliostat-cluster"
    os.chown(folder, 1234, 4321)
    heliostat("cluster", "split")
    made = [folder / "machines", *(folder / "machines").rglob("*")]
    assert {(path.stat().st_uid, path.stat().st_gid) for path in made} == {(1234, 4321)}


def test_stopped_agents_of_real_tors_strand_no_pair_beside_emulated_spines(heliostat, binary, tmp_path):
    fabric = SMALL_FABRIC.replace("tors = 16", "tors = 8").replace("[rotor]\nspines = 3", "[rotor]\nspines = 0")
    (tmp_path / "f.toml").write_text(fabric)
    folder = tmp_path / "heliostat-cluster"
    heliostat("up", "--fabric", "f.toml", "--tor-hosts", 8)
    heliostat("down")
    (folder / "tors.toml").write_text(
        "version = 1\n" + "".join(f'[[tor]]\nid = {tor}\nsocket = "{tor}.sock"\n' for tor in range(8)))
    try:
        heliostat("up", "--no-restart")
        for name in ["tor:0", "tor:2", "tor:4", "switch:0", "switch:1"]:
            os.kill(pids(folder)[name], signal.SIGKILL)
        status = Rig(heliostat, binary, folder).status_when(lambda status: len(status["missing"]) == 5)
        assert status["unreachable_pairs"] == 0
    finally:
        heliostat("down")


def test_a_repeat_after_a_growth_has_no_effect(local, heliostat, tmp_path):
    (tmp_path / "wiring.json").write_text(heliostat("schedule", "show", "--json").stdout)
    (tmp_path / "greedy.toml").write_text(SMALL_FABRIC.replace("tors = 16", "") + '[planner]\npolicy = "greedy"\n')
    (tmp_path / "larger.toml").write_text(SMALL_FABRIC.replace("tors = 16", "tors = 24"))
    heliostat("fabric", "apply", "greedy.toml", "--request-id", 7)
    heliostat("schedule", "apply", "wiring.json", "--request-id", 8)
    heliostat("fabric", "apply", "larger.toml")
    history = heliostat("history").stdout
    assert "later request" in heliostat("fabric", "apply", "greedy.toml", "--request-id", 7, status=1).stderr
    heliostat("schedule", "apply", "wiring.json", "--request-id", 8)
    assert heliostat("history").stdout == history


def test_a_token_that_rotates_itself_at_a_lagging_replica_is_not_left_without_one(rig):
    issue(rig, "ana")
    lone, rest = cut_off_a_follower(rig)
    leader = rig.json("status")["leader"]
    path = "/v1/credentials/rotate?name=ana&request_id=41"
    token = rig.post(path, holder="ana", node=REPLICAS[lone]).body["token"]
    await_code(rig, "ana", 401, [REPLICAS[each] for each in rest])
    rig.kill(REPLICAS[leader])
    assert rig.post(path, holder="ana", node=REPLICAS[lone]).body["token"] == token


def test_a_command_says_why_a_token_that_the_folder_began_with_is_refused(rig):
    rig.healthy()
    for command, kind in [(["status"], "viewer"), (["schedule", "pause"], "operator"), (["ping", 0, 9], "operator"),
                          (["notices", "ready", "--job", "j"], "scheduler")]:
        said = rig.heliostat(*command, "--token-file", token_path(rig, kind), status=1).stderr
        assert "only for HTTP" in said, command


def test_a_committed_rotation_comes_only_with_the_token_that_works(rig):
    rig.healthy()
    rig.heliostat("credential", "issue", "ana", "--out", "ana.token")
    path = "/v1/credentials/rotate?name=ana&request_id=41"
    token = rig.post(path).body["token"]

    def repeat_alone_at(number):
        others = [f"controller:{other}" for other in range(3) if other != number]
        wait_until(lambda: rig.post(path, node=f"controller:{number}").code == 200)
        for name in others:
            rig.signal(name, signal.SIGSTOP)
        try:
            return wait_until(
                lambda: (got := rig.post(path + "&timeout=2", node=f"controller:{number}")).code == 202 and got.body)
        finally:
            for name in others:
                rig.signal(name, signal.SIGCONT)

    assert "token" not in repeat_alone_at(2)
    assert repeat_alone_at(0)["token"] == token


def test_a_replica_that_is_cut_off_and_reconnected_while_it_does_not_run_comes_back(rig):
    for name in REPLICAS:
        rig.curl("/healthz", node=name)  # It then has more threads that could take a signal.
    for name in REPLICAS * 12:
        for number in [signal.SIGSTOP, signal.SIGRTMIN + 1, signal.SIGRTMIN + 2, signal.SIGCONT]:
            rig.signal(name, number)
            time.sleep(0.01)
        time.sleep(0.2)  # For a replica that was left cut off to show it.
        rig.healthy()


def test_a_named_token_acts_alone_beside_the_folders_keys(rig):
    as_ana, as_wall = issue(rig, "ana"), issue(rig, "wall", "--kind", "viewer")
    await_metrics(rig, "wall", 200, ["tor:0", "tor:1"])
    rig.heliostat("ping", 0, 9, *as_ana)
    rig.heliostat("ping", 0, 9, "--timeout-ms", 300, *as_wall, status=2)
    rig.heliostat("credential", "revoke", "ana")
    await_metrics(rig, "ana", 401, ["tor:0", "tor:1"])
    assert "revoked" in rig.heliostat("ping", 0, 9, *as_ana, status=1).stderr


@pytest.mark.parametrize("kind", ["viewer", "scheduler"])
def test_a_token_that_allows_too_little_is_named_and_no_process_is_blamed(rig, tmp_path, kind):
    rig.healthy()
    rig.heliostat("credential", "issue", "weak", "--kind", kind, "--out", token_path(rig, "weak"))
    weak = ["--token-file", token_path(rig, "weak")]
    await_metrics(rig, "weak", 200 if kind == "viewer" else 403, REPLICAS)
    trace = tmp_path / "trace.csv"
    trace.write_text("start_us,src,dst,bytes,duration_us\n0,0,5,1000000,100000\n")
    recorded = ["replay", trace, "--out", tmp_path / "results"]
    restart = ["cluster", "restart", "switch", "--timeout-s", 5]
    reads = [["status"], ["schedule", "show"]] if kind == "scheduler" else []
    for words in [["ping", 0, 9], ["replay", trace], recorded, restart, ["schedule", "pause"], *reads]:
        assert f"a {kind}'s token has no permission" in rig.heliostat(*words, *weak, status=2).stderr


def test_an_old_share_that_is_copied_over_a_rotated_token_revives_nothing(rig):
    shutil.copy(token_path(rig, "viewer"), token_path(rig, "first"))
    rig.heliostat("credential", "rotate", "viewer", "--out", token_path(rig, "rotated"))
    await_code(rig, "rotated", 200)
    shutil.copy(token_path(rig, "rotated"), token_path(rig, "viewer"))
    rig.kill(*REPLICAS)
    for name in REPLICAS:
        rig.start(name)
    await_code(rig, "viewer", 200)
    shutil.copy(token_path(rig, "first"), token_path(rig, "viewer"))
    assert [rig.curl("/v1/live", holder=holder).code for holder in ["rotated", "first"]] == [200, 401]


def test_status_fails_while_a_rotated_credentials_file_holds_a_new_token(rig):
    token_path(rig, "viewer").write_text("b" * 40)
    await_code(rig, "viewer", 200)
    rig.heliostat("credential", "rotate", "viewer", "--out", token_path(rig, "rotated"))
    rig.healthy()
    shutil.copy(token_path(rig, "rotated"), token_path(rig, "viewer"))
    rig.heliostat("status")

    token_path(rig, "viewer").write_text("a" * 40)
    rig.status_when(lambda status: "token_file" in status["trouble_kinds"])
    assert "credential rotate viewer" in rig.heliostat("status", status=1).stderr
    assert "viewer" in rig.curl("/v1/status").body["ignored_token_files"]
    await_metrics(rig, "rotated", 401, [*REPLICAS, "switch:0", "tor:1"])
    rig.heliostat("history", "--token-file", token_path(rig, "rotated"), status=1)
    shutil.copy(token_path(rig, "rotated"), token_path(rig, "viewer"))
    await_code(rig, "rotated", 200)
    token_path(rig, "viewer").write_text("a" * 40)

    wait_until((rig.folder / "data/controller-0/token-files").exists)
    rig.heliostat("down")
    rig.heliostat("up")
    assert "controller:0" in rig.json("status", status=1)["ignored_token_files"]["viewer"]
    await_code(rig, "rotated", 401)

    rig.heliostat("credential", "rotate", "viewer", "--out", token_path(rig, "second"))
    rig.healthy()
    await_code(rig, "rotated", 401)
