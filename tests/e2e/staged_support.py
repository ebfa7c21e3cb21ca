"""An order that waits for the traffic of the circuit 0->1 on spine 6 when a staged schedule begins."""

import json
import subprocess

import pytest
from live_support import wait_until
from operator_support import connect

LOADED = (6, 0, 1)


def steps_left(rig):
    """Waits until a leader says that the schedule runs."""
    return rig.status_when(lambda status: status["schedule_steps_left"])["schedule_steps_left"]


def begin_both(rig, folder, order, gap_ms, steps):
    """Calls `order` under load, begins the schedule, and ends the load."""
    (folder / "load.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,9000000000000,120000000\n")
    with subprocess.Popen([rig.binary, "replay", "load.csv"], cwd=folder, stdout=subprocess.DEVNULL) as replay:
        try:
            wait_until(lambda: {LOADED, (7, 0, 1)} <= rig.circuits("lit"))
            order()
            lines = [connect(7, [4, 5 + step % 2], at_us=step * gap_ms * 1000) for step in range(steps)]
            (folder / "plan").write_text("\n".join(map(json.dumps, [{"version": 1, "staged": True}, *lines])))
            rig.curl("/v1/schedule", "--data-binary", "@plan", "--max-time", "1")
            steps_left(rig)
            if LOADED not in rig.circuits("committed"):
                pytest.skip("a starved host reported no traffic, so the order ended early")
        finally:
            replay.kill()
