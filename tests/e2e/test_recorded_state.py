"""A rehearsal starts as its recording stood, with the requests that were waiting then."""

import csv
import json
import tarfile
from pathlib import Path

import pytest
from jobs_support import rows_of
from live_support import SMALL_FABRIC
from operator_support import connect, schedule

pytestmark = pytest.mark.offline

RING = [(src, (src + 1) % 16) for src in range(16)]
WAITING_DRAIN = "[[drain]]\nspine = 6\nwaiting = true\n"
BLOCKED_PIN = "[[pin]]\nspine = 6\nsrc = 0\ndst = 9\n"
both_engines = pytest.mark.parametrize("engine", ["fast", "full"])


def record(tmp_path, state="", gbps=360, equipment=""):
    """A ring with two circuits for each pair."""
    folder = tmp_path / "rec"
    folder.mkdir()
    (folder / "settings.toml").write_text(SMALL_FABRIC.replace("[demand_aware]", f"[demand_aware]\n{equipment}"))
    (folder / "trace.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"0,{src},{dst},{gbps * 50_000_000},400000\n" for src, dst in RING))
    (folder / "wiring.jsonl").write_text(schedule(connect(6, *RING), connect(7, *RING)))
    (folder / "state.toml").write_text("version = 1\n" + state)


def lit_at(tmp_path, ms):
    return {(int(row["spine"]), int(row["src"]), int(row["dst"])) for row in rows_of(tmp_path / "r/circuits.csv")
            if row["up_us"] and int(row["up_us"]) <= ms * 1000 < int(row["down_us"])}


@both_engines
def test_a_pin_that_was_blocked_waits_for_the_traffic_to_end(heliostat, tmp_path, engine):
    record(tmp_path, "planning_paused = true\n" + BLOCKED_PIN)
    with open(tmp_path / "rec/trace.csv", "a") as trace:
        trace.write("0,3,4,1000,9000000\n")
    assert "differs" not in heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", "r").stderr
    assert lit_at(tmp_path, 0) == lit_at(tmp_path, 399) == {(spine, *pair) for spine in (6, 7) for pair in RING}
    assert (6, 0, 9) in lit_at(tmp_path, 8900)


@both_engines
@pytest.mark.parametrize("gbps, status", [(360, 1), (10, 0)])
def test_a_recorded_pin_that_outwaits_the_traffic_fails_a_comparison(heliostat, tmp_path, engine, gbps, status):
    record(tmp_path, BLOCKED_PIN, gbps=gbps)
    done = heliostat("compare", "--from", "rec", "--policy", "adaptive", "--engine", engine, "--out", "c",
                     status=status)
    assert ("the recorded pin from ToR 0 to ToR 9" in done.stdout + done.stderr) == bool(status)


@both_engines
@pytest.mark.parametrize("state, cause", [(WAITING_DRAIN, "spine 6 is drained"), (BLOCKED_PIN, "pinned circuit")])
def test_a_schedule_is_checked_against_the_requests_that_waited(heliostat, tmp_path, engine, state, cause):
    record(tmp_path, state)
    (tmp_path / "s.jsonl").write_text(schedule(connect(6, (3, 9))))
    for command in "rehearse", "compare":
        done = heliostat(command, "--from", "rec", "--schedule", "s.jsonl", "--engine", engine, "--out", command,
                         status=2)
        assert cause in done.stderr


@both_engines
def test_a_waiting_drain_stands_beside_a_schedule_for_another_spine(heliostat, tmp_path, engine):
    record(tmp_path, WAITING_DRAIN, gbps=10)
    (tmp_path / "s.jsonl").write_text(schedule(connect(7, (3, 9), at_us=100_000)))
    done = heliostat("rehearse", "--from", "rec", "--schedule", "s.jsonl", "--engine", engine, "--out", "r", "--json")
    summary = json.loads(done.stdout)
    assert [drain["outcome"] for drain in summary["drains"]] == ["done"] and summary["warnings"] == []
    assert (7, 3, 9) in lit_at(tmp_path, 399)


@both_engines
def test_a_reservation_at_the_start_finds_planning_on(heliostat, tmp_path, engine):
    record(tmp_path, gbps=180)
    (tmp_path / "pairs.csv").write_text("src,dst,gbps\n0,9,100\n")
    (tmp_path / "f.toml").write_text(
        '[[fault]]\nat_ms = 0\naction = "reserve"\njob = "job"\nttl_ms = 60000\npairs = "pairs.csv"\n')
    done = heliostat("rehearse", "--from", "rec", "--faults", "f.toml", "--engine", engine, "--out", "r", "--json")
    assert [each["outcome"] for each in json.loads(done.stdout)["reservations"]] == ["done"]


@pytest.mark.parametrize("equipment, least_lit", [
    ("port_failure_period_ms = 20\nport_repair_ms = 100", 8),
    ("port_failure_period_ms = 500\nport_repair_ms = 3600000", 8),
    ("lock_us = 60000000", 32),
])
def test_equipment_that_fails_or_is_slow_starts_with_the_circuits_that_it_can_hold(
        heliostat, tmp_path, equipment, least_lit):
    record(tmp_path, "".join(f"[[pin]]\nspine = 7\nsrc = {src}\ndst = {dst}\n" for src, dst in RING)
           + "[[drain]]\nspine = 0\n", gbps=10, equipment=equipment)
    heliostat("rehearse", "--from", "rec", "--engine", "full", "--out", "r")
    assert len(lit_at(tmp_path, 0)) >= least_lit


@both_engines
def test_a_recording_by_0_7_0_opens_whole(heliostat, tmp_path, engine):
    with tarfile.open(Path(__file__).parent / "stored_by_0.7.0/recording.tar.gz") as archive:
        archive.extractall(tmp_path)
    done = heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", "r", "--json")
    summary, rows = json.loads(done.stdout), rows_of(tmp_path / "rec/trace.csv")
    assert "differs" not in done.stderr
    assert summary["bytes"]["accepted"] == sum(int(row["bytes"]) for row in rows)
    assert summary["flows"]["count"] == sum(row["duration_us"] == "0" for row in rows) > 0
    assert lit_at(tmp_path, 0) == {(6, 0, 3), (7, 0, 3), (7, 8, 9)}
    assert "drained at the start: spine 3" in summary["warnings"]
    assert [drain["name"] for drain in summary["drains"]] == ["spine 6"]
    (tmp_path / "s.jsonl").write_text(schedule(connect(7, (8, 10))))
    assert "pinned" in heliostat("rehearse", "--from", "rec", "--schedule", "s.jsonl", "--out", "s", status=2).stderr


@both_engines
def test_a_recording_by_0_8_0_opens_whole(heliostat, tmp_path, engine):
    """It has a job's circuits as pins."""
    with tarfile.open(Path(__file__).parent / "stored_by_0.8.0/recording.tar.gz") as archive:
        archive.extractall(tmp_path)
    done = heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", "r", "--json")
    summary = json.loads(done.stdout)
    assert "differs" not in done.stderr
    assert summary["bytes"]["accepted"] == sum(int(row["bytes"]) for row in rows_of(tmp_path / "rec/trace.csv")) > 0
    assert lit_at(tmp_path, 0) == {(6, 0, 1), (6, 1, 0), (6, 8, 9), (6, 9, 8)}
    assert "drained at the start: the port of ToR 15 on spine 7" in summary["warnings"]


@both_engines
@pytest.mark.parametrize("equipment", ["ports = 8\n", "ports = 8\nduplex = true\n"])
def test_no_circuit_takes_a_fibre_that_had_failed(heliostat, tmp_path, engine, equipment):
    """Bug 3043. Every fibre that could join ToR 0 to ToR 9 has failed."""
    def pairs_lit():
        heliostat("rehearse", "--from", "rec", "--engine", engine, "--out", "r")
        return {(src, dst) for _, src, dst in lit_at(tmp_path, 90)}

    record(tmp_path, equipment=equipment)
    (tmp_path / "rec/wiring.jsonl").write_text('{"version": 1}\n')
    (tmp_path / "rec/trace.csv").write_text(
        "start_us,src,dst,bytes,duration_us\n0,0,9,2000000000,100000\n0,5,14,2000000000,100000\n")
    assert {(0, 9), (5, 14)} <= pairs_lit()
    fibres = list(csv.DictReader(heliostat("fabric", "cabling", "rec/settings.toml").stdout.splitlines()))
    entries = {row["to"] for row in fibres if row["from"] == "tor:0"}
    exits = {row["from"] for row in fibres if row["to"] == "tor:9"}
    with open(tmp_path / "rec/state.toml", "a") as state:
        state.writelines(f"[[failed_fibres]]\nfrom_device = {row['from'][7:]}\nto_device = {row['to'][7:]}\ncount = 1\n"
                         for row in fibres if row["from"] in entries and row["to"] in exits)
    lit = pairs_lit()
    assert (5, 14) in lit and (0, 9) not in lit
    heliostat("fabric", "check", "r/settings.toml")


@pytest.mark.parametrize("command, ends, equipment", [
    ("rehearse", [(0, 2), (0, 3)], ""), ("rehearse", [(0, 2), (1, 2)], ""),
    pytest.param("run", [(0, 2), (0, 3)], "", marks=pytest.mark.live),
    ("rehearse", [(0, 2), (0, 3), (1, 2), (1, 3)], ""), ("rehearse", [(0, 2), (0, 3)], "duplex = true\n")])
def test_a_device_that_had_lost_all_its_fibres_leaves_a_valid_cabling(heliostat, tmp_path, command, ends, equipment):
    """Bug 3170. Devices 0 and 1 of spine 6 take the ToRs' light, and 2 and 3 give it back."""
    record(tmp_path, "".join(f"[[failed_fibres]]\nfrom_device = {a}\nto_device = {b}\ncount = 4\n" for a, b in ends),
           equipment="ports = 8\n" + equipment)
    (tmp_path / "rec/wiring.jsonl").write_text('{"version": 1}\n')
    heliostat(command, "--from", "rec", "--out", "r")
    heliostat("fabric", "check", "r/settings.toml")
    fibres = list(csv.DictReader(heliostat("fabric", "cabling", "rec/settings.toml").stdout.splitlines()))
    entry = {row["from"]: row["to"] for row in fibres if row["spine"] == "6"}
    way_out = {row["to"]: row["from"] for row in fibres if row["spine"] == "6"}
    used = {(entry[f"tor:{row['src']}"], way_out[f"tor:{row['dst']}"])
            for row in rows_of(tmp_path / "r/circuits.csv") if row["spine"] == "6"}
    assert not used & {(f"device:{a}", f"device:{b}") for a, b in ends}
    assert used or len(ends) == 4


def record_a_dead_tor(tmp_path):
    record(tmp_path, "dead_tors = [12]\n[[drain]]\ntor = 12\n")
    (tmp_path / "rec/wiring.jsonl").write_text(schedule(connect(6, *(pair for pair in RING if 12 not in pair))))


@both_engines
@pytest.mark.parametrize("row", ["1,200000000,0", "*,200000000,0", "1,5000000000,100000"])
def test_a_dead_tor_sends_nothing(heliostat, tmp_path, engine, row):
    """Bug 3186."""
    record_a_dead_tor(tmp_path)
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,duration_us\n0,12,{row}\n")
    done = heliostat("rehearse", "--from", "rec", "--trace", "t.csv", "--engine", engine, "--out", "r", "--json")
    assert json.loads(done.stdout)["bytes"]["delivered"] == 0


@pytest.mark.parametrize("pair", ["0,12", "12,0"])
def test_a_job_that_waits_for_a_dead_tor_is_unfinished(heliostat, tmp_path, pair):
    """Bug 3185."""
    record_a_dead_tor(tmp_path)
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,job,id,after\n0,{pair},200000000,hit,a,\n"
                                    "0,1,2,200000000,hit,b,a\n0,3,4,200000000,spared,c,\n")
    summary = json.loads(heliostat("rehearse", "--from", "rec", "--trace", "t.csv", "--out", "r", "--json").stdout)
    assert summary["complete"] and summary["jobs"]["unfinished"] == 1
    assert any("never started" in warning for warning in summary["warnings"])
    assert [row["job"] for row in rows_of(tmp_path / "r/jobs.csv") if row["end_us"]] == ["spared"]
    heliostat("compare", "--from", "rec", "--trace", "t.csv", "--policy", "adaptive", "--out", "c", status=1)


