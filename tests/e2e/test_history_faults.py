"""How the checker of histories reads faults, and what it excuses because of them."""

import json
import random
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from tests.history.checker.forced import given_up_take_no_writes  # noqa: E402
from tests.history.checker.history import History  # noqa: E402
from tests.history.checker.maintenance import safe_stretches  # noqa: E402
from tests.history.checker.ports import may_be_set_aside  # noqa: E402
from tests.history.checker.registers import effect  # noqa: E402
from tests.history.checker.reservations import (  # noqa: E402
    dead_circuits_counted, priorities_end_no_more, reservations_kept, reservations_only_granted, reservations_whole
)
from tests.history.checker.schedules import (  # noqa: E402
    acknowledged_finish, committed_epochs_rise, rollouts_inherited, rollouts_inherited_soon, schedules_kept
)
from tests.history.checker.traffic import (  # noqa: E402
    FAULT_CAUSES, drops_have_cause, explains_gap, only_committed_circuits, spoilt_by_faults
)
from tests.history.recorder.maintainers import CredentialWriter  # noqa: E402

pytestmark = pytest.mark.offline

NODE = "controller:0"


def history_of(tmp_path, actions, *others):
    """One action each second from second 1, on the only voter."""
    events = [{"type": "setup", "version": 1, "voters": [NODE], "start": 0, "end": 10}, *others]
    for second, action in enumerate(actions.split(), 1):
        events.append({"type": "fault", "action": action, "nodes": [NODE], "start": second, "end": second})
    (tmp_path / "history.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    return History([tmp_path / "history.jsonl"])


@pytest.mark.parametrize(
    "actions",
    [
        "kill restart",
        "kill isolate restart heal",
        "kill isolate heal restart",
        "isolate kill restart heal",
        "isolate isolate heal",
        "pause isolate resume heal",
        "pause kill restart",
    ],
)
def test_a_node_is_out_until_its_last_break_is_mended(tmp_path, actions):
    history = history_of(tmp_path, actions)
    back = len(actions.split())
    assert history.without_majority() == [(1, back)]
    assert history.calm() == [(back, 10)]


def test_a_restart_that_was_left_out_is_an_error(tmp_path):
    with pytest.raises(ValueError, match="history.jsonl:5: controller:0 is killed again"):
        history_of(tmp_path, "kill isolate heal kill restart")


@pytest.mark.parametrize("actions", ["isolate kill restart", "kill heal", "pause heal"])
def test_a_break_that_only_the_wrong_mend_follows_is_an_error(tmp_path, actions):
    with pytest.raises(ValueError, match=f"nothing ends its `{actions.split()[0]}`"):
        history_of(tmp_path, actions)


@pytest.mark.parametrize(
    "actions, epochs, violations",
    [
        ("", "epochs 2, 6 to 8", 1),
        ("", "epochs 6, 8", 0),
        ("isolate heal", "epoch 7", 1),
        ("isolate", "epoch 7", 0),
        ("kill restart", "epoch 7", 0),
    ],
)
def test_a_switchs_stage_counts_unless_a_majority_that_lived_lacks_it(tmp_path, actions, epochs, violations):
    replay = {
        "type": "replay",
        "start": 0,
        "end": 10,
        "seconds": 9,
        "stages": [{"at_us": 900_000, "spine": 6, "connect": [[0, 1]]}],
        "circuits": [{"spine": 6, "src": 0, "dst": 1, "epoch": 7, "up_us": 910_000}],
        "reply": {"clock_error_us": 0, "warnings": [f"schedule.jsonl has {epochs} from the switches alone"]},
    }
    status = {"type": "status", "start": 5, "end": 5, "reply": {"leader": 0}}
    cases = only_committed_circuits(history_of(tmp_path, actions, replay, status))
    assert sum(map(bool, cases)) == violations


@pytest.mark.parametrize("epoch, violations", [(5, 1), (6, 0), (7, 1), (8, 1)])
def test_only_a_stage_between_the_last_read_and_the_trace_may_go_unrecorded(tmp_path, epoch, violations):
    show = {"type": "show", "start": 1, "end": 1, "reply": {"epoch": 5, "spines": []}}
    replay = {
        "type": "replay",
        "start": 2,
        "end": 10,
        "seconds": 7,
        "stages": [{"at_us": 4_000, "spine": 6, "connect": [[0, 1]]}],
        "circuits": [
            {"spine": 6, "src": 2, "dst": 3, "epoch": epoch, "up_us": 8_000},
            {"spine": 6, "src": 0, "dst": 1, "epoch": 7, "up_us": 14_000},
        ],
        "reply": {"clock_error_us": 0, "warnings": []},
    }
    cases = only_committed_circuits(history_of(tmp_path, "", show, replay))
    assert sum(map(bool, cases)) == violations


def test_a_status_that_names_no_generation_is_still_judged(tmp_path):
    statuses = [
        {"type": "status", "start": at, "end": at, "reply": {"leader": 0, "generation": generation, "epoch": epoch}}
        for at, generation, epoch in [(1, 0, 5), (2, None, 4)]
    ]
    assert [bool(case) for case in committed_epochs_rise(history_of(tmp_path, "", *statuses))] == [False, True]


# The survivor holds what had committed by second 2, and the resume is forced from second 4 to 5.
FORCED_RESUME = [
    {"type": "status", "start": 2, "end": 2,
     "reply": {"accepting_schedules": True, "epoch": 1, "replicas": [{"id": 0, "epoch": 2}]}},
    {"type": "voters", "start": 4, "end": 5, "voters": [NODE], "gone": ["controller:1"]},
]


def around_a_forced_resume(tmp_path, *attempts):
    request = {"type": "request", "request": {"id": 1}, "error": None}
    events = ({**request, "start": start, "end": end, "reply": {"outcome": said}} for start, end, said in attempts)
    return history_of(tmp_path, "", *FORCED_RESUME, *events)


@pytest.mark.parametrize(
    "acknowledgements, violations",
    [([(0, 1)], 1), ([(1, 3)], 0), ([(3, 6)], 0), ([(6, 7)], 1), ([(1, 3), (6, 7)], 1), ([(3, 6), (6, 7)], 1)],
)
def test_a_forced_resume_excuses_only_what_may_have_committed_just_before_it(tmp_path, acknowledgements, violations):
    attempts = [(*when, "committed") for when in acknowledgements]
    history = around_a_forced_resume(tmp_path, *attempts, (8, 9, "invalid"))
    assert sum(map(bool, acknowledged_finish(history))) == violations


@pytest.mark.parametrize("repeats, sure_by", [([], 6), ([(8, 9, "refused")], 6), ([(8, 9, "done")], 9)])
def test_a_call_that_spans_a_forced_resume_can_take_effect_again(tmp_path, repeats, sure_by):
    history = around_a_forced_resume(tmp_path, (3, 6, "committed"), *repeats)
    assert effect(history, history["request"], ("done", "committed")) == (3, sure_by)


@pytest.mark.parametrize(
    "first, through, said, sound",
    [("unknown", NODE, "committed", True), ("unknown", NODE, "done", False), ("refused", NODE, "committed", False),
     ("unknown", "controller:1", "committed", False)],
)
def test_only_a_survivor_may_know_that_a_repeat_has_committed(tmp_path, first, through, said, sound):
    attempts = attempt_at(5.5, 1, OLD, first), {**attempt_at(7, 1, OLD, said), "through": through}
    cut = {"type": "fault", "action": "isolate", "nodes": [NODE], "start": 6, "end": 6}
    cases = given_up_take_no_writes(history_of(tmp_path, "", *FORCED_RESUME, cut, *attempts))
    assert [not case for case in cases] == [sound]


@pytest.mark.parametrize(
    "gap, waited_s, sampled, explained",
    [
        ("tor:0 did not run for up to 800 ms", 0.8, 5, True),
        ("tor:0 did not run for up to 800 ms", 0.7, 5, False),
        ("tor:0 did not run for up to 800 ms", 0.8, 1, False),
        ("tor:0, tor:1 did not run for up to 800 ms", 0.8, 5, False),
        ("the feed of tor:0 stopped for up to 800 ms", 0.8, 5, False),
        ("tor:0 restarted", 0.8, 5, False),
    ],
)
def test_a_host_may_stand_still_only_for_as_long_as_it_was_starved(tmp_path, gap, waited_s, sampled, explained):
    samples = [
        {"type": "usage", "start": at, "end": at,
         "nodes": {"tor:0": {"pid": 7, "starved_s": starved_s}, "tor:1": {"pid": 8, "starved_s": 0}}}
        for at, starved_s in [(sampled, 0), (sampled + 2, waited_s)]
    ]
    assert explains_gap(history_of(tmp_path, "", *samples), {"start": 4, "end": 9}, gap) == explained


@pytest.mark.parametrize(
    "said, at, rival, violations",
    [("replaced", 0.6, "drain", 0), ("replaced", 1.5, "schedule", 0), ("replaced", 1.5, "pin", 1),
     ("replaced", 3, "schedule", 1), ("committed", 0.6, "drain", 1)],
)
def test_a_schedule_that_another_request_replaced_is_no_longer_under_way(tmp_path, said, at, rival, violations):
    events = [
        {"type": "request", "start": 0.1, "end": at, "request": {"id": 1, "verb": "schedule"},
         "through": "cli", "reply": {"outcome": said}, "error": ""},
        {"type": "status", "start": 0.2, "end": 0.2, "reply": {"schedule_steps_left": 1}},
        {"type": "request", "start": 0.3, "end": 0.4, "request": {"id": 2, "verb": rival},
         "reply": {"outcome": "done"}, "error": ""},
        {"type": "fault", "start": 1, "end": 1, "action": "kill", "nodes": [NODE], "leader": True},
        {"type": "fault", "start": 2, "end": 2, "action": "restart", "nodes": [NODE]},
    ]
    assert sum(map(bool, rollouts_inherited(history_of(tmp_path, "", *events)))) == violations


@pytest.mark.parametrize("through, violations", [(NODE, 0), ("controller:1", 1), ("cli", 1)])
def test_a_repeat_at_the_paused_leader_says_nothing_of_its_successor(tmp_path, through, violations):
    attempt = {"type": "request", "request": {"id": 1, "verb": "schedule"}, "through": "cli", "error": ""}
    events = [
        {**attempt, "start": 0.1, "end": 1.2, "reply": {"outcome": "committed"}},
        {"type": "status", "start": 0.2, "end": 0.2, "reply": {"schedule_steps_left": 1}},
        {"type": "fault", "start": 1, "end": 1, "action": "pause", "nodes": [NODE], "leader": True},
        {**attempt, "start": 1.3, "end": 1.9, "through": through, "reply": None},
        {"type": "fault", "start": 2, "end": 2, "action": "resume", "nodes": [NODE]},
        {**attempt, "start": 2.1, "end": 2.2, "reply": {"outcome": "done"}},
    ]
    assert sum(map(bool, rollouts_inherited(history_of(tmp_path, "", *events)))) == violations


def failed_replay(*gaps, broken=(), stranded=1):
    reply = {
        "complete": not gaps,
        "unreachable_pairs": stranded,
        "warnings": [f"the record is incomplete: {gap}" for gap in gaps],
        "broken_promises": [{"promise": promise} for promise in broken],
    }
    return {"start": 4, "end": 40, "code": 1, "reply": reply}


@pytest.mark.parametrize("stood_ms, waited_s, excused", [(1100, 1.2, True), (1100, 1, False), (800, 1.2, False)])
def test_a_starved_host_may_refuse_bytes_only_after_a_lease(tmp_path, stood_ms, waited_s, excused):
    samples = [{"type": "usage", "start": at, "end": at, "nodes": {"tor:0": {"pid": 7, "starved_s": starved_s}}}
               for at, starved_s in [(5, 0), (7, waited_s)]]
    replay = failed_replay(f"tor:0 did not run for up to {stood_ms} ms", "the ToRs accepted 1 bytes")
    assert spoilt_by_faults(history_of(tmp_path, "", *samples), replay) == excused


@pytest.mark.parametrize(
    "outages, promise, excused",
    [
        ({10: "switch:0 switch:1 switch:2 switch:3 switch:4"}, 3, True),
        ({10: "switch:0 switch:3", 10.5: "tor:1"}, 3, True),
        ({10: "switch:0 switch:1 switch:2 switch:3 switch:4"}, 1, False),
        ({10: "switch:0 switch:1 switch:2 switch:3 switch:6 switch:7"}, 3, False),
        ({10: "switch:0 switch:1 switch:2", 20: "switch:3 switch:4 switch:5"}, 3, False),
        ({0: "switch:0 switch:1 switch:2 switch:3 switch:4"}, 3, False),
        ({10: "tor:1 tor:2"}, 3, False),
        ({}, 3, False),
    ],
)
def test_a_pair_may_have_no_path_only_while_each_kind_has_lost_two_nodes(tmp_path, outages, promise, excused):
    faults = [
        {"type": "fault", "action": action, "nodes": nodes.split(), "start": at + after, "end": at + after}
        for at, nodes in outages.items() for action, after in [("kill", 0), ("restart", 1)]
    ]
    history = history_of(tmp_path, "", *faults)
    history.setup.update(tors=12, spines={"static": [0, 1, 2], "rotor": [3, 4, 5]})
    assert spoilt_by_faults(history, failed_replay(broken=[promise])) == excused
    assert not spoilt_by_faults(history, failed_replay(broken=[promise], stranded=2 * 12 * 4 + 1))


LOSSY_PORT = {"type": "bad port", "start": 2, "end": 6, "spine": 6, "tor": 0, "way": "losing packets"}


@pytest.mark.parametrize("read_at, excused", [(1, False), (3, True), (12, True), (15, False)])
def test_a_bad_port_excuses_a_dark_circuit_only_until_its_wait_is_over(tmp_path, read_at, excused):
    read = {"start": read_at, "end": read_at}
    assert may_be_set_aside(history_of(tmp_path, "", LOSSY_PORT), 6, (0, 1), read) == excused


@pytest.mark.parametrize("lost, sound", [(6e8, True), (9e8, False)])
def test_a_bad_port_excuses_only_what_its_circuits_can_have_lost(tmp_path, lost, sound):
    replay = {"type": "replay", "start": 0, "end": 9, "seconds": 8,
              "circuits": [{"spine": 6, "src": 0, "dst": 1, "up_us": 0, "down_us": 3_000_000}],
              "reply": {"bytes": {"refused": 0, "dropped": dict.fromkeys(FAULT_CAUSES, 0) | {"link_lost": lost}}}}
    assert [not case for case in drops_have_cause(history_of(tmp_path, "", LOSSY_PORT, replay))] == [sound]


@pytest.mark.parametrize("done_at, blocked, sound", [(5, 0, True), (9, 0, False), (9, 1, True)])
def test_only_a_blocked_change_excuses_a_slow_inheritance(tmp_path, done_at, blocked, sound):
    events = [
        {"type": "request", "start": 0.1, "end": done_at, "through": "cli",
         "request": {"id": 1, "verb": "schedule", "steps": [{"at_us": 0}]}, "reply": {"outcome": "done"}, "error": ""},
        *({"type": "status", "start": at, "end": at, "reply": {"schedule_steps_left": 1, "changes_blocked": blocked}}
          for at in (0.2, 7)),
        {"type": "fault", "start": 1, "end": 1, "action": "kill", "nodes": [NODE], "leader": True},
    ]
    assert [not case for case in rollouts_inherited_soon(history_of(tmp_path, "", *events))] == [sound]


def ring(*tors):
    return [list(pair) for pair in zip(tors, tors[1:] + tors[:1])]


OLDEST, OLD, NEW = ring(0, 3, 2, 1), ring(0, 1, 2, 3), ring(0, 2, 1, 3)
PART_OVER_OLD, PART_OVER_OLDEST = [[0, 2], [2, 3], [3, 0]], [[0, 2], [2, 1], [1, 0]]


def attempt_at(second, number, circuits, outcome, spine=6, at_us=0):
    steps = [{"at_us": at_us, "spine": spine, "connect": circuits}]
    return {"type": "request", "start": second, "end": second + 0.1, "reply": {"outcome": outcome}, "error": "",
            "request": {"id": number, "verb": "schedule", "steps": steps}}


def show_at(second, circuits):
    spine = {"spine": 6, "committed": circuits, "target": []}
    return {"type": "show", "start": second, "end": second + 0.1, "reply": {"spines": [spine]}}


def reads_sound(tmp_path, *events):
    pause = {**attempt_at(0, 0, [], "done"), "request": {"id": 0, "verb": "schedule pause"}}
    return [not case for case in schedules_kept(history_of(tmp_path, "", pause, *events))]


def cancelled_from(second, ending="replaced", rival="done", at_us=0):
    """NEW commits then. A second later a schedule for another spine comes, and after one more NEW is asked about."""
    return [attempt_at(second, 8, NEW, "committed", at_us=at_us), attempt_at(second + 1, 9, OLD, rival, spine=7),
            attempt_at(second + 2, 8, NEW, ending, at_us=at_us)]


@pytest.mark.parametrize(
    "seen, ending, rival, sound",
    [
        (PART_OVER_OLD, "replaced", "done", True),
        (OLD, "replaced", "done", True),
        ([[0, 2], [2, 3]], "replaced", "done", False),  # Nothing has taken a port of 3->0.
        ([[0, 3], [1, 2], [3, 0]], "replaced", "done", False),
        (PART_OVER_OLD, "done", "done", False),
        (PART_OVER_OLD, "replaced", "refused", False),
    ],
)
def test_only_a_cancelled_schedule_may_leave_part_of_a_step(tmp_path, seen, ending, rival, sound):
    events = attempt_at(1, 1, OLD, "done"), *cancelled_from(2, ending, rival), show_at(5, seen)
    assert reads_sound(tmp_path, *events) == [sound]


@pytest.mark.parametrize("at_us", [0, 400_000])
@pytest.mark.parametrize("whole_at", [2.5, 3.5])
@pytest.mark.parametrize("seen, sound", [(NEW, True), (OLD, False), (PART_OVER_OLD, False)])
def test_a_cancel_takes_nothing_from_a_step_that_was_seen_whole(tmp_path, at_us, whole_at, seen, sound):
    events = attempt_at(1, 1, OLD, "done"), *cancelled_from(2, at_us=at_us), show_at(whole_at, NEW), show_at(5, seen)
    assert reads_sound(tmp_path, *events) == [True, sound]


@pytest.mark.parametrize("seen, sound", [(OLDEST, True), (NEW, False), (OLD, False), (PART_OVER_OLDEST, False)])
def test_a_cancelled_step_does_not_come_after_a_later_schedule(tmp_path, seen, sound):
    events = attempt_at(1, 1, OLD, "done"), *cancelled_from(2, at_us=400_000), attempt_at(5, 2, OLDEST, "done")
    assert reads_sound(tmp_path, *events, show_at(6, seen)) == [sound]


def test_a_cancel_may_lie_over_a_schedule_that_was_first_sent_later(tmp_path):
    events = attempt_at(1, 1, OLDEST, "done"), attempt_at(2, 8, NEW, "unknown"), attempt_at(3, 2, OLD, "done")
    assert reads_sound(tmp_path, *events, *cancelled_from(4), show_at(7, PART_OVER_OLD)) == [True]


@pytest.mark.parametrize("seen", [OLDEST, PART_OVER_OLDEST])
@pytest.mark.parametrize("old_at, sound", [(3, True), (1.5, False), (5.5, False)])
def test_a_cancel_uncovers_only_what_a_forced_resume_may_have_brought_back(tmp_path, old_at, seen, sound):
    events = attempt_at(1, 1, OLDEST, "done"), attempt_at(old_at, 2, OLD, "done"), *FORCED_RESUME, *cancelled_from(6)
    assert reads_sound(tmp_path, *events, show_at(9, seen)) == [sound]


@pytest.mark.parametrize("seen, sound", [(PART_OVER_OLD, True), (PART_OVER_OLD[:2], False), (OLDEST, False)])
def test_a_forced_resume_brings_a_cancel_back_as_a_cancel(tmp_path, seen, sound):
    events = attempt_at(0.3, 1, OLDEST, "done"), attempt_at(0.6, 2, OLD, "done"), *cancelled_from(1), *FORCED_RESUME
    assert reads_sound(tmp_path, *events, show_at(9, seen)) == [sound]


@pytest.mark.parametrize("whole_at, sound", [(3, True), (1.5, False)])
def test_a_step_seen_whole_may_be_cancelled_if_a_forced_resume_lost_its_stages(tmp_path, whole_at, sound):
    events = attempt_at(0.5, 1, OLD, "done"), attempt_at(1, 8, NEW, "committed"), *FORCED_RESUME, *cancelled_from(6)
    assert reads_sound(tmp_path, *events, show_at(whole_at, NEW), show_at(9, PART_OVER_OLD)) == [True, sound]


def test_a_step_goes_on_if_a_forced_resume_lost_its_cancel(tmp_path):
    events = attempt_at(0.5, 1, OLD, "done"), *cancelled_from(1.5, at_us=400_000), *FORCED_RESUME
    assert reads_sound(tmp_path, *events, show_at(3.8, OLD), show_at(9, NEW)) == [True, True]


@pytest.mark.parametrize("rival, sound", [("done", True), ("refused", False)])
def test_a_schedule_whose_cancel_was_lost_may_end_as_done(tmp_path, rival, sound):
    events = attempt_at(0.5, 1, OLD, "done"), *cancelled_from(1.5, rival=rival)[:2], attempt_at(6, 8, NEW, "done")
    assert reads_sound(tmp_path, *events, *FORCED_RESUME, show_at(3, PART_OVER_OLD)) == [sound]


@pytest.mark.parametrize(
    "done_at, rival, read_at, sound",
    [(3, "done", 7, True), (1, "done", 7, False), (3, "refused", 7, False), (3, "done", 3.5, False)],
)
def test_a_schedule_whose_last_stages_were_lost_may_yet_be_cancelled(tmp_path, done_at, rival, read_at, sound):
    events = attempt_at(0.5, 1, OLD, "done"), attempt_at(done_at, 8, NEW, "done"), attempt_at(6, 9, OLD, rival, spine=7)
    assert reads_sound(tmp_path, *events, *FORCED_RESUME, show_at(read_at, PART_OVER_OLD)) == [sound]


@pytest.mark.parametrize("first_at, sound", [(3, True), (1, False)])
def test_a_repeat_cancels_only_if_a_forced_resume_may_have_lost_its_request(tmp_path, first_at, sound):
    events = attempt_at(0.5, 1, OLD, "done"), attempt_at(first_at, 9, OLD, "done", spine=7), *cancelled_from(6)
    assert reads_sound(tmp_path, *events, *FORCED_RESUME, show_at(9, PART_OVER_OLD)) == [sound]


def test_a_later_schedule_may_complete_a_cancelled_step(tmp_path):
    events = attempt_at(1, 1, OLD, "done"), *cancelled_from(2), show_at(5, PART_OVER_OLD), attempt_at(6, 2, NEW, "done")
    assert reads_sound(tmp_path, *events, show_at(7, NEW)) == [True, True]


@pytest.mark.parametrize("drained_at, sound", [(1.3, True), (0.3, False)])
def test_a_cancel_leaves_out_what_a_drain_took_from_the_earlier_wiring(tmp_path, drained_at, sound):
    drains = [{**attempt_at(drained_at + after, 0, [], "done"), "request": {"id": verb, "verb": verb, "part": [6, 0]}}
              for after, verb in [(0, "drain"), (0.2, "undrain")]]
    events = attempt_at(1, 1, OLD, "done"), *drains, *cancelled_from(2), show_at(5, [[1, 2], [2, 3]])
    assert reads_sound(tmp_path, *events) == [sound]


def job_at(second, kind):
    return {"type": kind, "start": second, "end": second + 0.1, "reply": {"outcome": "done"}, "error": "",
            "job": "a", "priority": 0, "ttl_s": 60, "pairs": [[0, 1, 60], [1, 2, 60]]}


def list_at(second, standing, pairs=()):
    return {"type": "reservations", "start": second, "end": second + 0.1, "standing": standing, "pairs": pairs}


ROLLBACK = {"type": "return", "start": 4, "end": 5}


@pytest.mark.parametrize("undoing", [FORCED_RESUME, [{**ROLLBACK, "backed_up": 2}], [ROLLBACK]])
@pytest.mark.parametrize("called_at, read_at, in_doubt", [(3, 7, True), (1, 7, False), (6, 7, False), (3, 3.5, False)])
def test_a_reservation_or_release_is_undone_only_if_it_may_be_lost(tmp_path, undoing, called_at, read_at, in_doubt):
    sound = [in_doubt and undoing != [ROLLBACK]]
    gone = history_of(tmp_path, "", *undoing, job_at(called_at, "reserve"), list_at(read_at, []))
    assert (not any(reservations_kept(gone))) == sound[0]
    events = job_at(0, "reserve"), job_at(called_at, "release"), list_at(read_at, ["a"])
    assert [not case for case in reservations_only_granted(history_of(tmp_path, "", *undoing, *events))] == sound


@pytest.mark.parametrize("gbps, wired, pinned, sound", [
    (200, [0, 1], False, False), (300, [0, 1], False, True), (200, [0, 5], False, True), (200, [0, 1], True, True),
])
def test_a_higher_priority_excuses_an_end_only_if_both_cannot_fit(tmp_path, gbps, wired, pinned, sound):
    higher = {**job_at(3, "reserve"), "job": "b", "priority": 1, "pairs": [[0, 1, gbps]]}
    shows = [show_at(at, [wired]) for at in (2, 4)]
    for show in shows:
        show["reply"]["epoch"] = 1
        for spine in show["reply"]["spines"]:
            spine["pins"] = spine["committed"] * pinned
    history = history_of(tmp_path, "", job_at(1, "reserve"), list_at(2, ["a"]), higher, list_at(4, ["b"]), *shows)
    history.setup.update(tors=8, hosts=2, spines={"demand_aware": [6, 7, 8]})
    assert any(priorities_end_no_more(history)) != sound


@pytest.mark.parametrize("node, dark, sound", [
    ("switch:6", 0, False), ("device:6:0", 0, False), ("device:6:0", 1, True), ("device:6:1", 0, True),
])
def test_a_jobs_circuit_on_dead_equipment_must_count_as_dark(tmp_path, node, dark, sound):
    read = {**list_at(4, ["a"], [{"src": 0, "dst": 2, "spines": [6]}]), "dark": dark}
    death = {"type": "fault", "start": 1, "end": 1, "action": "kill", "nodes": [node]}
    assert [not case for case in dead_circuits_counted(history_of(tmp_path, "", death, read))] == [sound]


def test_no_job_stands_before_it_asks(tmp_path):
    assert any(reservations_only_granted(history_of(tmp_path, "", list_at(1, ["a"]), job_at(2, "reserve"))))


@pytest.mark.parametrize("count", [0, 1, 2])
def test_a_job_has_all_of_its_pairs(tmp_path, count):
    pairs = [{"src": src, "dst": src + 1, "gbps": 60, "spines": [6]} for src in range(count)]
    history = history_of(tmp_path, "", job_at(1, "reserve"), list_at(2, ["a"], pairs))
    assert any(reservations_whole(history)) == (count < 2)


@pytest.mark.parametrize("first_sent, safe_until", [(1, 8), (5, 10)])
def test_a_repeated_undrain_ends_a_parts_safety_only_if_a_forced_resume_may_have_lost_it(
        tmp_path, first_sent, safe_until):
    def done(number, verb, at):
        return {"type": "request", "request": {"id": number, "verb": verb, "part": [5, None]},
                "reply": {"outcome": "done"}, "error": "", "start": at, "end": at + 0.5}

    resume = {"type": "voters", "voters": [NODE], "gone": [], "start": 3, "end": 4}
    requests = done(1, "undrain", first_sent), done(2, "drain", 6), done(1, "undrain", 8)
    history = history_of(tmp_path, "", resume, *requests)
    history.held_until = lambda _: 0
    assert safe_stretches(history) == [((5, None), 6.5, safe_until)]


def test_the_credential_writer_outlasts_an_outage_in_which_it_has_nothing_left_to_revoke(tmp_path):
    cluster = Mock()
    writer = CredentialWriter(cluster, Mock(), random.Random(1), tmp_path / "tokens")
    writer.cli_share = 1
    for outcome in ["done", "done", "unknown", *["refused"] * 8]:
        cluster.run.return_value = {"code": int(outcome != "done"), "reply": {"outcome": outcome}, "error": ""}
        writer.step()
    assert not writer.settled()
