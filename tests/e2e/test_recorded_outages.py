"""A recording says that pairs had no path only if their switches were down at the same time."""

import json
import signal
import subprocess
import time
from contextlib import contextmanager

from live_support import wait_until, write_inputs
from operator_support import Rig

STATIC_AND_ROTOR = [f"switch:{spine}" for spine in range(6)]


@contextmanager
def replaying(rig, seconds):
    """Enters once the trace plays, and leaves when the results are written."""
    write_inputs(rig.folder.parent, seconds)
    with subprocess.Popen([rig.binary, "replay", "t.csv", "--out", "r"], cwd=rig.folder.parent) as replay:
        try:
            wait_until(lambda: rig.metric("tor:0", "delivered_bytes_total"))
            yield replay
        finally:
            replay.send_signal(signal.SIGCONT)


def unreachable_pairs(folder):
    return json.loads((folder / "r/summary.json").read_text())["unreachable_pairs"]


def test_switches_that_restart_in_turn_while_the_recorder_stalls_cut_no_pair_off(heliostat, binary, local, tmp_path):
    with replaying(Rig(heliostat, binary, local), 4) as replay:
        replay.send_signal(signal.SIGSTOP)
        heliostat("cluster", "restart", *STATIC_AND_ROTOR)
    assert unreachable_pairs(tmp_path) == 0


def test_switches_that_die_together_cut_every_pair_off(rig, tmp_path):
    with replaying(rig, 4):
        rig.kill(*STATIC_AND_ROTOR)
    assert unreachable_pairs(tmp_path) == 16 * 15


def test_so_do_switches_that_fall_silent_together_while_the_recorder_stalls(rig, tmp_path):
    """Bug 2810."""
    with replaying(rig, 4) as replay:
        replay.send_signal(signal.SIGSTOP)
        for node in STATIC_AND_ROTOR:
            rig.signal(node, signal.SIGRTMIN + 1)
        rig.status_when(lambda status: status["unreachable_pairs"] == 16 * 15)
        time.sleep(0.3)
        for node in STATIC_AND_ROTOR:
            rig.signal(node, signal.SIGRTMIN + 2)
        rig.status_when(lambda status: status["unreachable_pairs"] == 0)
    assert unreachable_pairs(tmp_path) == 16 * 15
