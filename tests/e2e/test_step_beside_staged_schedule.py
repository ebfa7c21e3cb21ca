"""A step that still has a circuit to remove when a staged schedule begins."""

from live_support import wait_until
from operator_support import schedule
from staged_support import LOADED, begin_both, steps_left


def test_it_is_cancelled_and_its_circuit_stays(rig, tmp_path):
    removal = schedule({"at_us": 0, "spine": 6, "disconnect": [[0, 1]]})
    begin_both(rig, tmp_path, lambda: rig.post("/v1/schedule?timeout=0.5&request_id=7", removal), 1100, steps=200)
    assert rig.post("/v1/schedule?request_id=7", removal).body["outcome"] == "replaced"
    left = steps_left(rig)
    wait_until(lambda: steps_left(rig) <= left - 2)
    assert LOADED in rig.circuits("committed") and rig.json("status")["target_changes_left"] == 0
