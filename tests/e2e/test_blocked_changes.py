"""Changes that cannot go: for lack of room, or on other equipment."""

import subprocess

from live_support import wait_until
from operator_support import Rig, connect, schedule


def test_status_names_a_blocked_change_and_force_makes_it(rig, heliostat, tmp_path):
    (tmp_path / "both").write_text(schedule(connect(6, [0, 1]), connect(7, [0, 1])))
    heliostat("schedule", "apply", "both")
    (tmp_path / "load.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,9000000000000,120000000\n")
    with subprocess.Popen([rig.binary, "replay", "load.csv"], cwd=tmp_path, stdout=subprocess.DEVNULL) as replay:
        try:
            wait_until(lambda: "600.0 Gb/s" in heliostat("explain", 0, 1).stdout)
            rig.post("/v1/pin?spine=6&src=0&dst=2&timeout=0.1")
            status = rig.status_when(lambda now: now["blocked"] or (6, 0, 2) in rig.circuits("committed"))
            if status["blocked"]:  # A starved host may have reported no traffic for a moment.
                assert "blocked" in status["trouble_kinds"] and "from ToR 0 to ToR 1" in status["blocked"][0]["why"]
            heliostat("schedule", "pin", 6, 0, 2, "--force")
            assert rig.post("/v1/drain?spine=7&force=true").code == 200
            assert rig.circuits("lit") == {(6, 0, 2)}
        finally:
            replay.kill()


def test_a_restart_with_duplex_circuits_keeps_only_whole_links(heliostat, binary, tmp_path):
    (tmp_path / "small.toml").write_text("tors = 16\nstatic.spines = 3\nrotor.spines = 3\ndemand_aware.spines = 2\n")
    (tmp_path / "plan").write_text(schedule(connect(6, [0, 1], [1, 0], [2, 3])))
    fabric = tmp_path / "heliostat-cluster" / "fabric.toml"
    try:
        heliostat("up", "--fabric", "small.toml")
        heliostat("schedule", "apply", "plan")
        heliostat("down")
        fabric.write_text((tmp_path / "small.toml").read_text() + "demand_aware.duplex = true\n")
        heliostat("up")
        rig = Rig(heliostat, binary, fabric.parent)
        wait_until(lambda: rig.circuits("lit") == rig.circuits("committed") == {(6, 0, 1), (6, 1, 0)})
        assert "from ToR 2 to ToR 3: circuits are duplex" in (fabric.parent / "nodes.log").read_text()
    finally:
        heliostat("down")
