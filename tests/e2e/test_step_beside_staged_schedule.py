"""A step that still has a circuit to remove when a staged schedule begins."""

import time

import pytest
from operator_support import schedule
from staged_support import LOADED, begin_both, steps_left


@pytest.mark.parametrize("gap_ms", [1100, 2500])
def test_the_circuit_goes_once_its_traffic_has(rig, tmp_path, gap_ms):
    removal = schedule({"at_us": 0, "spine": 6, "disconnect": [[0, 1]]})
    begin_both(rig, tmp_path, lambda: rig.post("/v1/schedule?timeout=0.5", removal), gap_ms, steps=200)
    left = steps_left(rig)
    while LOADED in rig.circuits("committed"):
        assert steps_left(rig) >= left - 10
        time.sleep(0.1)
