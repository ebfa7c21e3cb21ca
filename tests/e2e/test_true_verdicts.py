"""A comparison passes only what met its limits, and the files of a run agree with each other."""

import csv
import json

import pytest

pytestmark = pytest.mark.offline

HEADER = "start_us,src,dst,bytes,duration_us\n"


@pytest.fixture
def play(heliostat, tmp_path):
    """Writes the trace and each other input, and runs a command on them. Returns what it printed as JSON."""

    def run(command, rows, *more, tors=16, out="r", status=0, **inputs):
        (tmp_path / "t.csv").write_text(HEADER + "".join(",".join(map(str, row)) + "\n" for row in rows))
        for option, text in inputs.items():
            (tmp_path / option).write_text(text)
        options = [word for option in inputs for word in [f"--{option}", option]]
        return json.loads(heliostat(command, "--trace", "t.csv", "--tors", tors, "--threads", 1, "--out", out, "--json",
                                    *options, *more, status=status).stdout)

    return run


def plan(*steps):
    lines = [{"at_us": at_us, "spine": spine, "connect": [pair]} for at_us, spine, pair in steps]
    return "".join(json.dumps(line) + "\n" for line in [{"version": 1}, *lines])


def series_bytes(path, column):
    with open(path) as file:
        rows = list(csv.DictReader(file))
    times = [0] + [float(row["time_ms"]) for row in rows]
    return sum(float(row[column]) * (end - start) * 125_000 for row, start, end in zip(rows, times, times[1:]))


def test_refused_bytes_count_against_the_limit_on_drops(play):
    kill = '[[fault]]\nat_ms = 10\naction = "kill"\ntarget = "tor:0"\n'
    result = play("compare", [(100_000, 0, 9, 10**9, 100_000)], "--policy", "none", "--max-dropped", 0, faults=kill,
                  status=1)
    (candidate,) = result["candidates"]
    assert candidate["summary"]["bytes"]["refused"] == 10**9 and "refused" in candidate["over_limits"][0]


@pytest.mark.parametrize("gbps, until_us, passes, warning", [
    (600, 2_100_000, False, "only after the traffic had ended"), (600, 900_000, True, "late"),
    (80, 2_100_000, True, "")])
def test_a_step_that_the_traffic_held_back_is_named(play, gbps, until_us, passes, warning):
    end_us = until_us + 6_000_000 if warning == "late" else until_us  # A held step outwaits the pair's peak.
    rows = [(100_000, 0, 1, gbps * 125 * (until_us - 100_000), until_us - 100_000), (0, 5, 6, 10**9, end_us)]
    steps = [(at_us, spine, [0, dst]) for at_us, dst in [(0, 1), (300_000, 2)] for spine in range(4, 12)]
    fabric = "[static]\nspines = 2\n[rotor]\nspines = 2\n[demand_aware]\nspines = 8\n"
    (candidate,) = play("compare", rows, schedule=plan(*steps), fabric=fabric, status=0 if passes else 1)["candidates"]
    warnings = candidate["summary"]["warnings"]
    assert len(warnings) == bool(warning) and all(warning in text and "300.0 ms" in text for text in warnings)


def test_a_step_that_a_flow_held_back_to_its_end_fails(play):
    steps = [(at_us, spine, [0, dst]) for at_us, dst in [(0, 1), (300_000, 2)] for spine in range(4, 12)]
    fabric = "[static]\nspines = 2\n[rotor]\nspines = 2\n[demand_aware]\nspines = 8\n"
    result = play("compare", [(100_000, 0, 1, 250 * 10**9, "")], schedule=plan(*steps), fabric=fabric, status=1)
    assert "step of 300.0 ms went on only after" in result["candidates"][0]["summary"]["warnings"][0]


NARROW = "[static]\nspines = 2\n[rotor]\nspines = 2\n[demand_aware]\nspines = 4\n"


