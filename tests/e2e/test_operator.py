"""The operator's commands on a small live cluster: 3 replicas, 2 spares, and demand-aware spines 6 and 7."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from live_support import wait_until, write_inputs
from operator_support import connect, schedule, spares


@pytest.fixture
def apply(rig, tmp_path):
    def run(*changes, options=(), status=0):
        (tmp_path / "s.jsonl").write_text(schedule(*changes))
        return rig.json("schedule", "apply", "s.jsonl", *options, status=status)

    return run


def states(status):
    return {replica["id"]: replica["state"] for replica in status["replicas"]}


def test_a_schedule_is_lit_when_apply_returns_and_outlasts_the_cluster(heliostat, rig, apply):
    assert apply(connect(6, [0, 1], [1, 0]), connect(6, [0, 2], at_us=200_000))["outcome"] == "done"
    wanted = {(6, 0, 2), (6, 1, 0)}
    assert rig.circuits("committed") == rig.circuits("lit") == wanted
    assert "[[0,2],[1,0]]" in heliostat("schedule", "show", "--circuits").stdout
    assert "PAUSED" in heliostat("status").stdout
    heliostat("ping", 0, 2, "--via", "direct")

    heliostat("down")
    heliostat("up")
    wait_until(lambda: rig.circuits("lit") == wanted)
    assert rig.healthy()["planning_paused"]


def test_a_bad_request_is_named_and_changes_nothing(heliostat, rig, tmp_path):
    (tmp_path / "s.jsonl").write_text(schedule(connect(6, [0, 1]), connect(7, [0, 16])))
    for command, cause in [
        (("schedule", "apply", "s.jsonl"), "s.jsonl:3"),
        (("schedule", "pin", 5, 0, 1), "spine 5 is not demand-aware"),
        (("schedule", "pin", 6, 3, 3), "itself"),
        (("explain", 0, 16), "no ToR 16"),
        (("replica", "add", 5), "no controller 5"),
        (("replica", "clear-halt"), "not halted"),
    ]:
        assert cause in heliostat(*command, status=2).stderr
    assert rig.circuits("committed") == set()
    assert not rig.healthy()["planning_paused"]


def test_a_pin_holds_against_the_planner_and_schedules_until_it_is_freed(heliostat, rig, apply):
    heliostat("schedule", "pin", 6, 0, 9)
    assert "pinned circuit on spine 6 is lit" in heliostat("explain", 0, 9).stdout
    heliostat("replay", "t.csv")
    assert rig.circuits("lit") > {(6, 0, 9)} == rig.circuits("pins")
    assert "unpin" in apply(connect(6, [1, 9]), status=2)["text"]

    heliostat("schedule", "unpin", 6, 0, 9)
    apply(connect(6, [1, 9]))
    assert (6, 0, 9) not in rig.circuits("lit")


def test_paused_planning_moves_nothing_and_explain_says_so(heliostat, rig, tmp_path):
    heliostat("schedule", "pause")
    (tmp_path / "one.csv").write_text("start_us,src,dst,bytes,duration_us\n0,2,5,40000000000,4000000\n")
    with ThreadPoolExecutor() as pool:
        replay = pool.submit(heliostat, "replay", "one.csv")
        wait_until(lambda: "paused" in rig.json("explain", 2, 5)["text"] or replay.done())
        assert "paused" in rig.json("explain", 2, 5)["text"]
    replay.result()
    assert rig.circuits("committed") == set()

    heliostat("schedule", "resume")
    heliostat("replay", "t.csv")
    assert rig.circuits("committed") != set()


def test_status_names_what_is_down(heliostat, rig):
    rig.healthy()
    rig.kill("switch:1", "tor:2")
    status = rig.status_when(lambda status: any("tor:2" in name for name in status["stale"] + status["missing"]))
    assert "switch:1" in status["missing"] and status["accepting_schedules"]
    assert "tor:2 (ToRs 8-11)" in heliostat("status", "--check", status=1).stdout


def test_without_a_majority_schedules_are_refused_until_every_replica_is_back(heliostat, rig, apply):
    apply(connect(6, [0, 1]))
    rig.cut_power("controller:1", "controller:2")
    rig.status_when(lambda status: status["leader"] is None)
    assert apply(connect(6, [0, 2]), status=1)["outcome"] == "refused"
    assert rig.json("schedule", "show", status=1)["spines"][0]["lit"] == [[0, 1]]
    heliostat("ping", 0, 1, "--via", "direct")

    rig.start("controller:1")
    assert not rig.status_when(lambda status: status["missing"] == ["controller:2"])["accepting_schedules"]
    assert apply(connect(6, [0, 2]), status=1)["outcome"] == "refused"
    rig.start("controller:2")
    rig.healthy()
    assert rig.circuits("committed") == {(6, 0, 1)}
    apply(connect(6, [0, 3]))


def test_a_command_that_timed_out_can_be_repeated_and_takes_effect_once(heliostat, rig, apply):
    rig.signal("switch:6", signal.SIGSTOP)
    first = apply(connect(6, [0, 1]), options=("--timeout", 3), status=1)
    assert first["outcome"] == "committed"
    rig.signal("switch:6", signal.SIGCONT)
    same = ("--request-id", first["request_id"])
    assert apply(connect(6, [0, 1]), options=same)["outcome"] == "done"
    assert rig.circuits("lit") == {(6, 0, 1)}

    apply(connect(6, [0, 2]))
    rig.kill(f"controller:{rig.healthy()['leader']}")
    rig.status_when(lambda status: status["accepting_schedules"])
    assert apply(connect(6, [0, 1]), options=same)["outcome"] == "done"
    assert rig.circuits("committed") == {(6, 0, 2)}


def test_another_request_under_a_used_id_is_not_taken_for_a_repeat(heliostat, rig):
    heliostat("schedule", "pause", "--request-id", 7)
    assert rig.json("schedule", "resume", "--request-id", 7) == {"outcome": "done", "request_id": 7, "text": ""}
    assert not rig.healthy()["planning_paused"]


def test_the_leader_can_be_replaced(heliostat, rig, apply):
    apply(connect(7, [4, 5]))
    old = rig.healthy()["leader"]
    rig.start("controller:3")
    heliostat("replica", "add", 3)
    heliostat("replica", "remove", old)
    assert set(states(rig.healthy())) == {0, 1, 2, 3} - {old}
    rig.kill(f"controller:{old}", f"controller:{(old + 1) % 3}")
    rig.status_when(lambda status: status["accepting_schedules"])
    apply(connect(7, [5, 4]))
    assert rig.circuits("lit") == {(7, 4, 5), (7, 5, 4)}


def test_three_replicas_grow_to_five_which_survive_losing_two(heliostat, rig, apply):
    apply(connect(7, [4, 5]))
    for spare in [3, 4]:
        rig.start(f"controller:{spare}")
        heliostat("replica", "add", spare)
    assert len(rig.healthy()["replicas"]) == 5
    rig.kill("controller:0", "controller:1")
    rig.status_when(lambda status: status["accepting_schedules"])
    apply(connect(7, [5, 4]))
    assert rig.circuits("committed") == {(7, 4, 5), (7, 5, 4)}


def test_a_fifth_replica_waits_for_one_that_missed_the_fourth(heliostat, rig):
    dead = (rig.healthy()["leader"] + 1) % 3
    rig.kill(f"controller:{dead}")
    heliostat("replica", "add", 4, "--timeout", 1, status=1)
    rig.start("controller:3")
    heliostat("replica", "add", 3)
    rig.start("controller:4")
    remedy = f"Start or reconnect replica {dead}"
    rig.status_when(lambda status: states(status).get(4) == "learner" and remedy in status["learner_waits"])
    assert remedy in heliostat("status").stdout
    assert remedy in heliostat("replica", "add", 4, status=1).stderr

    rig.start(f"controller:{dead}")
    status = rig.healthy()
    assert (len(status["replicas"]), status["learner_waits"]) == (5, "")


def test_an_added_replica_is_started_with_the_rest_from_then_on(heliostat, rig):
    rig.start("controller:3")
    heliostat("replica", "add", 3)
    rig.kill("controller:3")
    heliostat("down")
    heliostat("up")
    assert set(states(rig.healthy())) == {0, 1, 2, 3}


def test_adding_a_replica_that_is_not_running_can_be_taken_back(heliostat, rig):
    heliostat("replica", "add", 3, "--timeout", 2, status=1)
    assert rig.json("status")["accepting_schedules"]
    heliostat("replica", "remove", 3)
    assert spares(rig.folder) == {3, 4}
    assert set(states(rig.healthy())) == {0, 1, 2}


def test_force_resume_goes_on_without_a_replica_that_is_gone_for_good(heliostat, rig, apply):
    apply(connect(6, [0, 1]))
    assert "nothing needs forcing" in heliostat("replica", "force-resume", 2, status=1).stderr
    rig.cut_power("controller:1", "controller:2")
    rig.status_when(lambda status: status["leader"] is None)
    rig.start("controller:1")
    rig.status_when(lambda status: states(status)[1] != "missing" and "force-resume" in status["refusal"])

    heliostat("replica", "force-resume", 2)
    rig.status_when(lambda status: status["accepting_schedules"])
    apply(connect(6, [1, 0]))
    assert rig.circuits("lit") == {(6, 0, 1), (6, 1, 0)}
    heliostat("replica", "remove", 2)
    assert set(states(rig.short_of_voters())) == {0, 1}


@pytest.mark.parametrize("how", ["remove", "force-resume"])
def test_a_replica_left_alone_resumes_from_a_backup_only_when_told_to(heliostat, rig, how):
    if how == "remove":
        for gone in [1, 2]:
            heliostat("replica", "remove", gone)
    rig.kill("controller:1", "controller:2")
    if how == "force-resume":
        rig.status_when(lambda status: "`heliostat replica force-resume 1 2`" in status["refusal"])
        heliostat("replica", "force-resume", 1, 2)
    assert spares(rig.folder) == {1, 2, 3, 4}
    assert "force-resume" in rig.short_of_voters()["resume_risk"]
    data = rig.folder / "data" / "controller-0"
    backup = {file: file.read_bytes() for file in data.iterdir()}
    heliostat("schedule", "pause")
    rig.kill("controller:0")
    for file, content in backup.items():
        file.write_bytes(content)
    rig.start("controller:0")
    rig.status_when(lambda status: "run `heliostat replica force-resume`" in status["refusal"])
    heliostat("replica", "force-resume")
    assert set(states(rig.status_when(lambda status: status["leader"] == 0))) == {0}


def test_a_resume_can_be_forced_the_moment_that_the_others_have_died(heliostat, rig):
    rig.healthy()
    rig.kill("controller:1", "controller:2")
    heliostat("replica", "force-resume", 1, 2)
    assert rig.status_when(lambda status: status["accepting_schedules"])["generation"] == 1


def test_a_command_that_changed_no_member_changes_no_mark(heliostat, rig):
    rig.kill("controller:1", "controller:2")
    rig.status_when(lambda status: "force-resume 1 2" in status["refusal"])
    heliostat("replica", "remove", 2, status=1)
    heliostat("replica", "add", 3, status=1)
    assert "controller 1 does not answer" in heliostat("replica", "force-resume", status=1).stderr
    assert spares(rig.folder) == {3, 4}


def test_a_recording_has_the_stage_that_clears_a_halt(heliostat, rig, apply, tmp_path):
    heliostat("schedule", "pause")
    write_inputs(tmp_path, 12)
    at = time.time() + 2
    with ThreadPoolExecutor() as pool:
        replay = pool.submit(heliostat, "replay", "t.csv", "--out", "r", "--at", at)
        wait_until(lambda: time.time() > at)
        apply(connect(6, [0, 7]))
        status = rig.status_when(lambda status: {each["epoch"] for each in status["replicas"]} == {status["epoch"]})
        kept, *gone = [(status["leader"] + step) % 3 for step in [1, 2, 3]]
        rig.kill(f"controller:{kept}")
        apply(connect(6, [0, 9]))
        rig.kill(*(f"controller:{each}" for each in gone))
        rig.start(f"controller:{kept}")
        rig.status_when(lambda status: "force-resume" in status["refusal"])
        heliostat("replica", "force-resume", *gone)
        rig.status_when(lambda status: "clear-halt" in status["refusal"])
        heliostat("replica", "clear-halt")
        replay.result()
    lines = map(json.loads, (tmp_path / "r" / "schedule.jsonl").read_text().splitlines())
    assert [dst for line in lines for _, dst in line.get("connect", [])][-3:] == [7, 9, 7]
