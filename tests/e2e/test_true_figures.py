"""A rehearsal's figures say what happened, and no shortcut of the simulator changes them."""

import csv
import json

import pytest

pytestmark = pytest.mark.offline

HEADER = "start_us,src,dst,bytes,duration_us\n"


@pytest.fixture
def rehearse(heliostat, tmp_path):
    """Takes the trace's rows, unless t.csv is there already, and each other input's text. Returns the summary."""

    def run(rows=None, tors=16, out="r", status=0, **inputs):
        if rows is not None:
            (tmp_path / "t.csv").write_text(HEADER + "".join(",".join(map(str, row)) + "\n" for row in rows))
        for option, text in inputs.items():
            (tmp_path / option).write_text(text)
        options = [word for option in inputs for word in [f"--{option}", option]]
        heliostat("rehearse", "--trace", "t.csv", "--tors", tors, "--threads", 1, "--out", out, *options, status=status)
        return json.loads((tmp_path / out / "summary.json").read_text())

    return run


def fault(at_ms, action, **keys):
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in {"at_ms": at_ms, "action": action, **keys}.items()]
    return "[[fault]]\n" + "".join(lines)


def table(path):
    with open(path) as file:
        return list(csv.DictReader(file))


def dropped(summary):
    return sum(summary["bytes"]["dropped"].values())


def test_bursts_that_are_played_close_together_do_not_pile_up(rehearse):
    rows = [(burst * 2_000_000, src, 0, 15_000_000, 3000) for burst in range(3000) for src in range(1, 8)]
    summary = rehearse(rows, tors=8, fabric="servers_gbps = 25\nbuffer_mib = 512\n")
    assert summary["idle_ms_skipped"] > 0 and dropped(summary) == 0


def test_a_slow_network_keeps_messages_in_order(heliostat, rehearse):
    heliostat("trace", "generate", "flows", "--tors", 64, "--seconds", 1, "--out", "t.csv")
    summary = rehearse(tors=64, fabric="[rehearsal]\npacket_budget = 25000\nnetwork_gbps = 1\n")
    assert dropped(summary) == 0 and summary["flows"]["unfinished"] == 0


def test_an_isolation_lasts_for_as_long_as_flows_run(rehearse):
    summary = rehearse([(0, 0, 9, 100 * 10**9, "")], faults=fault(20, "isolate", target="tor:9"))
    assert summary["bytes"]["delivered"] < 20 * 10**9
    isolation, end = summary["faults"]
    assert (isolation["action"], end["action"]) == ("isolate", "kill") and end["at_ms"] > 100


@pytest.mark.parametrize("action", ["isolate", "pause"])
def test_a_sender_that_never_returns_sends_no_more(rehearse, action):
    summary = rehearse([(0, 8, 0, 10**12, "")], faults=fault(20, action, target="tor:8"))
    assert summary["bytes"]["delivered"] < 20 * 10**9 and summary["flows"]["unfinished"] == 1


@pytest.mark.parametrize("action", ["isolate", "pause"])
def test_a_schedule_whose_switch_never_returns_is_unfinished(rehearse, action):
    plan = '{"version": 1}\n{"at_us": 50000, "spine": 48, "connect": [[0, 7]]}\n'
    summary = rehearse([(0, 0, 7, 2 * 10**9, 200_000)], schedule=plan, faults=fault(10, action, target="switch:48"))
    assert summary["score"]["circuits"] == 0
    assert summary["warnings"] == ["the switches never came to hold the whole schedule"]


def test_the_hops_add_up_where_needs_are_detected_slowly(heliostat, rehearse):
    heliostat("trace", "generate", "bursts", "--tors", 8, "--seconds", 0.4, "--seed", 213, "--out", "t.csv")
    summary = rehearse(tors=8)
    due = summary["score"]["p99_ms"] - summary["retarget_steps"]["detect"]["of_p99_ms"]
    assert sum(hop["of_p99_ms"] for hop in summary["retarget_hops"].values()) == pytest.approx(due, rel=0.01)


def test_no_command_replaces_output_of_another_kind(heliostat, rehearse, tmp_path):
    rehearse([(0, 0, 1, 1000, "")])
    heliostat("trace", "generate", "flows", "--tors", 16, "--seconds", 0.001, "--out", "flows.csv")
    kept = {name: (tmp_path / name).read_bytes() for name in ["flows.csv", "r/summary.json", "r/schedule.jsonl"]}
    heliostat("rehearse", "--trace", "t.csv", "--tors", 16, "--out", ".", status=2)
    heliostat("report", "r", "--out", "r/summary.json", status=2)
    heliostat("trace", "generate", "drift", "--tors", 16, "--seconds", 0.01, "--out", "r/schedule.jsonl", status=2)
    assert {name: (tmp_path / name).read_bytes() for name in kept} == kept


