"""A drain that still has a circuit to move when a staged schedule begins."""

from staged_support import begin_both


def test_the_drain_ends_once_its_traffic_has(rig, tmp_path):
    begin_both(rig, tmp_path, lambda: rig.post("/v1/drain?spine=6&timeout=0.5"), gap_ms=200, steps=600)
    assert rig.post("/v1/drain?spine=6&timeout=20").body["outcome"] == "done"
    assert rig.status_when(bool)["schedule_steps_left"]