@both_engines
def test_an_absent_rack_is_not_dead_in_a_fabric_that_has_it(heliostat, tmp_path, engine):
    """Bug 3195."""
    record_a_dead_tor(tmp_path)
    settings = tmp_path / "rec/settings.toml"
    (tmp_path / "whole.toml").write_text(settings.read_text())
    settings.write_text("absent_tors = [[12, 12]]\n" + settings.read_text())
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n0,1,*,100000000,100000\n")
    for fabric in settings, "whole.toml":
        done = heliostat("rehearse", "--from", "rec", "--trace", "t.csv", "--fabric", fabric, "--engine", engine,
                         "--out", "r", "--json")
        assert json.loads(done.stdout)["bytes"]["delivered"] == 100000000


def job_on(spine, ttl_ms=60_000, name="train"):
    return (f'[[reservation]]\njob = "{name}"\nttl_ms = {ttl_ms}\npairs = [{{src = 0, dst = 1, mbps = 100000}}]\n'
            f"circuits = [{{spine = {spine}, src = 0, dst = 1}}]\n")


@both_engines
@pytest.mark.parametrize("gbps, status", [(360, 1), (10, 0)])
def test_a_recorded_job_moves_for_a_drain_if_there_is_room(heliostat, tmp_path, engine, gbps, status):
    """Bug 3274."""
    record(tmp_path, job_on(6) + WAITING_DRAIN, gbps=gbps)
    done = heliostat("compare", "--from", "rec", "--policy", "adaptive", "--engine", engine, "--out", "c", "--json",
                     status=status)
    summary = json.loads(done.stdout)["candidates"][0]["summary"]
    assert [each["outcome"] for each in summary["reservations"] + summary["drains"]] == ["done", "done"]
    assert any("still waiting" in warning for warning in summary["warnings"]) == bool(status)


