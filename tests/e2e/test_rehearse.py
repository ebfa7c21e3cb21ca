"""`heliostat rehearse`: repeatable results, recorded schedules, faults and the costs of virtual time."""

import csv
import json

import pytest

pytestmark = pytest.mark.offline

TORS = 64
LOSSY = "[rehearsal]\nlost_reports_percent = 20\nlost_reports_span_ms = 50\n"
HURT_AND_MEND = [("kill", "restart"), ("pause", "resume"), ("isolate", "heal")]


@pytest.fixture
def rehearse(heliostat, tmp_path):
    """Rehearses a generated trace into a new folder, and returns the summary."""

    def run(out, *args, shape="drift", fabric="", faults=()):
        trace = tmp_path / f"{shape}.csv"
        if not trace.exists():
            heliostat("trace", "generate", shape, "--tors", TORS, "--seconds", 0.6, "--out", trace)
        (tmp_path / "fabric.toml").write_text(f"tors = {TORS}\n{fabric}")
        if faults:
            entry = '[[fault]]\nat_ms = {}\naction = "{}"\ntarget = "{}"\n'
            (tmp_path / "faults.toml").write_text("".join(entry.format(*fault) for fault in faults))
            args += ("--faults", "faults.toml")
        heliostat("rehearse", "--trace", trace, "--fabric", "fabric.toml", "--out", out, *args)
        return json.loads((tmp_path / out / "summary.json").read_text())

    return run


