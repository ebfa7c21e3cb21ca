"""The reference agent, with code generated from api/tor.proto, against a running cluster."""

import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import time

import pytest
from conftest import ROOT
from jobs_support import rows_of
from live_support import SMALL_FABRIC, wait_until
from operator_support import connect, schedule


@pytest.fixture
def start_agent(heliostat, tmp_path, request):
    subprocess.run(["protoc", "-I", ROOT / "api", f"--python_out={tmp_path}", "tor.proto"], check=True)
    fabric = SMALL_FABRIC.replace("tors = 16", "tors = 5").replace("spines = 2", "spines = 1")
    (tmp_path / "f.toml").write_text(getattr(request, "param", "") + fabric)
    heliostat("up", "--fabric", "f.toml", "--tor-hosts", 5)
    agents = []

    def start(tor, *options, program=(ROOT / "examples/tor_agent.py",)):
        output = tmp_path / f"agent{len(agents)}.txt"
        with output.open("w") as file:
            agents.append(subprocess.Popen(
                [sys.executable, "-B", *program, f"heliostat-cluster/{tor}.sock", *map(str, options)],
                cwd=tmp_path, stdout=file, stderr=file,
                env={**os.environ, "PYTHONPATH": f"{tmp_path}:{ROOT / 'examples'}"}))
        return agents[-1], output.read_text

    try:
        (tmp_path / "heliostat-cluster/tors.toml").write_text(
            "version = 1\n" + "".join(f'[[tor]]\nid = {tor}\nsocket = "{tor}.sock"\n' for tor in range(5)))
        for tor in range(5):
            heliostat("cluster", "restart", f"tor:{tor}")
        yield start
    finally:
        for agent in agents:
            agent.kill()
            agent.wait()
        heliostat("down")


def test_circuits_follow_the_reference_agents_demand(start_agent):
    agent, printed = start_agent(0, "--to", 1, 2)
    wait_until(lambda: "to ToR 1" in printed() and "to ToR 2" in printed() or agent.poll() is not None)
    assert agent.poll() is None, printed()
    steps = [line.partition(" for ")[0] for line in printed().splitlines()]
    moves = set(zip(steps, steps[1:]))
    assert "port 0 has stopped" in steps
    assert not moves & {(f"port 0 sends to ToR {a}", f"port 0 sends to ToR {b}") for a, b in [(1, 2), (2, 1)]}

    agent.kill()
    _, printed = start_agent(3, "--to", 1)
    wait_until(lambda: "port 0 sends to ToR 1" in printed())

    agent, printed = start_agent(1, "--to", 9)
    assert agent.wait(60) == 1 and printed().startswith("heliostat-cluster/1.sock: ")


@pytest.mark.parametrize("start_agent", ["absent_tors = [[4, 4]]\n"], indirect=True, ids=["absent"])
def test_a_rack_is_brought_in_with_no_restart(start_agent, heliostat):
    _, printed = start_agent(4, "--to", 1)
    assert "ToR 4 is drained or absent" in heliostat("explain", 4, 1).stdout
    heliostat("undrain", "--tor", 4)
    wait_until(lambda: "port 0 sends to ToR 1" in printed())


