"""Supervisors start a spare when the leader calls it, and whenever it is a voter."""

import shutil

from live_support import SMALL_FABRIC, pids, wait_until
from operator_support import Rig, delete_memos


def voters(status):
    return [replica["id"] for replica in status["replicas"]]


def test_a_spare_replaces_a_dead_voter_and_outlasts_a_power_cut(heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text(SMALL_FABRIC.replace("[consensus]", "[consensus]\nreplace_after_ms = 8000"))
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
    try:
        assert "controller:3" not in rig.pids
        rig.kill("controller:0")
        status = rig.status_when(lambda status: status["healthy"] and 0 not in voters(status))
        spare = voters(status)[-1]
        assert voters(status) == [1, 2, spare] and f"controller:{spare}" in pids(rig.folder)

        heliostat("schedule", "pin", 6, 0, 1)
        rig.cut_power("controller:1")
        rig.start("controller:1")
        rig.healthy()

        # Processes that only crash can vouch for their disks, so any two will do.
        rig.pids[f"controller:{spare}"] = pids(rig.folder)[f"controller:{spare}"]
        rig.kill("controller:1", "controller:2", f"controller:{spare}")
        for name in ["controller:1", f"controller:{spare}"]:
            rig.start(name)
        rig.status_when(lambda status: status["accepting_schedules"])

        rig.close()
        heliostat("down")
        delete_memos(rig.folder)
        heliostat("up")
        assert voters(rig.healthy()) == [1, 2, spare] and rig.circuits("pins") == {(6, 0, 1)}
        assert f"controller:{spare} is back" in heliostat("cluster", "restart", "controller").stdout
    finally:
        rig.close()
        heliostat("down")


def test_a_spare_that_votes_starts_on_an_empty_disk_and_stops_once_it_is_removed(heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text(SMALL_FABRIC.replace("[consensus]", "[consensus]\nreplace_after_ms = 8000"))
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
    try:
        rig.kill("controller:0")
        spare = voters(rig.status_when(lambda status: status["healthy"] and 0 not in voters(status)))[-1]
        heliostat("schedule", "pin", 6, 0, 1)
        heliostat("down")

        delete_memos(rig.folder)
        shutil.rmtree(rig.folder / "data" / f"controller-{spare}")
        (rig.folder / f"called-spare-{spare}").unlink()
        heliostat("up")
        assert voters(rig.healthy()) == [1, 2, spare] and rig.circuits("pins") == {(6, 0, 1)}

        heliostat("replica", "remove", spare)
        wait_until(lambda: f"controller:{spare}" not in pids(rig.folder))
    finally:
        rig.close()
        heliostat("down")
