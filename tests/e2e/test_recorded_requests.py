"""What a recording holds of a passing fault, and what may follow its waiting requests."""

import json
import signal
import subprocess
import tomllib

import pytest
from jobs_support import rows_of
from live_support import SMALL_FABRIC, wait_until
from operator_support import Rig, connect, schedule
from test_recorded_state import BLOCKED_PIN, WAITING_DRAIN, both_engines, job_on, lit_at, record


@both_engines
@pytest.mark.parametrize("state", [WAITING_DRAIN, BLOCKED_PIN, job_on(6) + WAITING_DRAIN],
                         ids=["drain", "pin", "job"])
def test_a_rehearsals_schedule_replays_from_the_same_recording(heliostat, tmp_path, state, engine):
    def circuits(out, *more):
        heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", out, *more)
        return sorted([int(row[key]) for key in ("spine", "src", "dst", "up_us", "down_us")]
                      for row in rows_of(tmp_path / out / "circuits.csv") if row["up_us"])

    def lit_in(circuits, ms):
        return [ends for *ends, up_us, down_us in circuits if up_us <= ms * 1000 < down_us]

    record(tmp_path, state, gbps=100)
    first, again = circuits("r"), circuits("again", "--schedule", "r/schedule.jsonl")
    assert [each[:3] for each in again] == [each[:3] for each in first]
    for ms in 0, 200, 399:
        assert lit_in(again, ms) == lit_in(first, ms)


@both_engines
def test_a_rehearsals_schedule_replays_beside_a_job_with_little_time_left(heliostat, tmp_path, engine):
    """Bug 3283."""
    record(tmp_path, job_on(6, ttl_ms=50))
    (tmp_path / "rec/trace.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,9,25000000000,400000\n")
    heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", "r")
    heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", "again", "--schedule", "r/schedule.jsonl")
    assert lit_at(tmp_path, 399) >= {(6, 0, 1), (7, 0, 9)}


class DrainTurnedDown(AssertionError):
    pass


@both_engines
@pytest.mark.xfail(strict=True, raises=DrainTurnedDown, reason="bug 3283: no circuit makes way for the job's move")
def test_a_replay_keeps_a_recorded_drain_whose_job_needs_another_circuits_port(heliostat, tmp_path, engine):
    def outcome(out, *more):
        done = heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", out, "--json", *more)
        return json.loads(done.stdout)["drains"][0]["outcome"]

    record(tmp_path, job_on(6) + WAITING_DRAIN, gbps=10)
    (tmp_path / "rec/wiring.jsonl").write_text(schedule(connect(6, (0, 1)), connect(7, (0, 2))))
    assert outcome("r") == "done"
    if (again := outcome("again", "--schedule", "r/schedule.jsonl")) == "invalid":
        raise DrainTurnedDown
    assert again == "done"


def test_a_host_that_is_heard_throughout_is_not_recorded_as_drained(heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text(SMALL_FABRIC)
    heliostat("up", "--fabric", "f.toml", "--tor-hosts", 4, "--no-restart")
    try:
        rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
        rig.signal("tor:3", signal.SIGSTOP)
        rig.status_when(lambda status: status["stale"])
        command = [binary, "record", "--seconds", "1", "--out", "rec", "--json"]
        with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as recorder:
            wait_until((tmp_path / "rec").exists)
            rig.signal("tor:3", signal.SIGCONT)
            facts = json.load(recorder.stdout)
    finally:
        heliostat("down")
    drains = tomllib.loads((tmp_path / "rec/state.toml").read_text()).get("drain", [])
    assert facts["unheard_share"] == 0
    assert drains == []


@pytest.mark.parametrize("state", ["", BLOCKED_PIN], ids=["plain", "pin"])
def test_a_drain_without_a_majority_is_refused_in_a_rehearsal_from_a_recording(heliostat, tmp_path, state):
    record(tmp_path, state, gbps=10)
    (tmp_path / "f.toml").write_text(
        "".join(f'[[fault]]\nat_ms = 0\naction = "kill"\ntarget = "controller:{index}"\n' for index in (0, 1))
        + '[[fault]]\nat_ms = 100\naction = "drain"\nspine = 6\n')
    done = heliostat("rehearse", "--from", "rec", "--faults", "f.toml", "--engine", "full", "--out", "r", "--json")
    (drain,) = json.loads(done.stdout)["drains"]
    assert drain["outcome"] == "refused"


@both_engines
def test_a_schedule_puts_back_a_recorded_circuit_that_it_displaced(heliostat, tmp_path, engine):
    (tmp_path / "rec").mkdir()
    for name, text in {
        "rec/settings.toml": "tors = 16\n",
        "rec/state.toml": "version = 1\n",
        "rec/wiring.jsonl": '{"version": 1}\n{"at_us": 0, "spine": 48, "connect": [[0, 1]]}\n',
        "rec/trace.csv": "start_us,src,dst,bytes,duration_us\n0,0,1,1000000000,300000\n",
        "s.jsonl": '{"version": 1, "staged": true}\n{"at_us": 50000, "spine": 48, "connect": [[2, 1]]}\n'
                   '{"at_us": 100000, "spine": 48, "connect": [[0, 1]]}\n',
    }.items():
        (tmp_path / name).write_text(text)
    heliostat("rehearse", "--from", "rec", "--schedule", "s.jsonl", "--engine", engine, "--out", "r")
    assert [row["src"] for row in rows_of(tmp_path / "r/circuits.csv")] == ["0", "2", "0"]
