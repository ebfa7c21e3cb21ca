"""A recorded schedule gives the same circuits."""

import pytest

pytestmark = pytest.mark.offline


class TimesDiffer(Exception):
    pass


@pytest.mark.parametrize("setting, engine, message_us, seeds", [
    ("planner.fill_from_percent = 0", "full", 0, 10),
    ("planner.fill_from_percent = 0", "full", 6, 30),
    ("demand_aware.duplex = true", "fast", 0, 10),
    pytest.param("demand_aware.duplex = true", "fast", 6, 30, marks=pytest.mark.xfail(
        strict=True, raises=TimesDiffer, reason="bug 3109: a stage waits behind the leader's other messages"))])
def test_a_recorded_schedule_replays_to_the_same_times(heliostat, tmp_path, setting, engine, message_us, seeds):
    def circuits(out, *more):
        heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--engine", engine, "--out", out, *more)
        return (tmp_path / out / "circuits.csv").read_text()

    (tmp_path / "f.toml").write_text(f"tors = 16\n{setting}\nrehearsal.message_us = {message_us}\n")
    for seed in range(1, seeds + 1):
        heliostat("trace", "generate", "squeeze", "--tors", 16, "--seed", seed, "--seconds", 0.5, "--out", "t.csv")
        if circuits("first") != circuits("again", "--schedule", "first/schedule.jsonl"):
            raise TimesDiffer(seed)
