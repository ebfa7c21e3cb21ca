"""The default planner under `squeeze`, at full size."""

import json

import pytest


@pytest.mark.xfail(reason="bug 58: a few receivers overflow while heavy pairs wait for circuits", strict=True)
def test_squeeze_drops_nothing(heliostat, tmp_path):
    heliostat("trace", "generate", "squeeze", "--tors", 4096, "--seconds", 1, "--seed", 9301, "--out", "t.csv")
    heliostat("rehearse", "--trace", "t.csv", "--tors", 4096, "--out", "r")
    assert sum(json.loads((tmp_path / "r/summary.json").read_text())["bytes"]["dropped"].values()) == 0
