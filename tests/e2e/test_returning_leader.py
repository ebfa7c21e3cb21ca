"""A forced leader that was given up comes back."""

import shutil
import signal
import subprocess
import time

from live_support import SMALL_FABRIC, wait_until
from test_rival_resumes import SURVIVORS, force
from test_rival_resumes import start as start_nodes


def pin(rig, *circuit):
    def done():
        subprocess.run([rig.binary, "replica", "clear-halt", "--cluster", rig.folder], capture_output=True)
        command = [rig.binary, "schedule", "pin", *map(str, circuit), "--cluster", rig.folder]
        return subprocess.run(command, capture_output=True).returncode == 0

    wait_until(done)


def test_switches_stay_with_the_survivors_when_a_leader_that_was_given_up_returns(start):
    rig = start(SMALL_FABRIC.replace("spines = 2", "spines = 3"), "--no-restart")
    rig.healthy()
    unedited = (rig.folder / "cluster.toml").read_text()
    rig.cut_power(*SURVIVORS, "switch:8")
    for _ in range(2):  # So that its generation is the higher. After one, that is a matter of chance.
        rig.cut_power("controller:0")
        rig.start("controller:0")
        force(rig, 1, 2, 3, 4)
        pin(rig, 6, 0, 1)
    rig.signal("controller:0", signal.SIGSTOP)
    rig.kill("switch:6", "switch:7")
    shutil.rmtree(rig.folder / "data" / "switch-6")
    (rig.folder / "cluster.toml").write_text(unedited)
    for name in [*SURVIVORS, "switch:6", "switch:8"]:
        rig.start(name)
    force(rig, 0, 3, 4)
    pin(rig, 6, 2, 3)

    rig.signal("controller:0", signal.SIGCONT)
    time.sleep(3)
    pin(rig, 6, 4, 5)
    assert (6, 2, 3) in rig.circuits("pins")


def test_a_forced_leader_that_was_given_up_confirms_nothing_while_the_next_resume_waits(rig):
    def succeeds(*words):
        return subprocess.run([rig.binary, *map(str, words), "--cluster", rig.folder]).returncode == 0

    rig.healthy()
    unedited = (rig.folder / "cluster.toml").read_text()
    rig.cut_power(*SURVIVORS)
    force(rig, 1, 2)
    wait_until(lambda: succeeds("schedule", "pin", 6, 0, 1))
    rig.signal("controller:0", signal.SIGSTOP)
    rig.kill("switch:7")
    (rig.folder / "cluster.toml").write_text(unedited)
    start_nodes(rig, *SURVIVORS)
    force(rig, 0, 3, 4)
    time.sleep(2)
    for name in [*SURVIVORS, "switch:6"]:
        rig.signal(name, signal.SIGSTOP)
    rig.start("switch:7")
    rig.signal("controller:0", signal.SIGCONT)
    time.sleep(2)
    confirmed = succeeds("schedule", "pin", 7, 4, 5)
    for name in [*SURVIVORS, "switch:6"]:
        rig.signal(name, signal.SIGCONT)
    time.sleep(2)
    assert not confirmed
