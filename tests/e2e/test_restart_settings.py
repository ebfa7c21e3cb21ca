"""`cluster restart` after an edit that leaves old and new processes unable to work together."""

import signal
import subprocess

import pytest
from live_support import SMALL_FABRIC, pids, wait_until

DUPLEX = SMALL_FABRIC.replace("spines = 2", "spines = 2\nduplex = true")
EDITS = {
    "quiet": (SMALL_FABRIC + "lease_ms = 3000\nquiet_after_ms = 2500\n", {"quiet_after_ms": 250}),
    "reports": (SMALL_FABRIC.replace("= 400", "= 2000") + "report_period_us = 500000\n",
                {"report_period_us": 10000, "stale_after_ms": 400}),
    "duplex": (DUPLEX, {"duplex": False}),
}


@pytest.mark.parametrize("name", EDITS)
def test_under_traffic_nothing_restarts_until_it_is_forced(heliostat, start, tmp_path, name):
    fabric, edit = EDITS[name]
    rig = start(fabric)
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,duration_us\n0,0,5,{10**11},{100 * 10**6}\n")
    replay = subprocess.Popen([rig.binary, "replay", "t.csv"], cwd=tmp_path)
    rig.started[replay.pid] = replay
    wait_until(lambda: any(rig.curl("/v1/live").body["bytes"]["delivered"].values()))
    rig.edit_fabric(**edit)
    error = heliostat("cluster", "restart", "--timeout-s", 5, status=1).stderr
    assert next(iter(edit)) in error and "--force" in error and pids(rig.folder) == rig.pids
    heliostat("cluster", "restart", "--force")
    assert not set(pids(rig.folder).values()) & set(rig.pids.values())
    heliostat("schedule", "pin", 6, 1, 2)


def test_an_idle_cluster_restarts_all_at_once(heliostat, start):
    fabric, edit = EDITS["reports"]
    rig = start(fabric)
    rig.edit_fabric(**edit)
    assert "at once" in heliostat("cluster", "restart").stdout
    rig.healthy()


def test_status_names_a_process_that_cannot_work_with_the_leader(start):
    rig = start(DUPLEX)
    rig.edit_fabric(duplex=False)
    for replica in range(3):
        rig.signal(f"controller:{replica}", signal.SIGKILL)
    rig.status_when(lambda status: any("duplex" in each and "collector:0" in each for each in status["troubles"]))
