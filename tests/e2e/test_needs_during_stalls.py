"""Needs are still met while a node stalls or dies, or cores are short. Times come from rehearsals, and are exact."""

import csv
import json
import os
import re
import subprocess

import pytest
from live_support import pids, write_inputs

NETWORKS = {
    "near": "",
    "far": "hop_us = 1000\ndisk_sync_us = 1000\n[consensus]\nelection_timeout_ms = 70\n"
    "[control]\nstale_after_ms = 100\nstuck_after_ms = 60\n",
}


@pytest.fixture(params=NETWORKS)
def rehearse(request, heliostat, tmp_path):
    """Rehearses t.csv with the faults (at_ms, action, target), and returns the score."""

    def run(tors, *faults, rehearsal=""):
        (tmp_path / "f.toml").write_text(f"[rehearsal]\n{rehearsal}\n{NETWORKS[request.param]}")
        (tmp_path / "faults.toml").write_text(
            "".join(f'[[fault]]\nat_ms = {at}\naction = "{action}"\ntarget = "{who}"\n' for at, action, who in faults)
        )
        heliostat("rehearse", "--trace", "t.csv", "--tors", tors, "--fabric", "f.toml", "--faults", "faults.toml",
                  "--out", "r")
        return json.loads((tmp_path / "r" / "summary.json").read_text())["score"]

    return run


@pytest.mark.parametrize("nodes, setting, at_least_ms", [
    (["collector:0"], "", 0),  # Urgent reports that go straight to the leader need not meet the stall.
    (["collector:0"], "packet_budget = 25000\ntor_hosts = 34", 0),  # Nor do those that go through two collectors.
    (["switch:48"], "", 25),
    (["collector:1", "switch:49"], "", 25),
])
@pytest.mark.parametrize("action, mend", [("pause", "resume"), ("isolate", "heal")])
def test_needs_go_around_a_stalled_machine_within_60_ms(heliostat, rehearse, tmp_path, nodes, setting, at_least_ms,
                                                        action, mend):
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 0.8, "--out", "t.csv")
    # A move that no need waits for may find the stall first. Then a later stall is tried too.
    for at_ms in range(301, 401, 20):
        faults = [*((at_ms, action, node) for node in nodes), *((at_ms + 250, mend, node) for node in nodes)]
        score = rehearse(64, *faults, rehearsal=setting)
        assert score["never_met"] == 0 and score["max_ms"] <= 60
        blamed = re.findall(r"(\S+) has stalled", (tmp_path / "r" / "nodes.log").read_text())
        assert blamed == [node for node in nodes if node.startswith("switch")]
        if score["max_ms"] > at_least_ms:
            return
    pytest.fail("no need met the stall")


@pytest.mark.parametrize("action, mend", [("pause", "resume"), ("isolate", "heal")])
def test_no_need_waits_for_a_stalled_collector(heliostat, rehearse, action, mend):
    """So many hosts cannot report straight to the leader."""
    setting = "packet_budget = 25000\ntor_hosts = 34"
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 0.8, "--out", "t.csv")
    calm = rehearse(64, rehearsal=setting)
    for at_ms in range(301, 401, 20):
        score = rehearse(64, (at_ms, action, "collector:0"), (at_ms + 250, mend, "collector:0"), rehearsal=setting)
        assert score["never_met"] == 0 and score["max_ms"] <= calm["max_ms"] + 3


@pytest.mark.parametrize("also", [[], [(700, "kill", "leader")]])
@pytest.mark.parametrize("death_ms", [200, 207, 213])
def test_live_senders_have_a_dead_hosts_receive_ports_within_a_lease_and_50_ms(rehearse, tmp_path, death_ms, also):
    """ToRs 0 to 3 share a host, and take all 16 receive ports of ToR 8 before ToR 4 wants four."""
    rows = [f"0,{src},8,75000000000,1500000\n" for src in range(4)] + ["100000,4,8,70000000000,1400000\n"]
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    rehearse(16, (death_ms, "kill", "tor:0"), *also)
    with open(tmp_path / "r" / "circuits.csv") as file:
        waits = [int(row["up_us"]) / 1000 - death_ms for row in csv.DictReader(file) if row["src"] == "4"]
    assert len(waits) == 4 and 1000 < min(waits) and max(waits) <= 1050


@pytest.mark.parametrize("niceness", [0, 5])
def test_each_node_has_its_own_session_unless_the_cluster_is_to_yield(heliostat, binary, tmp_path, niceness):
    write_inputs(tmp_path, 1)
    subprocess.run(["nice", f"-n{niceness}", binary, "up", "--fabric", "f.toml"], cwd=tmp_path, check=True)
    nodes = pids(tmp_path / "heliostat-cluster").values()
    sessions = {os.getsid(pid) for pid in nodes}
    heliostat("down")
    assert len(sessions) == (1 if os.nice(0) + niceness > 0 else len(nodes))


def test_a_rolling_restart_takes_the_leader_after_the_other_controllers(heliostat, local):
    heliostat("cluster", "restart", "controller")  # The lead is now not with the last.
    leader = json.loads(heliostat("status", "--json").stdout)["leader"]
    order = [line.split()[0] for line in heliostat("cluster", "restart", "controller", "collector").stdout.splitlines()]
    assert order[2:] == [f"controller:{leader}", "collector:0", "collector:1"]
