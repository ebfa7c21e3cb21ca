"""Supervisors start a spare when the leader calls it, and whenever it is a voter."""

from live_support import SMALL_FABRIC, pids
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
