"""A step that still has a circuit to remove when a staged schedule begins."""

import json
import subprocess
import time

import pytest
from live_support import wait_until
from operator_support import connect, schedule


class NeverRemovedError(Exception):
    pass


TOO_BRIEF = pytest.mark.xfail(reason="bug 387: no planner lasts long enough", strict=True, raises=NeverRemovedError)


@pytest.mark.parametrize("gap_ms", [pytest.param(1100, marks=TOO_BRIEF), 2500])
def test_the_circuit_goes_once_its_traffic_has(rig, tmp_path, gap_ms):
    (tmp_path / "load.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,9000000000000,120000000\n")
    with subprocess.Popen([rig.binary, "replay", "load.csv"], cwd=tmp_path, stdout=subprocess.DEVNULL) as replay:
        try:
            wait_until(lambda: {(6, 0, 1), (7, 0, 1)} <= rig.circuits("lit"))
            rig.post("/v1/schedule?timeout=0.5", schedule({"at_us": 0, "spine": 6, "disconnect": [[0, 1]]}))
            steps = [connect(7, [4, 5 + step % 2], at_us=step * gap_ms * 1000) for step in range(200)]
            (tmp_path / "plan").write_text("\n".join(map(json.dumps, [{"version": 1, "staged": True}, *steps])))
            rig.curl("/v1/schedule", "--data-binary", "@plan", "--max-time", "1")
            rig.status_when(lambda status: status["schedule_steps_left"])
            if (6, 0, 1) not in rig.circuits("committed"):
                pytest.skip("a starved host reported no traffic, so the step ended early")
        finally:
            replay.kill()
    left = rig.status_when(lambda status: status["schedule_steps_left"])["schedule_steps_left"]
    while (6, 0, 1) in rig.circuits("committed"):
        if rig.status_when(lambda status: status["schedule_steps_left"])["schedule_steps_left"] < left - 10:
            raise NeverRemovedError
        time.sleep(0.1)
