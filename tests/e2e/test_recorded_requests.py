"""What a recording holds of a passing fault, and what may follow its waiting requests."""

import json
import signal
import subprocess
import tomllib

import pytest
from live_support import SMALL_FABRIC, wait_until
from operator_support import Rig
from test_recorded_state import BLOCKED_PIN, WAITING_DRAIN, record


class OwnScheduleIsRejected(Exception):
    pass


class RunningTorsAreDrained(Exception):
    pass


class RequestIsNeverMade(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OwnScheduleIsRejected,
                   reason="bug 3066: a recording with a waiting request rejects its rehearsal's own schedule")
@pytest.mark.parametrize("state", [WAITING_DRAIN, BLOCKED_PIN], ids=["drain", "pin"])
def test_a_rehearsals_schedule_replays_from_the_same_recording(heliostat, binary, tmp_path, state):
    record(tmp_path, state, gbps=100)
    heliostat("rehearse", "--from", "rec", "--out", "r")
    again = subprocess.run([binary, "rehearse", "--from", "rec", "--schedule", "r/schedule.jsonl", "--out", "again"],
                           cwd=tmp_path, capture_output=True, text=True, timeout=300)
    if "rejected the schedule" in again.stderr:
        raise OwnScheduleIsRejected(again.stderr)
    assert again.returncode == 0, again.stderr


@pytest.mark.xfail(strict=True, raises=RunningTorsAreDrained,
                   reason="bug 3067: a host that is back before the trace begins is recorded as drained")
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
    if drains:
        raise RunningTorsAreDrained(drains)


@pytest.mark.xfail(strict=True, raises=RequestIsNeverMade,
                   reason="bug 3068: with --from and no majority from the start, a faults file's drain is never sent")
def test_a_drain_without_a_majority_is_refused_in_a_rehearsal_from_a_recording(heliostat, tmp_path):
    record(tmp_path, gbps=10)
    (tmp_path / "f.toml").write_text(
        "".join(f'[[fault]]\nat_ms = 0\naction = "kill"\ntarget = "controller:{index}"\n' for index in (0, 1))
        + '[[fault]]\nat_ms = 100\naction = "drain"\nspine = 6\n')
    done = heliostat("rehearse", "--from", "rec", "--faults", "f.toml", "--engine", "full", "--out", "r", "--json")
    (drain,) = json.loads(done.stdout)["drains"]
    if drain["outcome"] != "refused":
        raise RequestIsNeverMade(drain)