def test_a_fault_does_not_excuse_a_step_that_outwaits_the_traffic(play):
    steps = [(at_us, spine, [0, dst]) for at_us, dst in [(0, 1), (200_000, 2)] for spine in range(4, 8)]
    kill = '[[fault]]\nat_ms = 20\naction = "kill"\ntarget = "controller:2"\n'
    result = play("compare", [(50_000, 0, 1, 500 * 125 * 700_000, 700_000)], schedule=plan(*steps), fabric=NARROW,
                  faults=kill, status=1)
    assert "step of 200.0 ms went on only after" in result["candidates"][0]["summary"]["warnings"][0]


@pytest.mark.parametrize("engine", ["full", "fast"])
@pytest.mark.parametrize("gbps, status", [(500, 1), (50, 0)])
def test_a_drain_that_outwaits_the_traffic_fails(play, engine, gbps, status):
    drains = "".join(f'[[fault]]\nat_ms = 300\naction = "drain"\nspine = {spine}\n' for spine in (5, 6, 7))
    result = play("compare", [(0, 0, 1, gbps * 125 * 2_000_000, 2_000_000)], "--policy", "adaptive", "--engine", engine,
                  fabric=NARROW, faults=drains, status=status)
    warnings = result["candidates"][0]["summary"]["warnings"]
    assert any("still waiting when the traffic ended: the drain of spine" in text for text in warnings) == bool(status)


@pytest.mark.parametrize("start_us, gigabytes", [(0, 56), (3000, 59)])
def test_a_circuit_that_comes_up_after_the_last_byte_draws_no_warning(play, start_us, gigabytes):
    summary = play("rehearse", [(start_us, 0, 1, gigabytes * 10**9, "")], "--engine", "fast",
                   fabric="demand_aware.reconfiguration_us = 200000\n")
    assert summary["warnings"] == []


@pytest.mark.parametrize("engine", ["full", "fast"])
@pytest.mark.parametrize("optics", ["reconfiguration_us = 25000", "reconfiguration_us = 200000", "duplex = true"])
def test_a_recorded_schedule_lights_the_circuits_that_were_lit_before_the_trace(play, tmp_path, engine, optics):
    def circuits(out, *more):
        play("rehearse", [(0, 0, 1, 10**10, 50_000)], "--engine", engine, *more, out=out,
             fabric=f"planner.fill_from_percent = 0\ndemand_aware.{optics}\n")
        with open(tmp_path / out / "circuits.csv") as file:
            return sorted([int(row[key]) for key in ("up_us", "spine", "src", "dst")] for row in csv.DictReader(file))

    first = circuits("first")
    assert first[0][0] < 0
    assert circuits("again", "--schedule", "first/schedule.jsonl") == first


def test_a_bad_first_step_is_blamed_on_its_schedule_where_the_fabric_starts_lit(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 16\nabsent_tors = [[15, 15]]\nplanner.fill_from_percent = 0\n")
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes\n0,0,1,1000\n")
    (tmp_path / "s.jsonl").write_text('{"version": 1, "staged": true}\n'
                                      '{"at_us": 0, "spine": 48, "connect": [[0, 15]]}\n')
    done = heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--schedule", "s.jsonl", "--out", "r",
                     status=2)
    assert "rejected the schedule" in done.stderr


def test_the_fast_engine_replays_a_duplex_schedule_to_the_same_times(heliostat, tmp_path):
    def circuits(out, *more):
        heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--engine", "fast", "--out", out, *more)
        return (tmp_path / out / "circuits.csv").read_text()

    heliostat("trace", "generate", "squeeze", "--tors", 32, "--seconds", 0.5, "--out", "t.csv")
    (tmp_path / "f.toml").write_text("tors = 32\ndemand_aware.duplex = true\n")
    assert circuits("first") == circuits("again", "--schedule", "first/schedule.jsonl")


