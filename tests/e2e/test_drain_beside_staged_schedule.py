"""A drain that still has a circuit to move when a staged schedule begins."""

import json
import subprocess

import pytest
from live_support import wait_until
from operator_support import connect


def test_the_drain_ends_once_its_traffic_has(rig, tmp_path):
    (tmp_path / "load.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,9000000000000,120000000\n")
    with subprocess.Popen([rig.binary, "replay", "load.csv"], cwd=tmp_path, stdout=subprocess.DEVNULL) as replay:
        try:
            wait_until(lambda: {(6, 0, 1), (7, 0, 1)} <= rig.circuits("lit"))
            rig.post("/v1/drain?spine=6&timeout=0.5")
            steps = [connect(7, [4, 5 + step % 2], at_us=step * 200_000) for step in range(600)]
            (tmp_path / "plan").write_text("\n".join(map(json.dumps, [{"version": 1, "staged": True}, *steps])))
            rig.curl("/v1/schedule", "--data-binary", "@plan", "--max-time", "1")
            rig.status_when(lambda status: status["schedule_steps_left"])
            if (6, 0, 1) not in rig.circuits("committed"):
                pytest.skip("a starved host reported no traffic, so the drain ended early")
        finally:
            replay.kill()
    assert rig.post("/v1/drain?spine=6&timeout=20").body["outcome"] == "done"
    assert rig.status_when(bool)["schedule_steps_left"]