@both_engines
@pytest.mark.parametrize("spine", [6, 7])
def test_a_recorded_job_holds_the_same_one_of_its_pairs_circuits(heliostat, tmp_path, engine, spine):
    record(tmp_path, job_on(spine), gbps=10)
    for taken, status in (spine, 2), (13 - spine, 0):
        (tmp_path / "s.jsonl").write_text(schedule(connect(taken, (0, 9), at_us=100_000)))
        done = heliostat("rehearse", "--from", "rec", "--schedule", "s.jsonl", "--engine", engine, "--out", "r",
                         status=status)
        assert ("job train has reserved" in done.stderr) == bool(status)
    assert lit_at(tmp_path, 0) == {(spine, *pair) for spine in (6, 7) for pair in RING}


@both_engines
@pytest.mark.parametrize("state, cause", [
    (job_on(7) + job_on(6, name="other"), "job other has reserved"),
    (job_on(7) + "[[pin]]\nspine = 6\nsrc = 0\ndst = 1\n", "pinned circuit"),
    (job_on(6) + "[[pin]]\nspine = 6\nsrc = 0\ndst = 1\n", "job train has reserved")], ids=["job", "pin", "both"])
def test_a_recorded_job_shares_its_pair_as_it_did(heliostat, tmp_path, engine, state, cause):
    record(tmp_path, state, gbps=10)
    (tmp_path / "s.jsonl").write_text(schedule(connect(6, (0, 9))))
    done = heliostat("rehearse", "--from", "rec", "--schedule", "s.jsonl", "--engine", engine, "--out", "r", status=2)
    assert cause in done.stderr


