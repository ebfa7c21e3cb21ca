"""The default planner under `squeeze`, at full size."""

import json

import pytest


@pytest.mark.parametrize("seed", [9301, 4])
def test_squeeze_drops_nothing_and_meets_every_need(heliostat, tmp_path, seed):
    heliostat("trace", "generate", "squeeze", "--tors", 4096, "--seconds", 1, "--seed", seed, "--out", "t.csv")
    heliostat("rehearse", "--trace", "t.csv", "--tors", 4096, "--out", "r")
    summary = json.loads((tmp_path / "r/summary.json").read_text())
    assert sum(summary["bytes"]["dropped"].values()) == 0
    assert summary["score"]["never_met"] == 0
