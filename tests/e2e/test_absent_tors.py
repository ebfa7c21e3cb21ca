"""Racks that are not installed yet."""

import json
import subprocess
import time

import pytest
from operator_support import Rig

FABRIC = "tors = 16\nabsent_tors = {}\nstatic.spines = 3\nrotor.spines = 3\ndemand_aware.spines = 2\n"


def test_absent_racks_are_no_trouble_and_join_with_no_restart(heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text(FABRIC.format("[[12, 15]]"))
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
    try:
        rig.kill("tor:3")
        assert [drain["tor"] for drain in rig.healthy()["drains"]] == [12, 13, 14, 15]
        assert rig.post("/v1/pin?spine=6&src=0&dst=13").body["reason"] == "drained"
        assert rig.post("/v1/undrain?tor=13&last_tor=12").code == 400
        (tmp_path / "t.csv").write_text(
            "start_us,src,dst,bytes,duration_us\n0,0,5,1000000000,200000\n0,1,*,1000000000,200000\n0,2,*,11000000,\n")
        summary = json.loads(heliostat("replay", "t.csv", "--out", "r", "--json").stdout)
        assert summary["complete"] and summary["bytes"]["dropped"]["tor_down"] == summary["flows"]["unfinished"] == 0
        assert json.loads(heliostat("record", "--seconds", 0.1, "--out", "kept", "--json").stdout)["unheard_share"] == 0
        rig.start("tor:3")
        assert "ToRs 12 to 13" in heliostat("undrain", "--tor", 12, "--last-tor", 13).stdout
        assert rig.post("/v1/undrain?tor=14&last_tor=15").code == 200
        assert rig.healthy()["drains"] == []
        heliostat("schedule", "pin", 6, 0, 13)
    finally:
        rig.close()
        heliostat("down")


@pytest.mark.parametrize("ranges, words", [
    ("[[12]]", "first and last"),
    ("[[12, 16]]", "absent_tors"),
    ("[[5, 4]]", "absent_tors"),
    ("[12, 15]", "absent_tors"),
    ("[[2, 5], [5, 6]]", "ToR 5 is in two ranges"),
    ("[[1, 15]]", "at most 14"),
])
def test_a_wrong_list_is_refused_by_line(heliostat, tmp_path, ranges, words):
    (tmp_path / "f.toml").write_text(FABRIC.format(ranges))
    error = heliostat("fabric", "check", "f.toml", status=2).stderr
    assert "f.toml:2" in error and words in error


def test_no_reports_are_expected_of_absent_racks(heliostat, start, tmp_path):
    rig = start(FABRIC.format("[[12, 15]]") + "control.report_period_us = 50000\ncontrol.stale_after_ms = 400\n",
                "--no-restart")
    rig.kill("tor:3")
    rig.healthy()
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,5,1000000,2600000\n")
    summary = rig.json("replay", "t.csv", "--out", "r")
    really_lacks_some = summary["reports_per_second"] < 12 * 20 * 4 / 5
    assert ("reports did not arrive" in str(summary["warnings"])) == really_lacks_some


def test_only_an_absent_rack_stays_safe_beside_a_row_to_all(start, binary, tmp_path):
    """Bug 3163."""
    def unsafe(status):
        return {drain["tor"]: drain["waits"] for drain in status["drains"] if not drain["safe"]}

    rig = start(FABRIC.format("[[12, 15]]"))
    rig.json("drain", "--tor", 5)
    rig.status_when(lambda status: len(status["drains"]) == 5 and not unsafe(status))
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n0,1,*,300000000000,600000000\n")
    replay = subprocess.Popen([binary, "replay", "t.csv"], cwd=tmp_path)
    try:
        status = rig.status_when(lambda status: "evenly spread" in unsafe(status).get(5, ""))
        assert list(unsafe(status)) == [5]
        until = time.monotonic() + 1.5
        while time.monotonic() < until:
            assert list(unsafe(rig.json("status"))) == [5]
    finally:
        replay.kill()
        replay.wait()
