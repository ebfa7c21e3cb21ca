"""`heliostat run`: results, faults, and what it leaves behind."""

import csv
import os
import signal
import subprocess

import pytest
from live_support import SMALL_FABRIC, alive, kept_promises, pids, wait_until, write_inputs

RUN = ["run", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r"]


@pytest.fixture
def start_run(binary, tmp_path):
    started = []

    def start(seconds):
        write_inputs(tmp_path, seconds)
        started.append(subprocess.Popen([binary, *RUN], cwd=tmp_path, stderr=subprocess.PIPE, text=True))
        return started[-1], pids(tmp_path / "r")

    yield start
    for process in started:
        process.kill()
        process.communicate()


def run_with_faults(heliostat, tmp_path, faults, seconds):
    write_inputs(tmp_path, seconds)
    (tmp_path / "x.toml").write_text(
        "".join(f'[[fault]]\nat_ms = {at}\naction = "{act}"\ntarget = "{who}"\n' for at, act, who in faults)
    )
    heliostat(*RUN, "--faults", "x.toml")
    summary = kept_promises(tmp_path / "r")
    assert len(summary["faults"]) == len(faults)
    assert summary["unbidden_exits"] == []
    return summary


def last_circuit_ms(tmp_path):
    with open(tmp_path / "r" / "circuits.csv") as rows:
        return max(int(row["up_us"]) for row in csv.DictReader(rows)) / 1000


def test_a_run_accounts_for_the_trace_and_cleans_up(heliostat, tmp_path):
    total = write_inputs(tmp_path, 1)
    heliostat(*RUN)
    summary = kept_promises(tmp_path / "r")
    assert summary["bytes"]["accepted"] == total
    assert summary["cost"]["tor"]["processes"] == 4
    assert summary["cost"]["controller"]["memory_mib"] > 0
    assert summary["cost"]["demand_aware_switch"]["peak_packets_in_per_second"] > 0
    nodes = pids(tmp_path / "r")
    assert len(nodes) == 3 + 2 + 8 + 4
    assert not any(map(alive, nodes.values()))
    assert not (tmp_path / "r" / "cluster").exists()


@pytest.mark.parametrize(
    "hurt, mend",
    [("kill", "restart"), ("kill", "restart-empty"), ("kill", "restart-old"), ("pause", "resume"),
     ("isolate", "heal")],
)
def test_losing_the_leader_costs_only_time(heliostat, tmp_path, hurt, mend):
    summary = run_with_faults(heliostat, tmp_path, [(300, hurt, "leader"), (1800, mend, "leader")], 3)
    assert summary["control"]["term_changes"] >= 1
    assert last_circuit_ms(tmp_path) > 1800


@pytest.mark.parametrize("target", ["collector:0", "switch:0", "switch:4", "switch:7", "tor:5"])
def test_any_other_node_may_be_killed_and_restarted(heliostat, tmp_path, target):
    run_with_faults(heliostat, tmp_path, [(300, "kill", target), (800, "restart", target)], 2)
    assert last_circuit_ms(tmp_path) > 800


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_run(start_run, tmp_path, ending):
    process, nodes = start_run(60)
    os.kill(nodes["tor:1"], signal.SIGSTOP)
    process.send_signal(ending)
    assert process.wait(60) != 0
    wait_until(lambda: not any(map(alive, nodes.values())))
    assert not (tmp_path / "r" / "summary.json").exists()


@pytest.mark.parametrize("death, status", [(signal.SIGKILL, 0), (signal.SIGABRT, 1)])
def test_a_death_is_reported_and_a_crash_fails_the_run(start_run, tmp_path, death, status):
    process, nodes = start_run(2)
    os.kill(nodes["collector:1"], death)
    assert "collector:1 was ended by signal" in process.communicate(timeout=120)[1]
    assert process.returncode == status
    assert len(kept_promises(tmp_path / "r")["unbidden_exits"]) == 1


def test_two_runs_cannot_share_a_folder(start_run, heliostat):
    start_run(60)
    assert "another run" in heliostat(*RUN, status=1).stderr


def test_a_folder_of_the_users_is_left_alone(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    (tmp_path / "r" / "cluster").mkdir(parents=True)
    (tmp_path / "r" / "cluster" / "mine").write_text("keep")
    assert "in the way" in heliostat(*RUN, status=2).stderr
    assert (tmp_path / "r" / "cluster" / "mine").exists()


def test_the_time_series_stays_within_the_links_when_a_paused_host_resumes(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text(SMALL_FABRIC)
    rows = "".join(f"0,{src},*,{200 * 125_000 * 1500},1500000\n" for src in range(16))
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    fault = '[[fault]]\nat_ms = {}\naction = "{}"\ntarget = "tor:5"\n'
    (tmp_path / "x.toml").write_text(fault.format(400, "pause") + fault.format(800, "resume"))
    heliostat(*RUN, "--faults", "x.toml")
    with open(tmp_path / "r" / "timeseries.csv") as file:
        paths = ["circuit", "rotor_direct", "rotor_relayed", "static"]
        rates = [sum(float(row[f"{path}_gbps"]) for path in paths) for row in csv.DictReader(file)]
    assert 1000 < max(rates) <= 16 * 6 * 100  # No circuit carries spread traffic.


@pytest.mark.parametrize("hurt, mend", [("kill", "restart"), ("pause", "resume"), ("isolate", "heal")])
def test_a_host_with_an_agent_thread_keeps_the_promises(heliostat, tmp_path, monkeypatch, hurt, mend):
    monkeypatch.setattr("live_support.SMALL_FABRIC", SMALL_FABRIC.replace("tors = 16", "tors = 256"))
    summary = run_with_faults(heliostat, tmp_path, [(300, hurt, "tor:5"), (1800, mend, "tor:5")], 4)
    assert summary["setup"]["tors"] == 64 * summary["setup"]["hosts"]
    assert summary["bytes"]["delivered_by_path"]["circuit"] > 0
    assert last_circuit_ms(tmp_path) > 1800


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_a_run_that_fails_keeps_the_earlier_results(heliostat, start_run, tmp_path, number):
    write_inputs(tmp_path, 0.25)
    heliostat("rehearse", *RUN[1:])
    earlier = {file.name: file.read_bytes() for file in (tmp_path / "r").glob("[!.]*")}
    earlier["nodes.log.earlier"] = earlier.pop("nodes.log")
    process, _ = start_run(60)
    process.send_signal(number)
    assert process.wait() != 0
    assert {name: (tmp_path / "r" / name).read_bytes() for name in earlier} == earlier
    write_inputs(tmp_path, 0.25)
    heliostat("rehearse", *RUN[1:])
