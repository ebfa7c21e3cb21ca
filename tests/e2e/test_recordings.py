"""Recording a running cluster, and rehearsing from there."""

import csv
import json
import shutil
import signal
import subprocess
import time
import tomllib
from contextlib import contextmanager
from datetime import datetime, timedelta, timezone

import pytest
from live_support import SMALL_FABRIC, wait_until
from operator_support import Rig, connect, schedule

HEADER = "start_us,src,dst,bytes,duration_us\n"
RING = [(src, (src + 1) % 16) for src in range(16)]


def ring(gbps, seconds):
    return HEADER + "".join(f"0,{a},{b},{int(gbps * 125e6 * seconds)},{int(seconds * 1e6)}\n" for a, b in RING)


def of_pairs(demand, *keys):
    return [tuple(pair[key] for key in keys) for pair in demand["pairs"]]


@contextmanager
def steady_ring(rig, tmp_path):
    """Until each pair is known to have both of its circuits."""
    (tmp_path / "ring.csv").write_text(ring(180, 3600))
    with subprocess.Popen([rig.binary, "replay", "ring.csv"], cwd=tmp_path) as replay:
        try:
            wait_until(lambda: of_pairs(rig.curl("/v1/demand").body, "gbps", "circuits") == [(180, 2)] * 16)
            yield
        finally:
            replay.kill()


def summary(folder):
    return json.loads((folder / "summary.json").read_text())


def dropped(folder):
    return sum(summary(folder)["bytes"]["dropped"].values())


def direct_share(folder):
    counts = summary(folder)["bytes"]
    return counts["delivered_by_path"]["circuit"] / counts["delivered"]


def test_a_recording_has_the_traffic_and_the_state_and_rehearses_like_the_cluster(rig, heliostat, tmp_path):
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("drain", "--spine", 3)
    (tmp_path / "f.toml").write_text(SMALL_FABRIC + "[planner]\ndark_ports_percent = 60\n")
    heliostat("fabric", "apply", "f.toml")
    with steady_ring(rig, tmp_path):
        heliostat("credential", "issue", "ana", "--kind", "viewer", "--out", "ana.token")
        facts = rig.json("record", "--seconds", 0.3, "--out", "rec", "--token-file", "ana.token")
    assert (facts["circuits"], facts["pins"], facts["drains"], facts["spread_share"]) == (32, 1, 1, 0)
    with open(tmp_path / "rec/trace.csv") as trace:
        assert {(int(row["src"]), int(row["dst"])) for row in csv.DictReader(trace)} == set(RING)
    assert "dark_ports_percent = 60" in (tmp_path / "rec/settings.toml").read_text()

    heliostat("rehearse", "--from", "rec", "--out", "r")
    assert summary(tmp_path / "r")["bytes"]["accepted"] == facts["bytes"]
    assert direct_share(tmp_path / "r") > 0.99 and dropped(tmp_path / "r") == 0
    assert "would replace" in heliostat("record", "--seconds", 1, "--out", "rec", status=2).stderr


def test_it_records_the_leaders_settings_and_the_parts_that_have_failed(rig, heliostat, tmp_path):
    heliostat("schedule", "pin", 7, 0, 1)
    rig.kill("switch:3", "switch:7")
    rig.status_when(lambda status: [spine["serving"] for spine in status["switches"]] == [True, False])
    local = rig.folder / "fabric.toml"
    local.write_text(local.read_text().replace("link_gbps = 100", "link_gbps = 25"))
    assert rig.json("record", "--seconds", 0.01, "--out", "rec")["failed_parts"] >= 2
    assert tomllib.loads((tmp_path / "rec/settings.toml").read_text())["link_gbps"] == 100
    assert {drain["spine"] for drain in tomllib.loads((tmp_path / "rec/state.toml").read_text())["drain"]} >= {3, 7}
    heliostat("rehearse", "--from", "rec", "--trace", "t.csv", "--out", "r")


