"""`cluster restart` beside traffic. tests/sim/restart_test.cpp counts the bytes, in virtual time."""

import os
import signal
import subprocess
from contextlib import contextmanager

from live_support import pids, wait_until
from operator_support import Rig, connect, schedule

LINK_BYTES_A_SECOND = 50 * 10**9


@contextmanager
def sending(rig, links):
    """ToR 0 sends ToR 9 so many links' worth."""
    trace = f"start_us,src,dst,bytes,duration_us\n0,0,9,{int(links * LINK_BYTES_A_SECOND * 300)},300000000\n"
    (rig.folder.parent / "t.csv").write_text(trace)
    with subprocess.Popen([rig.binary, "replay", "t.csv"], cwd=rig.folder.parent) as replay:
        try:
            wait_until(lambda: rig.metric("tor:0", "accepted_bytes_total"))
            yield
        finally:
            replay.kill()


def test_a_switch_that_is_needed_is_restarted_only_by_force(heliostat, binary, local):
    rig = Rig(heliostat, binary, local)
    with sending(rig, 7):
        wait_until(lambda: len(rig.circuits("lit")) == 2)
        refusal = heliostat("cluster", "restart", "switch:6", "--timeout-s", 3, status=1).stderr
        assert "ToR 0 does not fit" in refusal and "--force" in refusal
        assert pids(local)["switch:6"] == rig.pids["switch:6"]
        heliostat("cluster", "restart", "switch:6", "--force")
        assert pids(local)["switch:6"] != rig.pids["switch:6"]


def test_scheduled_and_pinned_circuits_come_back_and_no_drain_is_left(heliostat, binary, local, tmp_path):
    rig = Rig(heliostat, binary, local)
    (tmp_path / "s.jsonl").write_text(schedule(connect(6, [0, 9])))
    heliostat("schedule", "apply", "s.jsonl")
    heliostat("schedule", "pin", 6, 1, 2)
    with sending(rig, 0.5):
        heliostat("cluster", "restart", "switch:6", "--timeout-s", 60)
        assert rig.circuits("committed") == {(6, 0, 9), (6, 1, 2)} and rig.json("status")["drains"] == []
        wait_until(lambda: rig.circuits("lit") == {(6, 0, 9), (6, 1, 2)})


def test_a_node_that_is_named_twice_is_restarted_once(heliostat, local):
    printed = heliostat("cluster", "restart", "switch:1", "switch:0", "switch:1", "--timeout-s", 60).stdout
    assert [line.split()[0] for line in printed.splitlines()] == ["switch:1", "switch:0"]


def test_a_process_that_is_drained_and_off_is_left_out_unless_it_is_named(heliostat, local):
    heliostat("drain", "--spine", 7)
    before = pids(local)
    os.kill(before["switch:7"], signal.SIGSTOP)
    assert "switch:7 is drained" in heliostat("cluster", "restart", "switch", "--timeout-s", 60).stderr
    assert {name for name, pid in pids(local).items() if pid != before[name]} == {f"switch:{n}" for n in range(7)}
    assert "switch:7" in heliostat("cluster", "restart", "switch:7", "--timeout-s", 1, status=1).stderr
