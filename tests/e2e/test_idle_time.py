"""A rehearsal leaves idle time out, and its results do not show it."""

import csv
import json

import pytest

pytestmark = pytest.mark.offline

HOUR_US = 3_600_000_000


def test_a_day_with_three_bursts_and_a_fault_between_them(heliostat, tmp_path):
    starts = [0, 5 * HOUR_US, 24 * HOUR_US]
    rows = [f"{start},{src},{src + 1 + n},1000000000,100000\n" for n, start in enumerate(starts) for src in range(8)]
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    (tmp_path / "f.toml").write_text('[[fault]]\nat_ms = 7200000\naction = "kill"\ntarget = "leader"\n')
    rehearse = ["rehearse", "--trace", "t.csv", "--tors", 16, "--json", "--out"]

    summary = json.loads(heliostat(*rehearse, "faulty", "--faults", "f.toml").stdout)
    assert summary["faults"][0]["at_ms"] == 7_200_000
    assert summary["control"]["term_changes"] >= 1
    assert (summary["score"]["needs_timed"], summary["score"]["never_met"]) == (16, 0)
    assert summary["length_ms"] - summary["idle_ms_skipped"] < 120_000
    with (tmp_path / "faulty/timeseries.csv").open() as file:
        series = [(float(row["time_ms"]), float(row["accepted_gbps"])) for row in csv.DictReader(file)]
    assert len(series) <= 1000
    assert {round(time * 1000 / HOUR_US) for time, gbps in series if gbps > 0} == {0, 5, 24}

    heliostat(*rehearse, "first")
    heliostat(*rehearse, "again", "--schedule", "first/schedule.jsonl")
    assert (tmp_path / "again/circuits.csv").read_text() == (tmp_path / "first/circuits.csv").read_text()