@pytest.fixture
def broken_recording(heliostat, binary, tmp_path):
    """Of a cluster whose spine 4 is cut off, and whose ToRs 12 to 15 are dead."""
    (tmp_path / "f.toml").write_text(SMALL_FABRIC)
    heliostat("up", "--fabric", "f.toml", "--tor-hosts", 4, "--no-restart")
    try:
        rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
        rig.signal("switch:4", signal.SIGRTMIN + 1)
        rig.kill("tor:3")
        rig.status_when(lambda status: "switch:4 from 3 of 3 ToR hosts" in status["cut_off"] and status["stale"])
        heliostat("record", "--seconds", 0.01, "--out", "rec")
    finally:
        heliostat("down")
    return tmp_path / "rec"


def test_a_spine_that_is_cut_off_and_the_tors_of_a_dead_host_are_recorded_as_drained(broken_recording):
    drains = tomllib.loads((broken_recording / "state.toml").read_text()).get("drain", [])
    assert all(part in drains for part in [{"spine": 4}, *({"tor": tor} for tor in range(12, 16))])


def test_a_tor_that_was_dead_receives_nothing_in_the_rehearsal(heliostat, broken_recording, tmp_path):
    def play(rows, *options):
        (tmp_path / "t.csv").write_text(HEADER + rows)
        heliostat("rehearse", "--from", broken_recording, "--trace", "t.csv", "--out", "r", *options)
        return summary(tmp_path / "r")["bytes"]

    (tmp_path / "back.toml").write_text('[[fault]]\nat_ms = 50\naction = "undrain"\ntor = 13\n')
    for engine in ("--engine", "full"), ("--engine", "fast"):
        counts = play("0,0,13,1000000,10000\n0,1,14,1000000,\n0,12,2,1000000,10000\n", *engine)
        assert counts["delivered"] < 100 and counts["dropped"]["tor_down"] == pytest.approx(2e6, abs=100)
        assert play("0,0,*,1500000000,100000\n", *engine)["dropped"]["tor_down"] == pytest.approx(4e8, rel=0.15)
        assert play("200000,0,13,1000000,10000\n", *engine, "--faults", "back.toml")["delivered"] == 1000000


@pytest.mark.parametrize("count, how", [(1, "killed"), (4, "killed"), (4, "cut off")])
def test_a_tor_that_was_drained_and_switched_off_is_recorded_as_dead(rig, heliostat, tmp_path, count, how):
    """Bug 3171. ToR 1 is drained too, but stays on."""
    def recorded_dead():
        shutil.rmtree(tmp_path / "rec", ignore_errors=True)
        heliostat("record", "--seconds", 0.01, "--out", "rec")
        return tomllib.loads((tmp_path / "rec/state.toml").read_text()).get("dead_tors")

    def delivered(tor):
        (tmp_path / "t.csv").write_text(f"{HEADER}0,0,{tor},1000000,10000\n")
        heliostat("rehearse", "--from", "rec", "--trace", "t.csv", "--out", "r")
        return summary(tmp_path / "r")["bytes"]["delivered"]

    rig.healthy()
    for tor in [1, *range(12, 12 + count)]:
        heliostat("drain", "--tor", tor)
    if how == "killed":
        rig.kill("tor:3")  # It has ToRs 12 to 15.
    else:
        rig.signal("tor:3", signal.SIGRTMIN + 1)
    # The leader takes a moment to miss the host, and `status` does not name one whose ToRs are all drained.
    deadline = time.monotonic() + 20
    while not (dead := recorded_dead()) and time.monotonic() < deadline:
        time.sleep(0.2)
    assert dead == [12, 13, 14, 15]
    assert delivered(12) < 100 and delivered(1) == 1000000


def test_a_reservation_is_recorded_as_one(rig, heliostat, tmp_path):
    """Bug 3274."""
    (tmp_path / "pairs.csv").write_text("src,dst,gbps\n2,9,150\n")
    heliostat("reservation", "make", "job", "pairs.csv", "--ttl", 3600)
    heliostat("record", "--seconds", 0.01, "--out", "rec")
    state = tomllib.loads((tmp_path / "rec/state.toml").read_text())
    assert "pin" not in state
    (job,) = state["reservation"]
    assert job.pop("circuits") == [{"spine": spine, "src": 2, "dst": 9} for spine in [6, 7]]
    assert 3_000_000 < job.pop("ttl_ms") < 3_610_000
    assert job == {"job": "job", "priority": 0, "pairs": [{"src": 2, "dst": 9, "mbps": 150_000}]}
    summary = json.loads(heliostat("rehearse", "--from", "rec", "--out", "r", "--json").stdout)
    assert [(each["job"], each["outcome"]) for each in summary["reservations"]] == [("job", "done")]


