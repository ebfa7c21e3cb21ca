"""Clusters whose hosts play a trace's counters, and emulate no traffic."""

import csv
import json
import os
import subprocess
import tomllib

import pytest
from live_support import HOT_SPOT_MS, write_inputs

RUN = ("run", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r", "--control-only")


@pytest.fixture
def machines_apart(tmp_path):
    """Lists four machines in `hosts`, on addresses that differ between test processes."""
    names = [f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}.{number}" for number in range(1, 5)]
    (tmp_path / "hosts").write_text("\n".join(names))
    return names


def pairs_in(path):
    with path.open() as file:
        return {(row["src"], row["dst"]) for row in csv.DictReader(file)}


def check_times_circuits_and_claims_no_bytes(tmp_path):
    summary = json.loads((tmp_path / "r/summary.json").read_text())
    assert summary["complete"] and summary["broken_promises"] == []
    assert summary["setup"]["control_only"]
    assert summary["score"]["needs_timed"] > 0 and summary["score"]["impossible"] == 0
    assert summary["retarget_hops"]["dark"]["count"] > 0
    assert pairs_in(tmp_path / "r/circuits.csv") & pairs_in(tmp_path / "t.csv")
    counts = summary["bytes"]
    assert counts["accepted"] == counts["delivered"] == sum(counts["dropped"].values()) == 0
    assert summary["dark_link_packets"] is None and summary["unreachable_pairs"] is None
    assert not (tmp_path / "r/pairs.csv").exists()
    assert "Every promise was kept" not in (tmp_path / "r/report.html").read_text()


def test_a_run_times_circuits_and_claims_nothing_about_bytes(heliostat, tmp_path):
    write_inputs(tmp_path, 2)
    said = heliostat(*RUN).stdout
    check_times_circuits_and_claims_no_bytes(tmp_path)
    assert "no traffic was emulated" in said and "every byte" not in said and "delivered" not in said


def test_the_report_shows_no_figure_of_traffic(heliostat, tmp_path, browser):
    """Bug 4283."""
    write_inputs(tmp_path, 1)
    heliostat(*RUN)
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "s")
    heliostat("report", "r", "s", "--out", "both.html")
    browser.get((tmp_path / "r/report.html").as_uri())
    shown = browser.find_element("tag name", "body").text.lower()
    assert "p99 retarget" in shown
    assert [word for word in ("dropped", "delivered", "buffer") if word in shown] == []
    browser.get((tmp_path / "both.html").as_uri())
    assert "not ranked" in browser.find_element("id", "headline").text
    assert "dropped - " in " ".join(browser.find_element("id", "side-by-side").text.split())


def test_a_run_goes_on_through_the_loss_of_its_leader_and_a_host(heliostat, tmp_path):
    write_inputs(tmp_path, 4)
    faults = [(500, "kill", "leader"), (600, "kill", "tor:1"), (900, "restart", "tor:1")]
    (tmp_path / "faults.toml").write_text(
        "".join(f'[[fault]]\nat_ms = {at}\naction = "{action}"\ntarget = "{target}"\n' for at, action, target in faults)
    )
    heliostat(*RUN, "--faults", "faults.toml")
    check_times_circuits_and_claims_no_bytes(tmp_path)
    with (tmp_path / "r/circuits.csv").open() as file:
        assert any(4 <= int(row["src"]) < 8 and int(row["up_us"]) > 900_000 for row in csv.DictReader(file))


def test_machines_replay_a_trace_with_only_the_demand_aware_switches(heliostat, binary, tmp_path, machines_apart):
    total = write_inputs(tmp_path, 2)
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--control-only", "--first-port", 24600)
    heliostat("cluster", "split")
    nodes = tomllib.loads((tmp_path / "heliostat-cluster/cluster.toml").read_text())["nodes"]
    assert [node["name"] for node in nodes if "switch" in node["name"]] == ["switch:6", "switch:7"]
    serve = [binary, "cluster", "serve"]
    supervisors = [subprocess.Popen([*serve, "--host", name, "--data", name], cwd=tmp_path) for name in machines_apart]
    try:
        heliostat("cluster", "wait")
        heliostat("replay", "t.csv", "--out", "r")
        check_times_circuits_and_claims_no_bytes(tmp_path)
        assert json.loads(heliostat("replay", "t.csv", "--json").stdout) == {"accepted": total, "refused": 0}
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
        for supervisor in supervisors:
            supervisor.wait(60)


@pytest.mark.parametrize("row, fault, complaint", [
    ("0,1,2,1000,0", None, "line 2 of the trace has no duration"),
    (f"0,1,2,1000,{HOT_SPOT_MS}", "switch:0", "just the demand-aware spines have processes"),
    (f"0,1,2,1000,{HOT_SPOT_MS}", "port:6:1", "a fault of a port cannot go with --control-only"),
])
def test_what_needs_emulated_traffic_is_refused(heliostat, tmp_path, row, fault, complaint):
    write_inputs(tmp_path, 0)
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,duration_us\n{row}\n")
    (tmp_path / "faults.toml").write_text(f'[[fault]]\nat_ms = 0\naction = "kill"\ntarget = "{fault}"\n')
    faults = ["--faults", "faults.toml"] if fault else []
    done = heliostat(*RUN, *faults, status=2)
    assert complaint in done.stderr


def test_a_cluster_is_for_real_tors_or_for_a_trace(heliostat, machines_apart):
    assert "give one" in heliostat("cluster", "init", "hosts", "--control-only", "--no-emulation", status=2).stderr
