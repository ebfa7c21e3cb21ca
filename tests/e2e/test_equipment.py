"""Spines of several devices, with one-way and duplex circuits. Spine 6 has devices 0 to 3, and spine 7 has 4 to 7."""

import csv
import json

import pytest
from live_support import SMALL_FABRIC, kept_promises
from operator_support import Rig, connect, schedule


def fabric(duplex):
    return SMALL_FABRIC.replace("[demand_aware]", f"[demand_aware]\nports = 10\nduplex = {json.dumps(duplex)}")


def entering(heliostat, device):
    fibres = csv.DictReader(heliostat("fabric", "cabling", "f.toml").stdout.splitlines())
    return sorted(int(row["from"].removeprefix("tor:")) for row in fibres if row["to"] == f"device:{device}")


@pytest.mark.parametrize("duplex", [False, True])
def test_a_drained_device_loses_power_and_nothing_is_dropped(heliostat, tmp_path, duplex):
    (tmp_path / "f.toml").write_text(fabric(duplex))
    rows = "".join(f"0,{src},{src ^ 1},10000000000,1000000\n" for src in range(16))
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    power_cut = '[[fault]]\nat_ms = 700\naction = "kill"\ntarget = "device:0"\n'
    dropped = {}
    for name, before in ("sudden", ""), ("drained", '[[fault]]\nat_ms = 100\naction = "drain"\ndevice = 0\n'):
        (tmp_path / "faults.toml").write_text(before + power_cut)
        heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", name)
        summary = kept_promises(tmp_path / name)
        dropped[name] = sum(summary["bytes"]["dropped"].values())
    assert dropped["drained"] == 0 < dropped["sudden"]
    assert [(drain["name"], drain["outcome"]) for drain in summary["drains"]] == [("device 0", "done")]


def test_a_drained_device_takes_no_pin_and_the_rest_of_its_spine_does(heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text(fabric(True))
    inside, outside = entering(heliostat, 0), entering(heliostat, 1)
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    try:
        rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
        heliostat("schedule", "pin", 6, outside[0], inside[0])
        assert rig.circuits("lit") == {(6, outside[0], inside[0]), (6, inside[0], outside[0])}
        assert "device 0 holds a pinned circuit" in heliostat("drain", "--device", 0, status=2).stderr
        heliostat("schedule", "unpin", 6, outside[0], inside[0])

        assert "Drained device 0. It is safe to switch off." in heliostat("drain", "--device", 0).stdout
        assert "device 0 is drained" in heliostat("schedule", "pin", 6, outside[0], inside[0], status=2).stderr
        heliostat("schedule", "pin", 6, outside[0], outside[1])
        assert rig.circuits("lit") == {(6, outside[0], outside[1]), (6, outside[1], outside[0])}
        status = rig.healthy()
        assert [(drain["spine"], drain["device"], drain["safe"]) for drain in status["drains"]] == [(None, 0, True)]
        assert not any(spine["drained"] or spine["lost_devices"] for spine in status["switches"])

        assert "no device 8" in heliostat("drain", "--device", 8, status=2).stderr
        assert rig.post("/v1/drain?device=1&spine=6").code == 400
        assert rig.post("/v1/undrain?device=0").code == 200
        heliostat("schedule", "pin", 6, outside[2], inside[0])

        for device in range(4, 8):
            heliostat("drain", "--device", device)
        rig.status_when(lambda status: [spine["drained"] for spine in status["switches"] or []] == [False, True])
    finally:
        heliostat("down")


def test_a_drained_device_stays_drained_on_other_equipment(heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text(fabric(False).replace("ports = 10", "ports = 4"))
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    try:
        heliostat("drain", "--device", 4)  # It is part of spine 6, and of spine 7 once the devices are larger.
        heliostat("backup", "saved")
        heliostat("down")
        for path in (tmp_path / "f.toml", tmp_path / "heliostat-cluster" / "fabric.toml"):
            path.write_text(path.read_text().replace("ports = 4", "ports = 10"))
        heliostat("up", "--no-restart")
        rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
        rig.status_when(lambda now: [(drain["device"], drain["safe"]) for drain in now["drains"] or []] == [(4, True)])
        src, dst, *_ = entering(heliostat, 4)
        assert "device 4 is drained" in heliostat("schedule", "pin", 7, src, dst, status=2).stderr
        heliostat("undrain", "--device", 4)
        assert rig.healthy()["drains"] == []
        heliostat("restore", "saved", "--undo-later")
    finally:
        heliostat("down")


def test_a_staged_step_is_not_committed_without_a_fibre(heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text(fabric(False).replace("ports = 10", "ports = 4"))  # One fibre in each bundle.
    senders, receivers = entering(heliostat, 0), entering(heliostat, 1)
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    try:
        rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
        assert rig.post("/v1/schedule", schedule(connect(6, [senders[0], receivers[0]]))).code == 200
        staged = schedule(connect(6, [senders[1], receivers[1]])).replace("1}", '1, "staged": true}', 1)
        rig.post("/v1/schedule?timeout=1", staged)
        assert len(rig.circuits("committed")) == 1
        assert rig.post("/v1/schedule?force=true", staged).code == 200
        assert len(rig.circuits("committed")) == 1
    finally:
        heliostat("down")