@both_engines
@pytest.mark.parametrize("released, outcome", [(True, "done"), (False, "refused")])
def test_a_recorded_job_stands_until_it_is_released(heliostat, tmp_path, engine, released, outcome):
    record(tmp_path, job_on(6, ttl_ms=50), gbps=10)
    (tmp_path / "pairs.csv").write_text("src,dst,gbps\n0,9,200\n")
    (tmp_path / "f.toml").write_text(
        '[[fault]]\nat_ms = 150\naction = "release"\njob = "train"\n' * released
        + '[[fault]]\nat_ms = 200\naction = "reserve"\njob = "next"\nttl_ms = 60000\npairs = "pairs.csv"\n')
    done = heliostat("rehearse", "--from", "rec", "--faults", "f.toml", "--engine", engine, "--out", "r", "--json")
    outcomes = [each["outcome"] for each in json.loads(done.stdout)["reservations"]]
    assert outcomes == ["done"] * (1 + released) + [outcome]


@both_engines
@pytest.mark.parametrize("spines, outcome", [(1, "done"), (0, "invalid")])
def test_another_fabric_places_a_recorded_job_anew_or_says_that_it_cannot(heliostat, tmp_path, engine, spines, outcome):
    record(tmp_path, job_on(7), gbps=10)
    (tmp_path / "f.toml").write_text(SMALL_FABRIC.replace("spines = 2", f"spines = {spines}"))
    done = heliostat("rehearse", "--from", "rec", "--fabric", "f.toml", "--engine", engine, "--out", "r", "--json")
    assert [each["outcome"] for each in json.loads(done.stdout)["reservations"]] == [outcome]