def test_its_traffic_is_recorded_and_rehearsed(start_agent, heliostat, tmp_path):
    _, printed = start_agent(0, "--to", 3)
    wait_until(lambda: "to ToR 3" in printed())

    def records_traffic():
        shutil.rmtree(tmp_path / "rec", ignore_errors=True)
        return json.loads(heliostat("record", "--seconds", 1, "--out", "rec", "--json").stdout)["rows"] > 0

    wait_until(records_traffic)
    with open(tmp_path / "rec/trace.csv") as trace:
        assert {(row["src"], row["dst"]) for row in csv.DictReader(trace)} == {("0", "3")}
    rehearsed = json.loads(heliostat("rehearse", "--from", "rec", "--out", "r", "--json").stdout)
    assert rehearsed["bytes"]["delivered_by_path"]["circuit"] > 0


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "stalls"])
def test_the_time_of_a_silent_agent_is_recorded_as_empty_and_unheard(start_agent, binary, tmp_path, fault):
    """Bug 3275."""
    silence_s = 3
    agent, printed = start_agent(0, "--to", 3)
    wait_until(lambda: "to ToR 3" in printed())
    command = [binary, "record", "--seconds", "600", "--out", "rec", "--json"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as recorder:
        try:
            assert b"Recording" in recorder.stderr.readline()
            agent.send_signal(fault)
            time.sleep(silence_s)
            agent.send_signal(signal.SIGCONT)
        finally:
            recorder.send_signal(signal.SIGINT)
        facts = json.load(recorder.stdout)
    busy_s = sum(int(row["duration_us"]) for row in rows_of(tmp_path / "rec/trace.csv")) / 1e6
    assert busy_s < facts["seconds"] - silence_s / 2
    assert 5 * facts["unheard_share"] * facts["seconds"] > silence_s / 2


def test_a_drained_tor_that_is_off_holds_up_no_other_drain(start_agent, heliostat, tmp_path):
    heliostat("drain", "--tor", 3)
    nodes = json.loads((tmp_path / "heliostat-cluster/nodes.json").read_text())
    pid = next(node["pid"] for node in nodes if (node["role"], node["id"]) == ("tor", 3))
    os.kill(pid, signal.SIGSTOP)
    try:
        heliostat("drain", "--tor", 4)
    finally:
        os.kill(pid, signal.SIGCONT)


def test_a_tor_that_is_off_holds_up_no_step_of_another_pair(start_agent, heliostat, tmp_path):
    agent, printed = start_agent(3, "--to", 4)
    wait_until(lambda: "to ToR 4" in printed())
    agent.kill()
    wait_until(lambda: "has gone" in heliostat("status").stdout)
    (tmp_path / "plan.jsonl").write_text(schedule(connect(6, [0, 1], [2, 3]), connect(6, [0, 2], at_us=100_000)))
    heliostat("schedule", "apply", "plan.jsonl", "--timeout", 5)


def test_a_tor_whose_agent_is_away_is_unheard_and_not_idle(start_agent, heliostat):
    def unheard():
        return json.loads(heliostat("demand", "--json").stdout)["unheard_tors"]

    agent, printed = start_agent(3, "--to", 4)
    wait_until(lambda: "to ToR 4" in printed() and not unheard())
    agent.kill()
    wait_until(lambda: unheard() == 1)
    start_agent(3, "--to", 4)
    wait_until(lambda: not unheard())


def test_a_drained_tor_that_sends_is_not_safe_once_its_agent_goes(start_agent, heliostat):
    def drain():
        return json.loads(heliostat("status", "--json").stdout)["drains"][0]

    agent, printed = start_agent(3, "--to", 4)
    wait_until(lambda: "to ToR 4" in printed())
    heliostat("drain", "--tor", 3, "--force")
    wait_until(lambda: "still send" in drain()["waits"])
    agent.kill()
    wait_until(lambda: drain()["safe"] or "does not report" in drain()["waits"])
    time.sleep(1)  # The switches' word that the ToR is off may come later.
    assert not drain()["safe"]


def test_a_clone_remembers_that_an_agent_has_gone(start_agent, heliostat, binary, tmp_path):
    folder = tmp_path / "heliostat-cluster"
    agent, printed = start_agent(3, "--to", 4)
    wait_until(lambda: "to ToR 4" in printed() and any(folder.glob("data/tor-*/outside-agent")))
    agent.kill()
    heliostat("down")
    old = folder.rename(tmp_path / "old")
    heliostat("cluster", "clone", folder, "--cluster", old, "--replicas", 3)
    for kept in old.glob("data/tor-*"):  # On several machines, only the replicas get new data.
        kept.rename(folder / "data" / kept.name)
    heliostat("up")
    wait_until(lambda: b"has gone" in subprocess.run([binary, "status"], cwd=tmp_path, capture_output=True).stdout)


def test_a_tor_whose_agent_has_gone_gets_no_circuit_in_the_rehearsal(start_agent, heliostat, tmp_path):
    """Bug 3178."""
    def lit():
        return json.loads(heliostat("schedule", "show", "--json").stdout)["spines"][0]["lit"]

    start_agent(0, "--to", 3)
    receiver, _ = start_agent(3, "--to", 1)
    wait_until(lambda: lit() == [[0, 3], [3, 1]])
    receiver.kill()
    wait_until(lambda: "has gone" in heliostat("status").stdout and [0, 3] not in lit())
    facts = json.loads(heliostat("record", "--seconds", 0.5, "--out", "rec", "--json").stdout)
    assert [0, 3] not in lit()
    heliostat("rehearse", "--from", "rec", "--out", "r")
    assert facts["failed_parts"] == 1 and not [row for row in rows_of(tmp_path / "r/circuits.csv") if row["dst"] == "3"]
    counts = json.loads((tmp_path / "r/summary.json").read_text())["bytes"]
    assert counts["delivered"] > 0 and counts["dropped"]["tor_down"] == 0