def test_a_run_says_that_the_link_model_gave_no_answer(play):
    pause = "".join(f'[[fault]]\nat_ms = {at}\naction = "{action}"\ntarget = "switch:0"\n'
                    for at, action in [(100, "pause"), (350, "resume")])
    summary = play("rehearse", [(0, 0, 1, 10**10, 600_000)], "--policy", "none", faults=pause)
    assert any("link model" in text for text in summary["warnings"])


def test_a_flow_is_accepted_at_its_start_and_takes_circuits_once_they_are_lit(play, tmp_path):
    play("rehearse", [(100_000, 0, 1, 200 * 10**9, "")],
         schedule=plan(*((289_000, spine, [0, 1]) for spine in range(48, 64))))
    with open(tmp_path / "r/timeseries.csv") as file:
        rows = {float(row["time_ms"]): row for row in csv.DictReader(file)}
    assert [at for at, row in rows.items() if float(row["accepted_gbps"]) > 0] == [120]
    assert all(float(row["circuit_gbps"]) == 0 for at, row in rows.items() if at < 300)
    assert [float(rows[at]["circuit_gbps"]) for at in (320, 340)] == pytest.approx([1600, 1600], rel=0.02)


def test_many_earlier_steps_do_not_excuse_a_held_one(play):
    idle = [(spine, [src, src + spine]) for spine in range(4, 12) for src in range(10, 41)]
    steps = ([(0, spine, [0, 1]) for spine in range(4, 12)] + [(100 * n, *each) for n, each in enumerate(idle, 1)]
             + [(300_000, spine, [0, 2]) for spine in range(4, 12)])
    fabric = "[static]\nspines = 2\n[rotor]\nspines = 2\n[demand_aware]\nspines = 8\n"
    result = play("compare", [(100_000, 0, 1, 150 * 10**9, 2_000_000)], tors=64, schedule=plan(*steps), fabric=fabric,
                  status=1)
    assert "step of 300.0 ms went on only after" in result["candidates"][0]["summary"]["warnings"][0]


def test_the_best_candidate_does_not_neglect_the_needs_that_begin_with_the_trace(play):
    rows = [(0, src, src + 8, 12_500_000_000, 1_000_000) for src in range(8)] + [(500_000, 9, 0, 750_000_000, 60_000)]
    assert play("compare", rows, "--policy", "adaptive", schedule=plan((400_000, 48, [9, 0])))["best"] == "adaptive"


def test_slower_links_do_not_win_by_having_other_needs(play, tmp_path):
    """Only the brief row is a need at 400 Gb/s, and much of it passes in the dark time."""
    (tmp_path / "slow.toml").write_text("link_gbps = 100\n")
    (tmp_path / "fast.toml").write_text("link_gbps = 400\n")
    rows = [(1000, 0, 1, 12_500_000_000, 1_000_000), (1000, 2, 3, 2_250_000_000, 60_000)]
    assert play("compare", rows, "--fabric", "slow.toml", "fast.toml")["tied"] != []


def test_many_slow_rows_add_up(heliostat, play):
    score = play("rehearse", [(100_000, 0, 1, 11_250, 100_000)] * 60_000, "--policy", "none")["score"]
    assert (score["never_met"], score["direct_share"]) == (1, 0)
    assert "no pair" not in heliostat("trace", "stats", "t.csv").stdout


def test_a_direct_share_that_does_not_exist_meets_no_limit(play):
    result = play("compare", [(0, 0, 1, 10**9, "")], "--policy", "none", "--min-direct-share", 0.9, status=1)
    assert "direct share is unknown" in result["candidates"][0]["over_limits"][0]


@pytest.mark.parametrize("window, share", [([], 0.2), (["--to-ms", 400], 1), (["--from-ms", 200, "--to-ms", 700], 0.5)])
def test_a_window_has_its_own_direct_share(heliostat, tmp_path, window, share):
    (tmp_path / "t.csv").write_text(HEADER + "100000,0,1,2500000000,200000\n600000,0,1,10000000000,800000\n")
    (tmp_path / "c.csv").write_text("spine,src,dst,epoch,up_us,down_us\n48,0,1,1,0,400000\n")
    assert json.loads(heliostat("score", "t.csv", "c.csv", "--tors", 16, *window).stdout)["direct_share"] == share