@pytest.mark.parametrize("period_ms, repair_ms", [(20, 100), (500, 3_600_000)])
def test_a_recorded_job_is_set_up_on_ports_that_fail(heliostat, tmp_path, period_ms, repair_ms):
    record(tmp_path, job_on(7), gbps=10,
           equipment=f"port_failure_period_ms = {period_ms}\nport_repair_ms = {repair_ms}")
    heliostat("rehearse", "--from", "rec", "--engine", "full", "--out", "r")
    assert len(lit_at(tmp_path, 0)) >= 8


def outcomes_of(done):
    summary = json.loads(done.stdout)["candidates"][0]["summary"]
    return {each["job"]: each["outcome"] for each in summary["reservations"]}


@both_engines
def test_recorded_jobs_hold_back_no_drain(heliostat, tmp_path, engine):
    """Bug 3281."""
    def drained_at_ms(state):
        (tmp_path / "rec/state.toml").write_text("version = 1\nplanning_paused = true\n" + state)
        done = heliostat("rehearse", "--from", "rec", "--faults", "f.toml", "--engine", engine, "--out", "r", "--json")
        return json.loads(done.stdout)["drains"][0]["done_ms"]

    record(tmp_path, gbps=10)
    (tmp_path / "f.toml").write_text('[[fault]]\nat_ms = 0\naction = "drain"\nspine = 3\nforce = true\n')
    jobs = "".join(job_on(spine, name=f"j{spine}-{src}").replace("src = 0, dst = 1", f"src = {src}, dst = {dst}")
                   for spine in (6, 7) for src, dst in RING)
    assert drained_at_ms(jobs) == pytest.approx(drained_at_ms(""), abs=10)


@pytest.mark.parametrize("targets", [["tor:0"], ["controller:0", "controller:1"]], ids=["host", "majority"])
def test_an_early_fault_fails_no_recorded_job(heliostat, tmp_path, targets):
    """Bug 3284."""
    record(tmp_path, job_on(6), gbps=10)
    (tmp_path / "f.toml").write_text("".join(
        f'[[fault]]\nat_ms = 10\naction = "kill"\ntarget = "{target}"\n' for target in targets))
    done = heliostat("compare", "--from", "rec", "--policy", "adaptive", "--faults", "f.toml", "--out", "c", "--json")
    assert outcomes_of(done) == {"train": "done"}