@pytest.mark.parametrize("asked, is_schedule", [(["pin", "6", "0", "9"], False), (["apply", "s.jsonl"], True)],
                         ids=["pin", "step"])
def test_only_a_schedules_change_that_waits_counts_as_a_running_schedule(rig, tmp_path, asked, is_schedule):
    """Bug 3274. The change waits for its switch, which is dead."""
    (tmp_path / "s.jsonl").write_text(schedule(connect(6, (0, 9))))
    rig.signal("switch:6", signal.SIGKILL)
    rig.status_when(lambda status: [spine["serving"] for spine in status["switches"]] == [False, True])
    with subprocess.Popen([rig.binary, "schedule", *asked, "--timeout", "600"], cwd=tmp_path) as client:
        try:
            rig.status_when(lambda status: status["target_changes_left"])
            facts = rig.json("record", "--seconds", 0.01, "--out", "rec")
        finally:
            client.kill()
    assert facts["schedule_was_running"] == is_schedule


def test_hosts_with_two_threads_are_recorded_without_their_collectors(heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text(SMALL_FABRIC.replace("tors = 16", "tors = 64"))
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    try:
        rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
        with steady_ring(rig, tmp_path):
            rig.kill(*(name for name in rig.pids if name.startswith("collector")))
            assert rig.json("record", "--seconds", 0.1, "--out", "rec")["rows"] >= 16
    finally:
        heliostat("down")


def test_flows_are_recorded_as_flows_until_ctrl_c(rig, heliostat, tmp_path):
    command = [rig.binary, "record", "--seconds", "3600", "--out", "rec", "--json"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as recorder:
        assert b"Recording" in recorder.stderr.readline()
        (tmp_path / "incast.csv").write_text(HEADER + "".join(f"0,{src},0,200000000,\n" for src in range(1, 16)))
        heliostat("replay", "incast.csv", "--out", "live")
        recorder.send_signal(signal.SIGINT)
        assert json.load(recorder.stdout)["seconds"] < 3600 and recorder.wait() == 0
    heliostat("rehearse", "--from", "rec", "--out", "r")
    assert (summary(tmp_path / "r")["bytes"]["delivered"], summary(tmp_path / "r")["flows"]["count"]) == (3e9, 15)


def test_a_flow_under_way_is_recorded_with_what_is_left(rig, tmp_path):
    (tmp_path / "long.csv").write_text(HEADER + "0,1,2,1e15,\n")
    rig.heliostat("replay", "long.csv")
    wait_until(lambda: rig.curl("/v1/demand").body["pairs"])
    facts = rig.json("record", "--seconds", 0.1, "--out", "rec")
    assert facts["rows"] == 1 and 0.9e15 < facts["bytes"] < 1e15


def test_explain_gives_numbers_and_answers_of_the_past(rig, heliostat, tmp_path):
    with steady_ring(rig, tmp_path):
        wait_until(lambda: [circuit["lit"] for circuit in rig.json("explain", 3, 4)["circuits"]] == [True, True])
        wait_until(lambda: [rig.json("explain", 3, 4)[key] for key in ["gbps", "circuits_wanted"]] == [180, 2])
        wait_until(lambda: of_pairs(rig.json("demand", "--tor", 3), "src", "dst") == RING[2:4])
    past = rig.json("explain", 3, 4, "--at", "-0s")
    lit_at = max(circuit["since"] for circuit in past["circuits"]) + 1e-5
    heliostat("schedule", "pin", 6, 3, 9, "--force")
    circuits = rig.curl(f"/v1/explain?src=3&dst=4&at={lit_at}", holder="viewer").body["circuits"]
    assert [circuit["spine"] for circuit in circuits] == [6, 7] and circuits[0]["until"] > lit_at
    assert "goes back only to" in heliostat("explain", 3, 4, "--at", "-2h", status=2).stderr
    for hours in [0, -7]:
        date = datetime.fromtimestamp(lit_at, timezone(timedelta(hours=hours))).isoformat().replace("+00:00", "Z")
        assert [circuit["spine"] for circuit in rig.json("explain", 3, 4, "--at", date)["circuits"]] == [6, 7]
    for wrong in ["10m", "-10", "-nanm", "9e99", "-1e9d", "2024-05-01 02:00:00", "2150-01-01T00:00:00Z"]:
        assert "`at` must be" in heliostat("explain", 3, 4, f"--at={wrong}", status=2).stderr
    assert rig.curl("/v1/demand?tor=16").code == rig.curl("/v1/demand?top=0").code == 400


@pytest.fixture
def recording(tmp_path):
    """A ring whose traffic would not fit without its circuits."""
    folder = tmp_path / "rec"
    folder.mkdir()
    (folder / "settings.toml").write_text(SMALL_FABRIC)
    (folder / "trace.csv").write_text(ring(320, 1.5))
    (folder / "wiring.jsonl").write_text(schedule(connect(6, *RING), connect(7, *RING)))
    (folder / "state.toml").write_text("version = 1\n")
    return folder


@pytest.mark.parametrize("engine", ["fast", "full"])
def test_a_disconnect_of_recorded_circuits_that_is_held_back_fails(heliostat, recording, tmp_path, engine):
    lines = [{"version": 1}, *({"at_us": 0, "spine": spine, "disconnect": RING} for spine in (6, 7))]
    (tmp_path / "s.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    compared = heliostat("compare", "--from", "rec", "--schedule", "s.jsonl", "--engine", engine, "--out", "c",
                         status=1)
    assert "held back" in compared.stdout + compared.stderr


@pytest.mark.parametrize("engine", ["fast", "full"])
def test_fillers_from_before_the_trace_make_way_for_the_recorded_circuits(heliostat, recording, tmp_path, engine):
    (recording / "settings.toml").write_text("tors = 16\nstatic.spines = 2\nrotor.spines = 4\ndemand_aware.spines = 2\n"
                                             "demand_aware.ports = 4\nplanner.fill_from_percent = 0\n")
    pairs = [(0, 5), (4, 9), (8, 13), (12, 1)]
    (recording / "wiring.jsonl").write_text(schedule(connect(6, *pairs), connect(7, *pairs)))
    (recording / "trace.csv").write_text(ring(10, 0.1))
    (recording / "state.toml").write_text("version = 1\nplanning_paused = true\n")
    heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", "r")
    with open(tmp_path / "r/circuits.csv") as file:
        lit = [(int(row["src"]), int(row["dst"])) for row in csv.DictReader(file) if int(row["down_us"]) > 0]
    assert sorted(lit) == sorted(pairs * 2)


def test_a_schedule_that_a_live_fabric_would_hold_back_is_held_back(heliostat, recording, tmp_path):
    away = [(src, (src + 5) % 16) for src in range(16)]
    (tmp_path / "s.jsonl").write_text(schedule(connect(6, *away), connect(7, *away)))
    for engine in ["fast", "full"]:
        done = heliostat("rehearse", "--from", "rec", "--schedule", "s.jsonl", "--engine", engine, "--out", "r")
        assert "held back" in done.stdout and dropped(tmp_path / "r") == 0
    heliostat("rehearse", "--from", "rec", "--schedule", "s.jsonl", "--policy", "adaptive", "--out", "both")
    assert "[0, 5]" in (tmp_path / "both/schedule.jsonl").read_text() and dropped(tmp_path / "both") == 0
    assert direct_share(tmp_path / "both") > direct_share(tmp_path / "r")
    compared = heliostat("compare", "--from", "rec", "--schedule", "s.jsonl", "--out", "c", status=1)
    assert "held back" in compared.stdout + compared.stderr


def test_a_drain_that_was_waiting_goes_on_waiting(heliostat, recording, tmp_path):
    (recording / "state.toml").write_text(
        "version = 1\n" + "".join(f"[[drain]]\nspine = {spine}\nwaiting = true\n" for spine in [6, 7]))
    heliostat("rehearse", "--from", "rec", "--out", "r")
    assert dropped(tmp_path / "r") == 0
    assert max(drain["done_ms"] for drain in summary(tmp_path / "r")["drains"]) > 1500


def test_a_pause_holds_unless_a_policy_is_named_and_a_pin_holds_always(heliostat, recording, tmp_path):
    (recording / "wiring.jsonl").write_text(schedule())
    (recording / "trace.csv").write_text(ring(200, 0.3))
    (recording / "state.toml").write_text("version = 1\nplanning_paused = true\n[[pin]]\nspine = 6\nsrc = 0\ndst = 9\n")
    heliostat("rehearse", "--from", "rec", "--out", "paused")
    heliostat("rehearse", "--from", "rec", "--policy", "adaptive", "--out", "planned")
    assert direct_share(tmp_path / "paused") == 0 and direct_share(tmp_path / "planned") > 0.8
    with open(tmp_path / "planned/circuits.csv") as circuits:
        assert [row["dst"] for row in csv.DictReader(circuits) if (row["spine"], row["src"]) == ("6", "0")] == ["9"]


def test_another_fabric_starts_with_what_it_can_hold(heliostat, recording, tmp_path):
    (tmp_path / "g.toml").write_text("tors = 16\n[demand_aware]\nspines = 1\nduplex = true\n")
    noted = heliostat("rehearse", "--from", "rec", "--fabric", "g.toml", "--out", "r").stderr
    assert "starts with 16 circuits" in noted and summary(tmp_path / "r")["broken_promises"] == []


def test_racks_that_were_brought_in_are_present_whatever_the_fabric_file_still_says(heliostat, recording, tmp_path):
    (recording / "settings.toml").write_text("absent_tors = [[12, 15]]\n" + SMALL_FABRIC)
    (recording / "trace.csv").write_text(ring(150, 0.1))
    for engine in ["fast", "full"]:
        heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", "r")
        assert direct_share(tmp_path / "r") == 1


def test_results_name_only_the_first_few_drains(heliostat, recording, tmp_path):
    (recording / "trace.csv").write_text(ring(1, 0.1))
    (recording / "state.toml").write_text(
        "version = 1\n" + "".join(f"[[drain]]\nspine = 0\ntor = {tor}\n" for tor in range(16)))
    heliostat("rehearse", "--from", "rec", "--out", "r")
    (warning,) = summary(tmp_path / "r")["warnings"]
    assert warning.startswith("drained at the start") and warning.endswith(" and 8 more")


def test_capacity_is_not_limited_by_a_dark_start(heliostat, recording, tmp_path):
    (recording / "settings.toml").write_text("buffer_mib = 16\n" + SMALL_FABRIC)
    (recording / "trace.csv").write_text(ring(200, 0.1))
    found = [json.loads(heliostat("capacity", *source, "--policy", "adaptive", "--json").stdout)["candidates"][0]
             for source in [["--from", "rec"], ["--trace", "rec/trace.csv", "--fabric", "rec/settings.toml"]]]
    assert found[0]["scale"] > 1.4 * found[1]["scale"]


@pytest.mark.parametrize("state, cause", [
    ("version = 2\n", "state.toml:1: version"),
    ("version = 1\n[[pin]]\nspine = 2\nsrc = 0\ndst = 1\n", "state.toml:3:"),
    ("version = 1\n[[pin]]\nspine = 6\nsrc = 1\ndst = 1\n", "a pin needs two ToRs"),
    ("version = 1\n[[drain]]\n", "a drain takes"),
    (None, "has no state.toml"),
])
def test_a_damaged_recording_is_refused(heliostat, recording, tmp_path, state, cause):
    (recording / "state.toml").unlink()
    if state:
        (recording / "state.toml").write_text(state)
    assert cause in heliostat("rehearse", "--from", "rec", "--out", "r", status=2).stderr
    assert not (tmp_path / "r").exists()