def test_a_drain_is_watched_for_as_long_as_it_takes(rehearse):
    fabric = "buffer_mib = 16\n[static]\nspines = 2\n[rotor]\nspines = 1\n[demand_aware]\nspines = 2\n"
    rows = [(0, 0, 1, 37500 * 12_000_000, 12_000_000), (0, 2, 3, 1000, 20_000_000)]
    summary = rehearse(rows, tors=8, fabric=fabric, faults=fault(100, "drain", spine=4))
    # The heavy pair ends at 12 s, and its peak counts for 4 to 5 s more.
    assert summary["warnings"] == [] and 16_000 < summary["drains"][0]["done_ms"] < 17_000


def test_slow_processes_draw_no_warning_of_bytes_left(rehearse):
    summary = rehearse([(0, 0, 1, 1_200_000_000, 100_000)], fabric="[rehearsal]\nmessage_us = 300\n")
    assert not any("drained" in warning for warning in summary["warnings"])


@pytest.mark.parametrize("begin, end", [("isolate", "heal"), ("pause", "resume")])
def test_the_time_series_stays_within_the_fabric_when_a_host_returns(heliostat, rehearse, tmp_path, begin, end):
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 1, "--out", "t.csv")
    rehearse(tors=64, faults=fault(200, begin, target="tor:17") + fault(600, end, target="tor:17"))
    for row in table(tmp_path / "r/timeseries.csv"):
        delivered = sum(float(row[f"{path}_gbps"]) for path in ["circuit", "rotor_direct", "rotor_relayed", "static"])
        assert 0 <= float(row["dark_circuits"]) <= 64 * 16 and 0 <= delivered <= 64 * 64 * 100


@pytest.mark.parametrize("target", ["tor:17", "switch:0", "switch:20"])
def test_a_pause_that_loses_little_leaves_steady_traffic_level(rehearse, tmp_path, target):
    rows = [(0, src, "*", 25 * 10**9, 1_000_000) for src in range(64)]
    rows += [(0, src, (src + 20) % 64, 50 * 10**9, 1_000_000) for src in range(64)]
    pause = fault(300, "pause", target=target) + fault(380, "resume", target=target)
    rehearse(rows, tors=64, faults=pause, fabric='[planner]\npolicy = "none"\n')
    series = [row for row in table(tmp_path / "r/timeseries.csv") if 100 <= float(row["time_ms"]) <= 900]
    for row in series:
        delivered = sum(float(row[f"{path}_gbps"]) for path in ["circuit", "rotor_direct", "rotor_relayed", "static"])
        assert (float(row["accepted_gbps"]), delivered) == pytest.approx((64 * 600, 64 * 600), rel=0.05)
    assert len(series) == 41


def test_the_hops_add_up_to_the_p99_though_brief_needs_wait_longer(rehearse):
    def row(start_ms, src, dst, gbps, ms):
        return start_ms * 1000, src, dst, gbps * 125_000 * ms, ms * 1000

    rows = [row(20 + 3 * src, src, src + 1, 90, 300) for src in range(16, 63)]
    for src in range(4):
        rows += [row(50 + 10 * src, src, src + 4, 200, 30), row(55 + 10 * src, src, src + 8, 90, 45)]
    summary = rehearse(rows, tors=64, fabric="[demand_aware]\nspines = 2\n")
    hops = sum(hop["of_p99_ms"] for hop in summary["retarget_hops"].values())
    assert hops == pytest.approx(summary["score"]["p99_ms"] - summary["retarget_steps"]["detect"]["p99_ms"], abs=0.3)