@both_engines
def test_a_job_that_needs_more_circuits_is_placed_ahead_of_a_schedule(heliostat, tmp_path, engine):
    """Bug 3284."""
    record(tmp_path, job_on(6), gbps=10)
    (tmp_path / "f.toml").write_text("link_gbps = 50\n" + SMALL_FABRIC)
    (tmp_path / "s.jsonl").write_text(schedule(connect(6, (5, 9), at_us=100_000)))
    done = heliostat("compare", "--from", "rec", "--fabric", "f.toml", "--schedule", "s.jsonl", "--engine", engine,
                     "--out", "c", "--json")
    assert outcomes_of(done) == {"train": "done"}


@both_engines
def test_a_recorded_job_that_another_crowds_out_fails_a_comparison(heliostat, tmp_path, engine):
    record(tmp_path, job_on(6) + job_on(7, name="urgent") + "priority = 1\n", gbps=10)
    (tmp_path / "f.toml").write_text(SMALL_FABRIC.replace("spines = 2", "spines = 1"))
    done = heliostat("compare", "--from", "rec", "--fabric", "f.toml", "--policy", "adaptive", "--engine", engine,
                     "--out", "c", "--json", status=1)
    assert outcomes_of(done) == {"train": "refused", "urgent": "done"}


@both_engines
def test_an_idle_circuit_keeps_no_urgent_job_off_another_fabric(heliostat, tmp_path, engine):
    """Bug 3315."""
    record(tmp_path, gbps=10)
    (tmp_path / "rec/wiring.jsonl").write_text(schedule(connect(6, (0, 1), (4, 9)), connect(7, (0, 2), (4, 5))))
    (tmp_path / "rec/state.toml").write_text("version = 1\n" + job_on(6) + """
[[reservation]]
job = "urgent"
ttl_ms = 60000
priority = 9
pairs = [{src = 0, dst = 2, mbps = 100000}, {src = 4, dst = 5, mbps = 100000}]
circuits = [{spine = 7, src = 0, dst = 2}, {spine = 7, src = 4, dst = 5}]
""")
    (tmp_path / "f.toml").write_text(SMALL_FABRIC.replace("spines = 2", "spines = 1"))
    done = heliostat("compare", "--from", "rec", "--fabric", "f.toml", "--policy", "adaptive", "--engine", engine,
                     "--out", "c", "--json", status=1)
    assert outcomes_of(done) == {"train": "refused", "urgent": "done"}


@both_engines
@pytest.mark.parametrize("equipment", ["", "duplex = true"], ids=["simplex", "duplex"])
def test_other_circuits_make_way_for_a_job_that_needs_more(heliostat, tmp_path, engine, equipment):
    record(tmp_path, job_on(6), gbps=10)
    (tmp_path / "rec/wiring.jsonl").write_text(schedule(connect(6, (0, 1)), connect(7, (0, 2), (3, 1), (4, 5))))
    fabric = SMALL_FABRIC.replace("[demand_aware]", f"[demand_aware]\n{equipment}")
    (tmp_path / "f.toml").write_text("link_gbps = 50\n" + fabric)
    done = heliostat("rehearse", "--from", "rec", "--fabric", "f.toml", "--engine", engine, "--out", "r", "--json")
    assert [each["outcome"] for each in json.loads(done.stdout)["reservations"]] == ["done"]
    assert lit_at(tmp_path, 0) >= {(6, 0, 1), (7, 0, 1), (7, 4, 5)}


@both_engines
def test_a_job_that_cannot_fit_leaves_its_ports_to_one_that_can(heliostat, tmp_path, engine):
    record(tmp_path, job_on(6) + job_on(7, name="other").replace("dst = 1", "dst = 2"), gbps=10)
    (tmp_path / "rec/wiring.jsonl").write_text(schedule(connect(6, (0, 1)), connect(7, (0, 2))))
    (tmp_path / "f.toml").write_text("link_gbps = 50\n" + SMALL_FABRIC)
    done = heliostat("rehearse", "--from", "rec", "--fabric", "f.toml", "--engine", engine, "--out", "r", "--json")
    assert [each["outcome"] for each in json.loads(done.stdout)["reservations"]] == ["done", "refused"]