@pytest.mark.parametrize("setting", ["reconfiguration_us = 8000000", "lock_us = 15000000"])
def test_a_schedule_is_given_the_time_that_its_switches_need(play, setting):
    steps = [(0, 12, [0, 1]), (100_000, 12, [0, 2]), (200_000, 12, [0, 3])]
    fabric = f"[static]\nspines = 4\n[rotor]\nspines = 8\n[demand_aware]\nspines = 1\n{setting}\n"
    summary = play("rehearse", [(100_000, 1, 2, 10**8, 2_000_000)], tors=8, schedule=plan(*steps), fabric=fabric)
    (warning,) = summary["warnings"]
    assert "step of 200.0 ms went on" in warning and warning.endswith("ms late") and summary["score"]["circuits"] == 3


@pytest.mark.parametrize("steps, apart_us, warnings", [(50, 2000, 1), (20, 20_000, 0)])
def test_a_plan_that_is_too_fast_for_the_mirrors_draws_a_warning(play, steps, apart_us, warnings):
    schedule = plan(*((step * apart_us, 48, [2, 3 + step % 2]) for step in range(steps)))
    summary = play("rehearse", [(1000, 2, 3, 625_000_000, 500_000)], schedule=schedule)
    assert ["step of 98.0 ms went on" in text for text in summary["warnings"]] == [True] * warnings


@pytest.mark.parametrize("limit", [("--max-missed-share", 0.2), ("--max-p99-ms", 40)])
def test_needs_that_begin_with_the_trace_are_held_to_the_limits(play, limit):
    rows = [(0, src, src + 1, 12_500_000_000, 500_000) for src in range(4)]
    result = play("compare", rows, "--policy", "none", "adaptive", *limit, status=1)
    assert [each["passes"] for each in result["candidates"]] == [False, True]
    assert "8 of 8 needs never" in play("compare", rows, "--policy", "none")["verdict"]