def test_a_schedule_that_was_never_finished_does_not_pass(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text(HEADER + "0,0,1,1200000000,100000\n")
    sound = '{"version": 1}\n{"at_us": 0, "spine": 48, "connect": [[0, 1]]}\n'
    (tmp_path / "sound.jsonl").write_text(sound)
    (tmp_path / "stuck.jsonl").write_text(sound + '{"at_us": 50000, "spine": 49, "connect": [[0, 1]]}\n')
    (tmp_path / "f.toml").write_text(fault(30, "kill", target="switch:49"))
    result = json.loads(heliostat("compare", "--trace", "t.csv", "--tors", 16, "--threads", 1, "--faults", "f.toml",
                                  "--schedule", "stuck.jsonl", "sound.jsonl", "--out", "c", "--json", status=1).stdout)
    assert [each["passes"] for each in result["candidates"]] == [False, True] and result["best"] == "sound"


def test_the_loads_just_below_a_capacity_of_flows_are_carried_too(heliostat):
    heliostat("trace", "generate", "incast", "--seed", 2, "--tors", 32, "--seconds", 0.3, "--out", "t.csv")
    (answer,) = json.loads(heliostat("capacity", "--trace", "t.csv", "--tors", 32, "--policy", "adaptive",
                                     "--threads", 1, "--json").stdout)["candidates"]
    below = [trial for trial in answer["trials"] if 0.89 * answer["scale"] <= trial["scale"] <= answer["scale"]]
    assert len(below) >= 9 and all(trial["carried"] and trial["engine"] == "full" for trial in below)


def test_the_recording_of_a_plan_gives_the_same_circuits(rehearse, tmp_path):
    plan = ('{"version": 1}\n{"at_us": 0, "spine": 48, "connect": [[0, 7], [7, 0]]}\n'
            '{"at_us": 250000, "spine": 48, "connect": [[0, 9]], "disconnect": [[7, 0]]}\n')
    rehearse([(0, 0, 7, 12_500_000_000, 1_000_000)], out="first", schedule=plan)
    rehearse(out="again", schedule=(tmp_path / "first/schedule.jsonl").read_text())
    assert table(tmp_path / "first/circuits.csv") == table(tmp_path / "again/circuits.csv")


@pytest.mark.parametrize("gap_us", [100, 300])
def test_the_recording_of_a_dense_plan_gives_the_same_circuits(rehearse, tmp_path, gap_us):
    steps = [{"at_us": 100_000 + gap_us * step, "spine": 48 + step, "connect": [[step, 7]]} for step in range(6)]
    plan = "".join(json.dumps(line) + "\n" for line in [{"version": 1}, *steps])
    rehearse([(0, 3, 4, 10**9, 300_000)], out="first", schedule=plan)
    rehearse(out="again", schedule=(tmp_path / "first/schedule.jsonl").read_text())
    assert table(tmp_path / "first/circuits.csv") == table(tmp_path / "again/circuits.csv")


@pytest.mark.parametrize("sync_us", [3000, 4700])
def test_the_recording_of_a_dense_plan_gives_the_same_circuits_with_slower_disks(rehearse, tmp_path, sync_us):
    times = [100_000, 100_200 + sync_us, 100_250 + sync_us]
    steps = [{"at_us": at, "spine": 48 + step, "connect": [[step, 7]]} for step, at in enumerate(times)]
    plan = "".join(json.dumps(line) + "\n" for line in [{"version": 1}, *steps])
    fabric = f"[rehearsal]\ndisk_sync_us = {sync_us}\n"
    rehearse([(0, 3, 4, 100_000, 300_000)], out="first", fabric=fabric, schedule=plan)
    rehearse(out="again", fabric=fabric, schedule=(tmp_path / "first/schedule.jsonl").read_text())
    assert table(tmp_path / "first/circuits.csv") == table(tmp_path / "again/circuits.csv")


def test_a_schedule_that_changes_nothing_is_not_called_late(rehearse):
    plan = '{"version": 1}\n{"at_us": 100000, "spine": 48, "connect": []}\n'
    assert rehearse([(0, 0, 1, 1_200_000_000, 100_000)], schedule=plan)["warnings"] == []


@pytest.mark.parametrize(
    "rows, fabric",
    [
        ([(0, 0, "*", 300_000_000, 8000)], ""),
        ([(0, 1, 0, 200_000_000, 8000)], "[rotor]\nspines = 4\n"),
        ([(0, src, 0, 300_000_000, 12_000) for src in range(1, 5)], "[static]\nspines = 0\n[rotor]\nspines = 4\n"),
        ([(0, src, 0, 400_000_000, 80_000) for src in range(1, 5)], "servers_gbps = 100\n"),
        ([(0, src, 0, 100_000_000, "") for src in range(1, 16)], ""),
        ([(0, src, dst, 30_000_000, "") for src in range(4) for dst in range(4) if src != dst],
         "[rotor]\nspines = 0\n"),
        ([(0, 1, 0, 500_000_000, 1000)], ""),
    ],
    ids=["rotors that are always lit", "idle relays", "full relays", "slow servers", "an incast of flows",
         "flows on static spines", "a stream beyond its rotors"],
)
def test_the_queueing_that_ranks_candidates_is_that_of_packets(heliostat, rehearse, rows, fabric):
    rehearse(rows, fabric=fabric + '[planner]\npolicy = "none"\n')
    checked = json.loads(heliostat("crosscheck", "--trace", "t.csv", "--results", "r", "--json").stdout)
    assert -0.5 < checked["measures"]["mean_queueing_us"]["error"] < 1


@pytest.mark.parametrize("dst", [0, "*"])
@pytest.mark.parametrize("target", ["tor:0", "tor:8"])
def test_a_flow_that_outlasts_a_cut_and_loses_much_is_unfinished(rehearse, target, dst):
    cut = fault(105, "isolate", target=target) + fault(305, "heal", target=target)
    summary = rehearse([(0, 8, dst, 300 * 10**9, "")], faults=cut, fabric='[planner]\npolicy = "none"\n')
    assert dropped(summary) > 10 * 10**9 and summary["flows"]["unfinished"] == 1


def test_flows_that_lose_nothing_finish_though_a_spine_is_cut_off(rehearse):
    rows = [(index * 100, index % 16, (index + 1 + index // 16 % 15) % 16, 10_000, "") for index in range(3000)]
    summary = rehearse(rows, faults=fault(10, "isolate", target="switch:5") + fault(400, "heal", target="switch:5"))
    assert dropped(summary) == 0 and summary["flows"]["unfinished"] == 0


@pytest.mark.parametrize("resume_ms", [400, 900])
def test_a_flow_to_a_paused_host_finishes_when_that_resumes(rehearse, resume_ms):
    pause = fault(10, "pause", target="tor:0") + fault(resume_ms, "resume", target="tor:0")
    summary = rehearse([(20_000, 8, 0, 100_000_000, "")], faults=pause)
    assert 20 + summary["flows"]["max_ms"] == pytest.approx(resume_ms, abs=5)


def test_a_flow_to_all_tors_whose_bytes_were_lost_is_unfinished(rehearse):
    summary = rehearse(
        [(100_000, 0, "*", 20_000, "")],
        fabric="[static]\nspines = 4\n[rotor]\nspines = 1\n",
        faults=fault(90, "pause", target="switch:4") + fault(200, "kill", target="switch:4"),
    )
    assert summary["flows"]["unfinished"] == 1 or summary["bytes"]["delivered"] == 20_000


def test_updates_that_two_unnamed_exporters_send_every_second_count_once(heliostat, tmp_path):
    (tmp_path / "m.csv").write_text("prefix,tor\n10.0.0.0/24,0\n10.0.1.0/24,1\n")
    records = [f"2024-05-01 02:00:00.013,{second}.00{lag},17,10.0.0.5,40312,10.0.1.9,5004,150000000,0\n"
               for second in range(1, 61) for lag in [0, 3]]
    header = "firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,inBytes,outBytes\n"
    (tmp_path / "i.csv").write_text(header + "".join(records))
    heliostat("trace", "import", "i.csv", "--format", "nfdump", "--map", "m.csv", "--utc", "--counters", "increments",
              "--out", "o.csv")
    rows = csv.DictReader((tmp_path / "o.csv").read_text().splitlines())
    assert sum(int(row["bytes"]) for row in rows) == 60 * 150_000_000


def drops_by_time(folder):
    """Each row's drops in Gb/s, by the end of its span."""
    return {float(row["time_ms"]): sum(float(row[name]) for name in row if name.startswith("dropped"))
            for row in table(folder / "timeseries.csv")}


@pytest.mark.parametrize("faults, first_ms", [
    (fault(300, "kill", target="tor:20"), 300),
    # What is sent to a paused host waits for it, so nothing drops until the others give it up, after a lease.
    (fault(300, "pause", target="tor:20") + fault(1500, "resume", target="tor:20"), 1300),
    (fault(300, "isolate", target="tor:20") + fault(340, "heal", target="tor:20"), 300),
    (fault(300, "isolate", target="switch:20") + fault(500, "heal", target="switch:20"), 300),
    ("".join(fault(at, "kill", target=node) for at, node in [(230, "collector:0"), (300, "switch:3"), (300, "tor:3")]),
     300),
], ids=["killed", "paused", "briefly isolated", "switch isolated", "several"])
def test_the_time_series_shows_no_drops_before_their_cause(heliostat, rehearse, tmp_path, faults, first_ms):
    seconds = max(0.6, first_ms / 1000 + 0.1)
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", seconds, "--out", "t.csv")
    rehearse(tors=64, faults=faults)
    assert 0 < min(time for time, gbps in drops_by_time(tmp_path / "r").items() if gbps > 0) - first_ms <= 60


def test_a_host_s_last_bytes_are_in_the_time_series(rehearse, tmp_path):
    rehearse([(0, src, "*", 5 * 10**9, 400_000) for src in range(16)], faults=fault(300, "kill", target="tor:5"))
    before = [float(row["accepted_gbps"]) for row in table(tmp_path / "r/timeseries.csv")[:15]]
    assert before == pytest.approx([1600] * 15, rel=0.1)


def test_a_slow_link_model_does_not_blur_pairs_that_take_turns(heliostat, rehearse, tmp_path):
    heliostat("trace", "generate", "flap", "--tors", 320, "--seconds", 0.2, "--load", 1.4, "--out", "t.csv")
    summary = rehearse(tors=320)
    named = sum(int(row["bytes"]) for row in table(tmp_path / "t.csv") if row["dst"] != "*")
    assert summary["bytes"]["delivered_by_path"]["circuit"] <= 1.02 * summary["score"]["direct_share"] * named
