"""The default planner under `squeeze`, at full size."""

import json

import pytest

pytestmark = pytest.mark.offline


@pytest.mark.parametrize("seed", [9301, 4])
def test_squeeze_drops_nothing_and_meets_every_need(heliostat, tmp_path, seed):
    heliostat("trace", "generate", "squeeze", "--tors", 4096, "--seconds", 1, "--seed", seed, "--out", "t.csv")
    heliostat("rehearse", "--trace", "t.csv", "--tors", 4096, "--out", "r")
    summary = json.loads((tmp_path / "r/summary.json").read_text())
    assert sum(summary["bytes"]["dropped"].values()) == 0
    assert summary["score"]["never_met"] == 0


def test_traffic_that_has_been_learned_is_served_about_as_soon(heliostat, tmp_path):
    """Bug 750. Work costs over five times as much, so this planner is as busy as one for 1,400 ToRs."""
    rounds, period_ms = 4, 2500
    heliostat("trace", "generate", "squeeze", "--tors", 256, "--seconds", 1.5, "--seed", 3, "--out", "once.csv")
    header, *lines = (tmp_path / "once.csv").read_text().splitlines(keepends=True)
    rows = [line.split(",", 1) for line in lines]
    (tmp_path / "t.csv").write_text(header + "".join(
        f"{int(start) + 1000 * period_ms * turn},{rest}" for turn in range(rounds) for start, rest in rows))
    (tmp_path / "f.toml").write_text("tors = 256\n[rehearsal]\nplanning_step_ns = 107\n")
    heliostat("rehearse", "--engine", "fast", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    first, *later = (json.loads(heliostat(
        "score", "t.csv", "r/circuits.csv", "--tors", 256, "--from-ms", period_ms * turn + 100,
        "--to-ms", period_ms * turn + 1500).stdout) for turn in range(rounds))
    for score in later:
        assert score["ready_share"] > 0.4 and score["never_met"] == 0
        assert score["all_needs"]["p99_ms"] < 2 * first["p99_ms"]
