"""The settings that send demand reports some other way than through collectors, on streams."""

import json

import pytest
from live_support import SMALL_FABRIC, kept_promises, write_inputs
from operator_support import Rig

INPUTS = ["--trace", "t.csv", "--fabric", "f.toml", "--out", "r"]


def count(rig, role, metric):
    """Summed over the role's running processes."""
    pages = [rig.curl("/metrics", node=name).body for name in rig.pids if name.startswith(role + ":")]
    return sum(float(line.split()[1]) for page in pages for line in page.splitlines()
               if line.startswith(f"heliostat_{metric} "))


@pytest.mark.parametrize(
    "setting, other", [("urgent_to_leader", "planner_shards"), ("planner_shards", "urgent_to_leader")]
)
def test_either_route_saves_a_hop(heliostat, tmp_path, setting, other):
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 0.6, "--out", "t.csv")
    p50_ms = {}
    for direct in ("false", "true"):
        settings = f"{setting} = {direct}\n{other} = false\n[rehearsal]\nhop_us = 1000\n"
        (tmp_path / "f.toml").write_text("tors = 64\n[control]\n" + settings)
        heliostat("rehearse", *INPUTS)
        p50_ms[direct] = json.loads((tmp_path / "r" / "summary.json").read_text())["score"]["p50_ms"]
    assert p50_ms["true"] < p50_ms["false"] - 0.5


@pytest.mark.parametrize("policy, with_shards", [("adaptive", True), ("greedy", False)])
def test_a_schedule_repeats_its_circuits_with_or_without_shards(heliostat, tmp_path, policy, with_shards):
    heliostat("trace", "generate", "squeeze", "--tors", 64, "--seconds", 0.6, "--out", "t.csv")
    (tmp_path / "f.toml").write_text("tors = 64\n[control]\nurgent_to_leader = false\n")
    heliostat("rehearse", *INPUTS, "--policy", policy)
    heliostat("rehearse", *INPUTS[:-1], "again", "--schedule", "r/schedule.jsonl")
    header = json.loads((tmp_path / "r" / "schedule.jsonl").read_text().splitlines()[0])
    assert header.get("planner_shards", False) == with_shards
    circuits = (tmp_path / "r" / "circuits.csv").read_text().splitlines()
    assert len(circuits) > 64
    assert (tmp_path / "again" / "circuits.csv").read_text().splitlines() == circuits


def test_circuits_follow_reports_that_come_as_datagrams(heliostat, binary, tmp_path):
    write_inputs(tmp_path, 2)
    (tmp_path / "f.toml").write_text(SMALL_FABRIC + "report_datagrams = true\nurgent_to_leader = true\n")
    heliostat("up", "--fabric", "f.toml")
    heliostat("down")
    file = tmp_path / "heliostat-cluster" / "cluster.toml"
    file.write_text(file.read_text().replace("local_sockets = true", "local_sockets = false"))
    heliostat("up")
    try:
        rig = Rig(heliostat, binary, file.parent)
        heliostat("replay", "t.csv", "--out", "r")
        taken = {role: count(rig, role, 'net_datagrams_total{direction="in"}') for role in ("collector", "controller")}
        sent = count(rig, "tor", 'net_datagrams_total{direction="out"}')
    finally:
        heliostat("down")
    assert min(taken.values()) > 0 and sent >= sum(taken.values())
    assert kept_promises(tmp_path / "r")["score"]["direct_share"] > 0