def files(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def circuits(folder):
    with open(folder / "circuits.csv", newline="") as file:
        return [{key: int(value) for key, value in row.items()} for row in csv.DictReader(file)]


def stage_lines(folder):
    return [json.loads(line) for line in (folder / "schedule.jsonl").read_text().splitlines()[1:]]


def lit_between(folder, first_ms, last_ms):
    return [row for row in circuits(folder) if first_ms * 1000 <= row["up_us"] < last_ms * 1000]


@pytest.mark.parametrize("fabric", ["", LOSSY], ids=["default", "lossy"])
def test_results_are_the_same_on_any_number_of_threads(rehearse, tmp_path, fabric):
    faults = [(100, "kill", "leader"), (200, "pause", "tor:3"), (300, "resume", "tor:3")]
    for threads in (1, 2, 7):
        rehearse(f"r{threads}", "--threads", threads, faults=faults, fabric=fabric)
    assert files(tmp_path / "r1") == files(tmp_path / "r2") == files(tmp_path / "r7")


def test_losing_every_report_breaks_no_promise(rehearse):
    summary = rehearse("r", fabric="[rehearsal]\nlost_reports_percent = 100\n")
    assert summary["score"]["circuits"] == 0
    assert summary["bytes"]["accepted"] == summary["setup"]["trace_bytes"]
    assert summary["broken_promises"] == []


def test_the_digest_follows_the_seed(rehearse):
    assert rehearse("a", "--seed", 1)["digest"] != rehearse("b", "--seed", 2)["digest"]


@pytest.mark.parametrize(
    "shape, policy",
    [
        ("drift", "adaptive"),
        ("squeeze", "adaptive"),
        ("flows", "adaptive"),
        ("drift", "greedy"),
        ("drift", "helios"),
    ],
)
def test_a_recorded_schedule_repeats_its_circuits_and_bytes(rehearse, tmp_path, shape, policy):
    first = rehearse("first", "--policy", policy, shape=shape)
    again = rehearse("again", "--schedule", "first/schedule.jsonl", shape=shape)
    assert len(circuits(tmp_path / "first")) > TORS
    assert files(tmp_path / "again")["circuits.csv"] == files(tmp_path / "first")["circuits.csv"]
    assert again["bytes"] == first["bytes"]
    assert stage_lines(tmp_path / "again") == stage_lines(tmp_path / "first")


def test_a_written_schedule_is_lit_a_dark_time_after_it_is_due(rehearse, tmp_path):
    (tmp_path / "plan.jsonl").write_text(
        '{"version": 1, "staged": false}\n'
        '{"at_us": 0, "spine": 48, "connect": [[0, 7], [7, 0]]}\n'
        '{"at_us": 250000, "spine": 48, "connect": [[0, 9]], "disconnect": [[7, 0]]}\n'
    )
    rehearse("r", "--schedule", "plan.jsonl")
    rows = {(row["src"], row["dst"]): row for row in circuits(tmp_path / "r")}
    assert set(rows) == {(0, 7), (7, 0), (0, 9)}
    assert 10_000 < rows[0, 7]["up_us"] < 12_000
    assert 250_000 < rows[0, 7]["down_us"] < 252_000
    assert 500_000 < rows[7, 0]["down_us"] < 522_000  # It is in use, and so is tried first.
    assert rows[0, 9]["up_us"] >= rows[0, 7]["down_us"] + 10_000


def write_late_step(folder, staged):
    (folder / "plan.jsonl").write_text(
        json.dumps({"version": 1, "staged": staged})
        + '\n{"at_us": 0, "spine": 48, "connect": [[0, 7]]}'
        + '\n{"at_us": 2000000, "spine": 48, "connect": [[0, 9], [33, 50]]}\n'
    )


@pytest.mark.parametrize("staged", [False, True])
def test_a_step_after_the_trace_is_lit_before_the_run_ends(rehearse, tmp_path, staged):
    write_late_step(tmp_path, staged)
    rehearse("r", "--schedule", "plan.jsonl")
    assert {(row["src"], row["dst"]) for row in lit_between(tmp_path / "r", 2010, 2012)} == {(0, 9), (33, 50)}
    rehearse("again", "--schedule", "r/schedule.jsonl")
    assert circuits(tmp_path / "again") == circuits(tmp_path / "r")


def test_a_run_gives_up_on_a_step_that_a_fault_keeps_dark(rehearse, tmp_path):
    write_late_step(tmp_path, staged=False)
    summary = rehearse("r", "--schedule", "plan.jsonl", faults=[(100, "kill", "switch:48")])
    assert "the switches never came to hold the whole schedule" in summary["warnings"]
    assert [(row["src"], row["dst"]) for row in circuits(tmp_path / "r")] == [(0, 7)]


def test_traffic_after_a_long_silence_enters_the_time_series_within_a_poll(rehearse, tmp_path):
    (tmp_path / "late.csv").write_text("start_us,src,dst,bytes,duration_us\n1000000,0,40,12500000000,1000000\n")
    rehearse("r", shape="late")
    with open(tmp_path / "r" / "timeseries.csv", newline="") as file:
        rates = {float(row["time_ms"]): float(row["accepted_gbps"]) for row in csv.DictReader(file)}
    assert [rates[time] for time in range(1060, 2001, 20)] == pytest.approx([100] * 48, abs=1)


@pytest.mark.parametrize(
    "setting, step, least_added_ms",
    [
        ("hop_us = 600", "confirm", 0.5),
        ("disk_sync_us = 2500", "commit", 2),
        ("hop_jitter_us = 1000", "confirm", 0.3),
        ("disk_jitter_us = 3000", "commit", 1),
        ("message_us = 60", "confirm", 0.1),
        ("packet_budget = 1500", "confirm", 0.2),
        ("planning_step_ns = 20000", "report_and_plan", 0.2),
    ],
)
def test_each_cost_of_virtual_time_lengthens_its_step(rehearse, setting, step, least_added_ms):
    usual = rehearse("usual")
    slow = rehearse("slow", fabric=f"[rehearsal]\n{setting}\n")
    assert slow["retarget_steps"][step]["p50_ms"] >= usual["retarget_steps"][step]["p50_ms"] + least_added_ms


def test_each_row_of_a_burst_is_charged_for(rehearse):
    """A host sends a dozen rows or more at once, and a replica is charged half the cost of each."""
    usual = rehearse("usual", shape="shift")
    slow = rehearse("slow", shape="shift", fabric="[rehearsal]\ndemand_row_ns = 20000\n")
    steps = [run["retarget_hops"]["report"]["p50_ms"] for run in (usual, slow)]
    assert steps[1] >= steps[0] + 0.1


def test_each_hop_is_timed_and_together_they_make_the_p99(rehearse):
    summary = rehearse("r", shape="shift", fabric="[rehearsal]\nhop_us = 700\ndisk_sync_us = 2000\n")
    hops = summary["retarget_hops"]
    for name in ("report", "prepare", "confirm"):
        assert 0.7 <= hops[name]["p50_ms"] < 1.3, name
    assert 2 <= summary["log_sync"]["p50_ms"] <= summary["log_sync"]["max_ms"] <= 4  # A write may wait for one sync.
    unseen = summary["score"]["p99_ms"] - sum(hop["of_p99_ms"] for hop in hops.values())
    assert abs(unseen - summary["retarget_steps"]["detect"]["p50_ms"]) < 0.5


def test_a_prepare_hides_the_commit_and_the_steps_say_so(rehearse, tmp_path):
    network = "[rehearsal]\nhop_us = 1000\ndisk_sync_us = 1000\n[control]\n"
    plain = rehearse("plain", fabric=network + "prepare_moves = false\n")
    prepared = rehearse("prepared", fabric=network)
    assert plain["retarget_steps"]["overlap"]["max_ms"] == 0
    assert prepared["retarget_steps"]["overlap"]["p50_ms"] >= 3
    assert prepared["score"]["p50_ms"] <= plain["score"]["p50_ms"] - 2.5
    steps = {name: step["p50_ms"] for name, step in prepared["retarget_steps"].items()}
    assert sum(steps.values()) - 2 * steps["overlap"] == pytest.approx(prepared["score"]["p50_ms"], abs=0.5)
    grants = [(row["spine"], row["src"], row["epoch"]) for row in circuits(tmp_path / "prepared")]
    assert len(set(grants)) == len(grants), "without faults, no circuit is given back"


def test_a_calibrated_network_is_exact_on_any_number_of_threads(rehearse):
    network = "[rehearsal]\nhop_jitter_us = 200\ndisk_jitter_us = 200\npacket_budget = 25000\ntor_hosts = 9\n"
    one = rehearse("one", "--threads", "1", fabric=network)
    assert one["digest"] == rehearse("three", "--threads", "3", fabric=network)["digest"]
    assert one["digest"] != rehearse("fewer", fabric=network.replace("= 9", "= 5"))["digest"]


@pytest.mark.parametrize(
    "hurt, mend",
    [*HURT_AND_MEND, ("kill", "restart-empty"), ("kill", "restart-old")],
)
def test_losing_the_leader_costs_only_time(rehearse, tmp_path, hurt, mend):
    summary = rehearse("r", faults=[(100, hurt, "leader"), (300, mend, "leader")])
    assert summary["control"]["term_changes"] == 1
    assert summary["bytes"]["delivered"] == summary["setup"]["trace_bytes"]
    assert lit_between(tmp_path / "r", 200, 300)
    assert "controller:0 following replica" in (tmp_path / "r" / "nodes.log").read_text()


@pytest.mark.parametrize(
    "action, at_ms, soonest_ms, latest_ms",
    [
        ("kill", 100, 0, 3),
        ("stop", 100, 0, 3),
        ("isolate", 100, 25, 33),  # The log has only just begun to grow, so the whole timeout applies.
        ("isolate", 450, 7, 15),
    ],
)
def test_a_lost_leader_is_replaced_at_once_or_after_a_timeout(rehearse, tmp_path, action, at_ms, soonest_ms, latest_ms):
    summary = rehearse("r", faults=[(at_ms, action, "leader")])
    log = (tmp_path / "r" / "nodes.log").read_text().splitlines()
    [elected] = [line for line in log if "elected in term 2" in line]
    assert soonest_ms < float(elected.split()[0]) - at_ms < latest_ms
    assert summary["score"]["p99_ms"] < latest_ms + 13, "then a need waits for little more than the dark time"
    assert summary["score"]["never_met"] == 0


def test_circuits_outlive_every_replica(rehearse, tmp_path):
    summary = rehearse("r", faults=[(200, "kill", f"controller:{replica}") for replica in range(5)])
    rows = circuits(tmp_path / "r")
    assert lit_between(tmp_path / "r", 201, 211), "moves that had committed still finish"
    assert not lit_between(tmp_path / "r", 212, 10_000)
    kept = [row for row in rows if row["down_us"] > 201_000]
    assert all(row["down_us"] >= 600_000 for row in kept)
    assert len({(row["src"], row["epoch"]) for row in kept}) > TORS, "some ToR holds several epochs"
    assert summary["dark_link_packets"] == 0


def test_a_stage_that_every_replica_died_without_reporting_is_recorded(rehearse, tmp_path):
    rehearse("calm")
    last = next(line for line in stage_lines(tmp_path / "calm") if line["at_us"] > 200_000)
    faults = [(last["at_us"] / 1000 + 1, "kill", f"controller:{replica}") for replica in range(5)]
    summary = rehearse("r", faults=faults)
    assert any(warning.endswith("from the switches alone") for warning in summary["warnings"])
    connected = {}
    for line in stage_lines(tmp_path / "r"):
        for pair in line["connect"]:
            connected.setdefault((line["spine"], *pair), line["at_us"])
    assert last["at_us"] <= stage_lines(tmp_path / "r")[-1]["at_us"] <= last["at_us"] + 1200
    for row in circuits(tmp_path / "r"):
        assert connected[row["spine"], row["src"], row["dst"]] + 10_000 <= row["up_us"]


@pytest.mark.parametrize("target", ["switch:48", "tor:0"])
@pytest.mark.parametrize("silence_ms, times_lit", [(870, 1), (1050, 2)])
def test_a_circuit_outlasts_a_silence_of_nearly_a_lease(rehearse, tmp_path, target, silence_ms, times_lit):
    write_late_step(tmp_path, staged=True)
    rehearse("r", "--schedule", "plan.jsonl", faults=[(700, "pause", target), (700 + silence_ms, "resume", target)])
    assert sum((row["src"], row["dst"]) == (0, 7) for row in circuits(tmp_path / "r")) == times_lit


@pytest.mark.parametrize("target", ["tor:17", "switch:3", "switch:20", "switch:48", "collector:0"])
@pytest.mark.parametrize("hurt, mend", HURT_AND_MEND)
def test_every_byte_is_accounted_for_when_another_role_fails(rehearse, target, hurt, mend):
    summary = rehearse("r", faults=[(100, hurt, target), (450, mend, target)])
    totals = summary["bytes"]
    assert totals["accepted"] + totals["refused"] == summary["setup"]["trace_bytes"]
    assert totals["accepted"] == totals["delivered"] + sum(totals["dropped"].values())
    assert summary["dark_link_packets"] == 0


@pytest.mark.parametrize("option, value", [("--threads", 0), ("--seed", -1), ("--seed", "x")])
def test_a_bad_option_is_named(heliostat, tmp_path, option, value):
    done = heliostat("rehearse", "--trace", "t.csv", "--out", "r", option, value, status=2)
    assert option in done.stderr
    assert not (tmp_path / "r").exists()


def test_a_small_trace_on_the_default_fabric_gets_a_size_that_fits(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes\n0,0,149,1000\n")
    assert "--tors 150 would fit" in heliostat("rehearse", "--trace", "t.csv", "--out", "r").stderr
    assert "would fit" not in heliostat("rehearse", "--trace", "t.csv", "--out", "r", "--tors", 512).stderr


def test_a_run_clears_away_what_a_killed_one_left_half_written(rehearse, tmp_path):
    (tmp_path / "r").mkdir()
    for name in ["circuits.csv.partial-77", "notes.partial-77"]:
        (tmp_path / "r" / name).touch()
    rehearse("r")
    assert [path.name for path in (tmp_path / "r").glob("*.partial-*")] == ["notes.partial-77"]


@pytest.mark.parametrize("target", ["switch:20", "switch:50", "tor:1"])
@pytest.mark.parametrize("first", ["kill", "pause"])
def test_the_bound_on_bytes_lost_with_a_process_is_close_to_the_loss(rehearse, target, first):
    faults = [(200, first, target)] + ([(550, "kill", target)] if first == "pause" else [])
    (death,) = rehearse("r", faults=faults)["bytes"]["died_with"]
    assert 0 < death["bytes"] <= death["bound"] <= 2 * death["bytes"]


@pytest.mark.parametrize("notice_us", [500, 2000])
def test_needs_are_found_by_reads_of_the_counters(rehearse, notice_us):
    """A pair starts anywhere between two reads, and the first may show too little of its rate."""
    detect = rehearse("r", fabric=f"[data_plane]\narrival_notice_us = {notice_us}\n")["retarget_steps"]["detect"]
    read_ms = notice_us / 2000
    assert 0.9 * read_ms < detect["p50_ms"] < 1.4 * read_ms
    assert 1.5 * read_ms < detect["p99_ms"] <= 2.2 * read_ms


def test_hosts_that_are_short_of_processor_time_keep_their_paths(heliostat, rehearse):
    heliostat("trace", "generate", "uniform", "--tors", TORS, "--seconds", 1.5, "--load", 0.1, "--out", "drift.csv")
    faults = []
    for host in range(2):
        for at in range(100 + 200 * host, 1000, 400):
            faults += [(at, "pause", f"tor:{host}"), (at + 380, "resume", f"tor:{host}")]
    dropped = rehearse("r", faults=sorted(faults))["bytes"]["dropped"]
    assert dropped["no_route"] + dropped["tor_down"] == 0


@pytest.mark.parametrize("period_ms, runs_ms", [(63, 2), (250, 12)])
def test_a_starved_host_gives_up_on_a_silent_switch(heliostat, rehearse, period_ms, runs_ms):
    heliostat("trace", "generate", "drift", "--tors", TORS, "--seconds", 3.5, "--out", "drift.csv")
    faults = [(200, "pause", "switch:42")]
    for at in range(210, 3000, period_ms):
        faults += [(at, "pause", "tor:0"), (at + period_ms - runs_ms, "resume", "tor:0")]
    (death,) = rehearse("r", faults=faults)["bytes"]["died_with"]
    assert 0 < death["bytes"] <= death["bound"]
