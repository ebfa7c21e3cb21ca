"""A replica that was forced alone while the switches were off, was then given up, and comes back."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from live_support import wait_until

SURVIVORS = ["controller:1", "controller:2"]
SWITCHES = ["switch:6", "switch:7"]
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def start(rig, *names):
    for name in names:
        rig.start(name)


def force(rig, *gone):
    command = [rig.binary, "replica", "force-resume", *map(str, gone), "--cluster", rig.folder]
    wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0)


def force_both_sides(rig, monkeypatch, environment, resumes_alone=1):
    """Leaves replica 0 paused, and a pin in the survivors' log. Only replica 0 has that environment."""
    rig.healthy()
    unedited = (rig.folder / "cluster.toml").read_text()
    rig.cut_power(*SURVIVORS, *SWITCHES)
    for _ in range(resumes_alone):
        rig.cut_power("controller:0")
        with monkeypatch.context() as patch:
            for name, value in environment.items():
                patch.setenv(name, value)
            rig.start("controller:0")
        # No switch can say that the spares were never voters, or shut anyone out. The word is untrue.
        force(rig, 1, 2, 3, 4, "--destroyed")
        rig.status_when(lambda status: status["leader"] == 0)
    rig.signal("controller:0", signal.SIGSTOP)
    (rig.folder / "cluster.toml").write_text(unedited)
    start(rig, *SURVIVORS, *SWITCHES)
    force(rig, 0)
    rig.status_when(lambda status: status["accepting_schedules"])
    rig.heliostat("schedule", "pin", 6, 0, 1)


@pytest.mark.skipif(FAKETIME is None, reason="needs libfaketime")
def test_a_wrong_date_does_not_make_a_forced_resume_keep_the_log_that_was_given_up(rig, monkeypatch):
    ahead = {"LD_PRELOAD": str(FAKETIME), "FAKETIME": "+3600", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    force_both_sides(rig, monkeypatch, ahead)
    rig.cut_power("controller:0", *SURVIVORS, *SWITCHES)
    start(rig, "controller:0", *SURVIVORS)
    wait_until(lambda: all(rig.metric(name, "controller_leading") == 0 for name in ["controller:0", *SURVIVORS]))
    command = [rig.binary, "replica", "force-resume", "3", "4", "--cluster", rig.folder]
    refused = subprocess.run(command, capture_output=True).returncode != 0  # It may wait for the switches.
    start(rig, *SWITCHES)
    if refused:
        force(rig)
    assert rig.status_when(lambda status: status["leader"] is not None)["pins"] == 1


def test_commands_pass_over_a_leader_that_was_given_up(rig, monkeypatch):
    force_both_sides(rig, monkeypatch, {}, resumes_alone=2)  # So that its generation is the higher.
    rig.signal("controller:0", signal.SIGCONT)
    wait_until(lambda: rig.metric("controller:0", "controller_leading"))
    for _ in range(10):
        for name in SURVIVORS:  # For a moment, so that replica 0 answers first.
            rig.signal(name, signal.SIGSTOP)
        command = subprocess.Popen([rig.binary, "schedule", "pause", "--cluster", rig.folder])
        time.sleep(0.1)
        for name in SURVIVORS:
            rig.signal(name, signal.SIGCONT)
        assert command.wait() == 0


@pytest.mark.parametrize("blank_switch", [False, True])
def test_given_up_replicas_without_a_leader_do_not_call_a_lost_request_committed(rig, blank_switch):
    pin = ["schedule", "pin", 6, 0, 1, "--request-id", 41]
    rig.healthy()
    rig.cut_power("controller:2")
    rig.status_when(lambda status: status["accepting_schedules"] and status["leader"] != 2)
    rig.heliostat(*pin)
    rig.kill("controller:1")
    rig.status_when(lambda status: status["leader"] is None)
    wait_until(lambda: rig.json(*pin, status=1)["outcome"] == "committed")
    wait_until(lambda: rig.post("/v1/pin?spine=6&src=0&dst=1&request_id=41").body["outcome"] == "committed")

    rig.signal("controller:0", signal.SIGSTOP)
    rig.start("controller:2")
    force(rig, 0, 1)
    assert rig.status_when(lambda status: status["leader"] == 2)["pins"] == 0
    wait_until(lambda: "halted" in rig.json("status")["refusal"])  # The switches have heard it.
    rig.heliostat("replica", "clear-halt")
    rig.kill("controller:2")
    if blank_switch:
        rig.kill("switch:6")
        shutil.rmtree(rig.folder / "data" / "switch-6")
        rig.start("switch:6")
        wait_until(lambda: rig.curl("/metrics", node="switch:6", holder="viewer").code == 200)
    rig.signal("controller:0", signal.SIGCONT)
    assert rig.json(*pin, status=1)["outcome"] == "unknown"


def test_a_wait_passes_over_a_leader_that_was_given_up(rig, monkeypatch):
    force_both_sides(rig, monkeypatch, {}, resumes_alone=2)
    rig.signal("controller:0", signal.SIGCONT)
    rig.status_when(lambda status: status["other_leaders"] and status["accepting_schedules"])
    rig.signal("collector:0", signal.SIGSTOP)  # So that the wait cannot end before replica 0 has answered.
    wait = [rig.binary, "cluster", "wait", "--timeout-s", "15", "--cluster", rig.folder]
    waiting = subprocess.Popen(wait, stderr=subprocess.PIPE, text=True)
    time.sleep(5)
    rig.signal("collector:0", signal.SIGCONT)
    error = waiting.communicate()[1]
    assert waiting.returncode == 0, error


def test_a_replay_takes_no_settings_from_it(rig, monkeypatch, tmp_path):
    force_both_sides(rig, monkeypatch, {}, resumes_alone=2)
    unedited = (rig.folder / "fabric.toml").read_text()
    (tmp_path / "greedy.toml").write_text(unedited.replace('"adaptive"', '"greedy"'))
    rig.heliostat("fabric", "apply", "greedy.toml")
    (rig.folder / "fabric.toml").write_text(unedited)
    rig.signal("controller:0", signal.SIGCONT)
    rig.status_when(lambda status: status["other_leaders"] and status["accepting_schedules"])
    rig.heliostat("trace", "generate", "drift", "--tors", 16, "--seconds", 1, "--out", "drift.csv")
    for name in SURVIVORS:  # For a moment, so that replica 0 answers first.
        rig.signal(name, signal.SIGSTOP)
    replay = subprocess.Popen([rig.binary, "replay", "drift.csv", "--out", "r"], cwd=tmp_path)
    time.sleep(0.1)
    for name in SURVIVORS:
        rig.signal(name, signal.SIGCONT)
    assert replay.wait() == 0
    assert 'policy = "greedy"' in (tmp_path / "r/settings.toml").read_text()
