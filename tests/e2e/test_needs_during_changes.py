"""Judging a large drain or schedule holds up no need. See bug 4801."""

import json

import pytest

pytestmark = pytest.mark.offline

TORS = 1024
SPINE = 48  # The first demand-aware one of the default fabric.
AT_MS = 1500  # By then the peaks name many pairs.


@pytest.mark.parametrize("change", ["drain", "schedule"])
def test_needs_are_met_as_quickly_and_the_run_can_be_repeated(heliostat, tmp_path, change):
    heliostat("trace", "generate", "drift", "--tors", TORS, "--seconds", 3, "--out", "t.csv")
    (tmp_path / "drain.toml").write_text(f'[[fault]]\nat_ms = {AT_MS}\naction = "drain"\nspine = {SPINE}\n')
    step = {"at_us": 1000 * AT_MS, "spine": SPINE, "connect": [[tor, (tor + 7) % TORS] for tor in range(TORS)]}
    (tmp_path / "step.jsonl").write_text(f'{{"version": 1}}\n{json.dumps(step)}\n')
    asked = ["--faults", "drain.toml"] if change == "drain" else ["--schedule", "step.jsonl", "--policy", "adaptive"]

    def rehearse(out, *options):
        return json.loads(heliostat("rehearse", "--trace", "t.csv", "--tors", TORS, "--engine", "fast", "--json",
                                    "--out", out, *options).stdout)

    alone = rehearse("alone", "--threads", 1)["score"]
    summary = rehearse("r1", "--threads", 1, *asked)
    assert summary["score"]["never_met"] == 0
    assert summary["score"]["p99_ms"] < alone["p99_ms"] + 0.5
    assert [drain["outcome"] for drain in summary["drains"]] == ["done"] * (change == "drain")
    assert all("went on" in warning for warning in summary["warnings"])  # The step waits for room, and then goes.
    rehearse("r2", "--threads", 2, *asked)
    for name in ("summary.json", "schedule.jsonl"):
        assert (tmp_path / "r1" / name).read_bytes() == (tmp_path / "r2" / name).read_bytes(), name
