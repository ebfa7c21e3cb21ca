"""A forced leader that was given up comes back."""

import os
import shutil
import signal
import subprocess
import time

from live_support import SMALL_FABRIC, wait_until
from test_rival_resumes import SURVIVORS, SWITCHES, force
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


def give_up_a_majority_and_silence_a_switch(rig, before_the_resume):
    """Leaves controller 0, which was forced alone, and switch 7 paused, and switch 6 dead."""
    rig.healthy()
    unedited = (rig.folder / "cluster.toml").read_text()
    rig.kill(*SURVIVORS)
    before_the_resume()
    force(rig, 1, 2)
    pin(rig, 6, 0, 1)
    for name in ["controller:0", "switch:7"]:
        rig.signal(name, signal.SIGSTOP)
    rig.kill("switch:6")
    (rig.folder / "cluster.toml").write_text(unedited)


def expect_refusal_and_then_the_survivor(rig, refusal):
    rig.status_when(lambda status: status["leader"] in (1, 2))
    command = [rig.binary, "schedule", "pin", "6", "2", "3", "--cluster", rig.folder]
    assert subprocess.run(command, capture_output=True).returncode != 0
    rig.status_when(lambda status: refusal in status["refusal"])
    for name in ["controller:0", "switch:7"]:
        rig.signal(name, signal.SIGCONT)
    assert rig.status_when(lambda status: status["leader"] == 0)["pins"] == 1


def test_a_switch_that_is_put_back_from_a_copy_does_not_speak_for_replicas_that_were_given_up(rig, tmp_path):
    data = rig.folder / "data" / "switch-6"
    give_up_a_majority_and_silence_a_switch(rig, lambda: shutil.copytree(data, tmp_path / "copy"))
    witnesses = [name for name in rig.pids if name not in ["controller:0", *SURVIVORS, "switch:6", "switch:7"]]
    rig.kill(*witnesses)
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "copy", data)
    start_nodes(rig, "switch:6", *SURVIVORS)
    expect_refusal_and_then_the_survivor(rig, "has a copy of it")


def test_a_restarted_collector_stops_replicas_that_a_rolled_back_switch_accepts(rig, tmp_path):
    data = rig.folder / "data" / "switch-6"
    # Links bring back the very files, as a snapshot of the disk would.
    give_up_a_majority_and_silence_a_switch(rig, lambda: shutil.copytree(data, tmp_path / "old", copy_function=os.link))
    collectors = [name for name in rig.pids if name.startswith("collector")]
    rig.kill(*collectors)
    shutil.rmtree(data)
    (tmp_path / "old").rename(data)
    start_nodes(rig, *collectors, "switch:6", *SURVIVORS)
    expect_refusal_and_then_the_survivor(rig, "has heard the successor")


def test_collectors_remember_a_new_log_though_they_have_heard_the_old_one_since(rig, tmp_path):
    def data(name):
        return rig.folder / "data" / name.replace(":", "-")

    def await_refusal():
        rig.status_when(lambda status: "has heard the successor" in status["refusal"])

    replicas, collectors = ["controller:0", *SURVIVORS], ["collector:0", "collector:1"]
    rig.healthy()
    rig.heliostat("credential", "issue", "old", "--out", "old.token")
    rig.kill(*replicas)
    for name in replicas:
        data(name).rename(tmp_path / name)
    start_nodes(rig, *replicas)
    force(rig, 3, 4)
    pin(rig, 6, 0, 1)
    rig.heliostat("credential", "issue", "successor", "--out", "successor.token")
    kept = data(collectors[0]) / "keyring"
    wait_until(lambda: b"successor" in kept.read_bytes())

    rig.kill(*replicas, *SWITCHES)
    for name in [*replicas, *SWITCHES]:
        shutil.rmtree(data(name))
    for name in replicas:
        (tmp_path / name).rename(data(name))
    start_nodes(rig, *replicas, *SWITCHES)
    await_refusal()
    wait_until(lambda: b"successor" not in kept.read_bytes())

    rig.kill(*replicas, *collectors)
    start_nodes(rig, *collectors, *replicas)
    await_refusal()
    rig.heliostat("schedule", "pin", 6, 2, 3, status=1)
