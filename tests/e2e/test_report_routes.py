"""The settings that send demand reports some other way than through collectors, on streams."""

import json

from live_support import SMALL_FABRIC, kept_promises, write_inputs
from operator_support import Rig

INPUTS = ["--trace", "t.csv", "--fabric", "f.toml", "--out", "r"]


def count(rig, role, metric):
    """Summed over the role's running processes."""
    pages = [rig.curl("/metrics", node=name).body for name in rig.pids if name.startswith(role + ":")]
    return sum(float(line.split()[1]) for page in pages for line in page.splitlines()
               if line.startswith(f"heliostat_{metric} "))


def test_urgent_reports_to_the_leader_save_a_hop(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    p50_ms = {}
    for direct in ("false", "true"):
        settings = f"urgent_to_leader = {direct}\n[rehearsal]\nhop_us = 1000\n"
        (tmp_path / "f.toml").write_text(SMALL_FABRIC + settings)
        heliostat("rehearse", *INPUTS)
        p50_ms[direct] = json.loads((tmp_path / "r" / "summary.json").read_text())["score"]["p50_ms"]
    assert p50_ms["true"] < p50_ms["false"] - 0.5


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