def test_circuits_that_are_not_scored_are_not_counted(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text(HEADER + "1000,0,1,2500000000,200000\n1000,4,5,2500000000,200000\n")
    (tmp_path / "c.csv").write_text("spine,src,dst,epoch,up_us,down_us\n48,2,3,1,-5000,300000\n"
                                    "48,0,1,2,9000,300000\n48,4,5,2,9000,300000\n")
    part = ["--exclude-first", 4, "--exclude-last", 5]
    score = json.loads(heliostat("score", "t.csv", "c.csv", "--tors", 16, *part).stdout)
    assert (score["circuits"], score["moves_per_need"], score["circuits_in_vain"]) == (1, 1, 0)


def test_the_time_series_has_the_end_of_a_long_run(play, tmp_path):
    summary = play("rehearse", [(0, 2, 3, 10**9, 20_490_000), (20_490_000, 0, 1, 20 * 10**9, 10_000)], tors=4)
    with open(tmp_path / "r/timeseries.csv") as file:
        assert float(list(csv.DictReader(file))[-1]["time_ms"]) == pytest.approx(summary["length_ms"], abs=0.1)
    assert series_bytes(tmp_path / "r/timeseries.csv", "dropped_buffer_overflow_gbps") == pytest.approx(
        summary["bytes"]["dropped"]["buffer_overflow"], rel=0.01)


def test_the_time_series_has_the_flows_of_time_zero(play, tmp_path):
    play("rehearse", [(0, 0, 1, 10**9, "")])
    assert series_bytes(tmp_path / "r/timeseries.csv", "accepted_gbps") == pytest.approx(10**9, rel=0.01)


def test_a_trace_is_known_by_more_than_its_sums(heliostat, play):
    rows = [(0, 0, 1, 10**9, 100_000), (0, 2, 3, 10**6, 100_000)]
    play("rehearse", rows, out="a")
    play("rehearse", rows[::-1], out="same")
    play("rehearse", [rows[0], (0, 2, 4, 10**6, 100_000)], out="other")
    assert "different traces" not in heliostat("report", "a", "same", "--out", "-").stdout
    assert "different traces" in heliostat("report", "a", "other", "--out", "-").stdout
    assert "another trace" in heliostat("crosscheck", "--trace", "t.csv", "--results", "a", status=2).stderr


def test_a_comparison_whose_results_were_replaced_is_refused(heliostat, play):
    play("compare", [(0, 0, 1, 10**9, 100_000)], "--policy", "none", "adaptive", out="c")
    heliostat("report", "c", "--out", "x.html")
    play("rehearse", [(0, 0, 1, 10**9, 100_000)], out="c/1")
    assert "another run" in heliostat("report", "c", "--out", "x.html", status=2).stderr


@pytest.mark.parametrize("header, row", [("src_server,dst_server", "0,0"), ("src_server,servers_per_tor", "3,")])
def test_a_flow_that_names_servers_must_say_how_many_there_are(heliostat, tmp_path, header, row):
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,{header}\n0,0,1,1000,{row}\n")
    assert "t.csv:2: " in heliostat("trace", "stats", "t.csv", status=2).stderr


@pytest.mark.parametrize("header", ["", "start_us,dst,src,bytes,duration_us\n"])
def test_a_comment_is_the_header_only_if_there_is_no_other(heliostat, tmp_path, header):
    (tmp_path / "t.csv").write_text(f"# start_us,src,dst,bytes,duration_us\n# more\n{header}0,1,2,1000,10\n")
    heliostat("trace", "import", "t.csv", "--format", "trace", "--out", "o.csv")
    assert (tmp_path / "o.csv").read_text().splitlines()[1].startswith("0,2,1," if header else "0,1,2,")


def test_a_switch_that_restarts_with_an_old_disk_does_not_get_an_empty_one(play):
    faults = '[[fault]]\nat_ms = 50\naction = "restart-{}"\ntarget = "switch:48"\n'
    old, empty = (play("rehearse", [(0, 0, 1, 10**9, 100_000)], faults=faults.format(disk))
                  for disk in ["old", "empty"])
    assert old["digest"] != empty["digest"]


@pytest.mark.parametrize("engine", ["full", "fast"])
@pytest.mark.parametrize("asked", ['action = "drain"\nspine = 0\nforce = true\n',
                                   'action = "reserve"\njob = "train"\nttl_ms = 60000\npairs = "p.csv"\n'],
                         ids=["drain", "reservation"])
def test_a_fabric_that_turns_a_request_down_fails(play, tmp_path, engine, asked):
    """Bug 3273."""
    for name, rotors, spines in ("small", 1, 3), ("large", 2, 4):
        (tmp_path / name).write_text(
            f"[static]\nspines = 0\n[rotor]\nspines = {rotors}\n[demand_aware]\nspines = {spines}\n")
    (tmp_path / "p.csv").write_text("src,dst,gbps\n0,1,400\n")
    result = play("compare", [(0, 2, 3, 10**8, 500_000)], "--fabric", "small", "large", "--engine", engine,
                  faults="[[fault]]\nat_ms = 100\n" + asked, status=1)
    assert [each["passes"] for each in result["candidates"]] == [False, True] and result["best"] == "large"


@pytest.mark.parametrize("engine", ["full", "fast"])
def test_a_drain_that_the_same_file_undoes_passes(play, engine):
    faults = "".join(f'[[fault]]\nat_ms = {at_ms}\naction = "{action}"\nspine = {spine}\n'
                     for at_ms, action in [(300, "drain"), (600, "undrain")] for spine in (5, 6, 7))
    result = play("compare", [(0, 0, 1, 500 * 125 * 2_000_000, 2_000_000)], "--policy", "adaptive", "--engine", engine,
                  fabric=NARROW, faults=faults)
    assert "replaced" in [drain["outcome"] for drain in result["candidates"][0]["summary"]["drains"]]
