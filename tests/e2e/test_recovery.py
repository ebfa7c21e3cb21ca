"""Each runbook of docs/recovery.md: a test brings about its symptom, and follows it to the letter."""

import os
import re
import shutil
import signal
import subprocess

import pytest
from conftest import ROOT
from live_support import wait_until
from manual import as_pattern

RUNBOOKS = dict(re.findall(r"(?ms)^## (.*?)\n(.*?)(?=^## |\Z)", (ROOT / "docs" / "recovery.md").read_text()))


def after_a_power_cut(rig):
    rig.cut_power("controller:0", "controller:1", "controller:2")
    rig.start("controller:0")
    rig.start("controller:1")


def after_a_forced_resume_that_lost_an_epoch(rig):
    rig.status_when(lambda status: {each["epoch"] for each in status["replicas"]} == {status["epoch"]})
    rig.kill("controller:0")
    rig.status_when(lambda status: status["accepting_schedules"])
    rig.heliostat("schedule", "pin", 6, 0, 9)
    rig.kill("controller:1", "controller:2")
    rig.start("controller:0")
    rig.status_when(lambda status: "force-resume" in status["refusal"])
    rig.heliostat("replica", "force-resume", 1, 2)


def after_a_restart_without_half_of_the_switches(rig):
    rig.kill("controller:0", "controller:1", "controller:2", "switch:7")
    rig.start("controller:0")
    rig.start("controller:1")


def with_a_hung_disk(rig):
    for name in ["log-0", "log-1"]:  # A write waits for ever to open a pipe that nobody reads.
        os.mkfifo(rig.folder / "pipe")
        os.replace(rig.folder / "pipe", rig.folder / "data" / "controller-2" / name)
    rig.status_when(lambda status: status["accepting_schedules"] and status["leader"] != 2)


def with_new_credentials(rig):
    rig.heliostat("down")
    old = rig.folder.rename(rig.folder.with_name("old"))
    rig.heliostat("up", "--fabric", "f.toml")
    rig.heliostat("down")
    shutil.copytree(old / "data", rig.folder / "data", dirs_exist_ok=True)


def with_two_empty_disks(rig):
    rig.heliostat("down")
    for name in ["controller-0", "controller-1"]:
        shutil.rmtree(rig.folder / "data" / name)


SYMPTOMS = {
    "Most data folders are empty": with_two_empty_disks,
    "A replica is still missing after a power cut": after_a_power_cut,
    "The controller has halted": after_a_forced_resume_that_lost_an_epoch,
    "The replicas have restarted, and half of the switches are down": after_a_restart_without_half_of_the_switches,
    "A disk hangs": with_a_hung_disk,
    "A replica refuses its data folder": with_new_credentials,
    "A spine is cut off": lambda rig: rig.signal("switch:0", signal.SIGRTMIN + 1),
}


@pytest.mark.parametrize("title", RUNBOOKS)
def test_the_runbook_works(rig, binary, tmp_path, title):
    def says(command, expected):
        env = {**os.environ, "PATH": f"{binary.parent}:{os.environ['PATH']}"}
        done = subprocess.run(["bash", "-c", command], cwd=tmp_path, env=env, capture_output=True, text=True)
        print(done.stdout + done.stderr)
        return re.search(f"(?m)^{as_pattern(expected)}$", done.stdout + done.stderr)

    rig.healthy()
    SYMPTOMS[title](rig)
    steps = re.findall(r"(?m)^\$ (.*)\n(.*)", RUNBOOKS[title])
    assert steps
    for command, expected in steps:
        if command == "heliostat status":  # Only looking may be repeated.
            wait_until(lambda: says(command, expected), 60)
        else:
            assert says(command, expected), command
