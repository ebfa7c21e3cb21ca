"""The two routes of an urgent report: straight to the leader, or, to save its packets, through a collector."""

import json

import pytest

pytestmark = pytest.mark.offline

INPUTS = ["--trace", "t.csv", "--fabric", "f.toml", "--out", "r"]


def test_reports_save_a_hop_where_packets_are_not_scarce(heliostat, tmp_path):
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 0.6, "--out", "t.csv")
    p50_ms = []
    for budget in (40_000, 30_000):
        network = f"hop_us = 3000\ntor_hosts = 48\npacket_budget = {budget}\n"
        (tmp_path / "f.toml").write_text(f"tors = 64\n[consensus]\nelection_timeout_ms = 70\n[rehearsal]\n{network}")
        heliostat("rehearse", *INPUTS)
        p50_ms.append(json.loads((tmp_path / "r" / "summary.json").read_text())["score"]["p50_ms"])
    assert p50_ms[0] < p50_ms[1] - 0.5


def test_a_schedule_that_was_recorded_with_planner_shards_still_runs(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n0,1,2,1000000000,100000\n")
    (tmp_path / "f.toml").write_text("tors = 8\n[control]\nplanner_shards = true\nreport_datagrams = true\n")
    (tmp_path / "s.jsonl").write_text(
        '{"version": 1, "staged": true, "planner_shards": true}\n{"at_us": 0, "spine": 48, "connect": [[1, 2]]}\n'
    )
    heliostat("rehearse", *INPUTS, "--schedule", "s.jsonl")
    assert json.loads((tmp_path / "r" / "summary.json").read_text())["score"]["direct_share"] > 0.8
