"""`--engine fast` gives the full engine's figures, in the same files, at a cost that follows the traffic's changes."""

import csv
import json
import os
import random
import re
import statistics
import subprocess
import sys
from pathlib import Path

import pytest

SEARCH = Path(__file__).resolve().parents[2] / "bench/search"
sys.path.append(str(SEARCH))
from engines import MEASURES, SHIFT_US, delay_rows, margins_between  # noqa: E402

pytestmark = pytest.mark.offline

HEADER = "start_us,src,dst,bytes,duration_us\n"
DAY_US = 86_400_000_000


@pytest.fixture
def rehearse(heliostat, tmp_path):
    """Takes the trace's rows, unless t.csv is there already. Returns the summary."""

    def run(engine, rows=None, tors=16, fabric="", options=(), out=None):
        if rows is not None:
            (tmp_path / "t.csv").write_text(HEADER + "".join(",".join(map(str, row)) + "\n" for row in rows))
        (tmp_path / "f.toml").write_text(fabric)
        return json.loads(heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--tors", tors,
                                    "--engine", engine, "--out", out or engine, "--json", *options).stdout)

    return run


class DirectSharesDiffer(AssertionError):
    pass


def misses(full, fast):
    figures = [(measure, measure.value(full), measure.value(fast)) for measure in MEASURES]
    return [(measure.name, *values) for measure, *values in figures if margins_between(measure, *values) > 1]


def assert_every_byte_is_accounted_for(summary):
    counts = summary["bytes"]
    assert counts["accepted"] == summary["setup"]["trace_bytes"]
    assert counts["accepted"] == counts["delivered"] + sum(counts["dropped"].values())
    assert summary["broken_promises"] == [] and summary["warnings"] == []


@pytest.mark.parametrize("shape, load, fabric", [
    ("drift", 1, ""),
    ("squeeze", 1, ""),
    ("overload", 2, ""),
    ("uniform", 2, ""),
    ("fanin", 2, ""),
    ("incast", 1, ""),
    pytest.param("flap", 1.2, "", marks=pytest.mark.xfail(
        strict=True, raises=DirectSharesDiffer, reason="bug 582: in one engine, wrong guesses bar light pairs")),
    ("flap", 1.6, ""),
    ("flap", 2.4, ""),
    ("flap", 1.4, "data_plane.relay_over_circuits = false"),
    ("alltoall", 1, "servers_gbps = 1200"),
    ("shift", 1, 'planner.policy = "helios"'),
    ("drift", 1, "demand_aware.overlapping_moves = false"),
    ("drift", 1, "demand_aware.reconfiguration_us = 200\nrehearsal.hop_us = 300"),
    ("drift", 1, "demand_aware.reconfiguration_us = 200\nconsensus.replicas = 1"),
    ("drift", 1, "demand_aware.duplex = true\ndemand_aware.ports = 80"),
    ("drift", 1.1, "static.spines = 0\nrotor.spines = 0\npacket.gbps = 1000"),
])
def test_the_engines_agree_on_a_shape(heliostat, rehearse, shape, load, fabric):
    heliostat("trace", "generate", shape, "--tors", 160, "--seconds", 0.3, "--load", load, "--out", "t.csv")
    full, fast = (rehearse(engine, tors=160, fabric=fabric) for engine in ("full", "fast"))
    assert_every_byte_is_accounted_for(fast)
    if [name for name, *_ in misses(full, fast)] == ["direct share"]:
        raise DirectSharesDiffer(misses(full, fast))
    assert not misses(full, fast)
    for path, by_full in full["bytes"]["delivered_by_path"].items():
        assert abs(fast["bytes"]["delivered_by_path"][path] - by_full) < 0.01 * full["bytes"]["delivered"]


def test_the_engines_relay_as_much_of_a_flapping_overload(heliostat, rehearse):
    """In either engine, the planner's luck moves the relayed share by up to 1%, and the others' by over 2%."""
    gaps = []
    for seed in 1, 2, 3:
        heliostat("trace", "generate", "flap", "--tors", 160, "--seconds", 0.3, "--load", 2.4, "--seed", seed,
                  "--out", "t.csv")
        full, fast = (rehearse(engine, tors=160) for engine in ("full", "fast"))
        assert_every_byte_is_accounted_for(fast)
        assert not misses(full, fast)
        by_full, by_fast = (run["bytes"]["delivered_by_path"]["circuit_relayed"] / full["bytes"]["delivered"]
                            for run in (full, fast))
        assert by_full > 0.03
        gaps.append(abs(by_fast - by_full))
    assert sum(gaps) / len(gaps) <= 0.008 and max(gaps) <= 0.012


def test_the_engines_agree_on_the_usual_outcome_of_flapping_traffic(heliostat, rehearse, tmp_path):
    """Bug 582. At about one start in twelve, a learner trusts a guess, and the planner lights other circuits."""
    heliostat("trace", "generate", "flap", "--tors", 160, "--seconds", 0.3, "--load", 1.2, "--out", "t.csv")
    shares = []
    for _ in range(5):
        delay_rows(tmp_path / "t.csv", SHIFT_US)
        runs = [rehearse(engine, tors=160) for engine in ("full", "fast")]
        assert_every_byte_is_accounted_for(runs[1])
        shares.append([run["score"]["direct_share"] for run in runs])
    full, fast = map(statistics.median, zip(*shares))
    assert fast == pytest.approx(full, abs=0.005), shares


def wiring(tmp_path, circuits_by_spine):
    steps = [{"at_us": 0, "spine": spine, "connect": circuits} for spine, circuits in enumerate(circuits_by_spine)]
    (tmp_path / "s.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in [{"version": 1}, *steps]))
    return ["--schedule", "s.jsonl"]


POD = "link_gbps = 100\nstatic.spines = 0\nrotor.spines = 0\ndemand_aware.spines = 3\npacket.gbps = 200\n"


@pytest.mark.parametrize("engine", ["full", "fast"])
def test_a_stream_gets_the_uplinks_that_flows_cannot_fill(rehearse, tmp_path, engine):
    """Bug 582. The servers leave 210 Gb/s for the flows, which their circuits carry. The stream needs 190."""
    rows = [(20_000, 0, 4, 2_375_000_000, 100_000)] + [(20_000, 0, dst, 8 * 10**8, "") for dst in (1, 2, 3)]
    summary = rehearse(engine, rows, fabric=POD + "servers_gbps = 400",
                       options=wiring(tmp_path, [[[0, dst]] for dst in (1, 2, 3)]))
    assert sum(summary["bytes"]["dropped"].values()) == 0
    assert summary["flows"]["max_ms"] == pytest.approx(8 * 800 / 70, rel=0.02)


# On seed 4042, the planner's luck moves one start's gap by 44 ms. On the same circuits that is 20 ms, so the margin is
# over three deviations of the mean of four (bug 3072).
@pytest.mark.parametrize("options", [
    pytest.param("--first 4028 --shifts 4", id="a drain under flows"),
    pytest.param("--first 4042 --shifts 8", id="spread traffic that is relayed over circuits"),
    pytest.param("--first 4042 --shifts 4 --same-circuits --every-shift", id="that traffic on the same circuits"),
])
def test_the_engines_agree_on_the_slowest_flows_of_an_overload(binary, options):
    """Bug 582."""
    command = [sys.executable, SEARCH / "engines.py", "--binary", binary, *f"{options} --seeds 1".split()]
    printed = subprocess.run(command, capture_output=True, text=True).stdout
    assert "flows' p99, ms: 0 of 1 missed" in printed, printed


def test_the_engines_agree_on_rare_drops_beside_a_packet_network(heliostat, rehearse):
    """Which few pairs drop changes with a shift of microseconds, so this compares the drops of three traces in all."""
    fabric = "static.spines = 0\nrotor.spines = 0\npacket.gbps = 1000"
    dropped = {"full": 0, "fast": 0}
    for seed in (1, 2, 3):
        heliostat("trace", "generate", "drift", "--tors", 160, "--seconds", 0.3, "--seed", seed, "--out", "t.csv")
        full, fast = runs = [rehearse(engine, tors=160, fabric=fabric, out=f"{engine}{seed}") for engine in dropped]
        assert_every_byte_is_accounted_for(fast)
        assert {name for name, *_ in misses(full, fast)} <= {"dropped share"}
        for path, by_full in full["bytes"]["delivered_by_path"].items():
            assert abs(fast["bytes"]["delivered_by_path"][path] - by_full) < 0.01 * full["bytes"]["delivered"]
        for engine, run in zip(dropped, runs):
            dropped[engine] += sum(run["bytes"]["dropped"].values())
    assert dropped["fast"] == pytest.approx(dropped["full"], rel=0.1)


def test_the_engines_agree_on_most_random_mixes(binary):
    """A shift of microseconds can take a figure past its margin, so a mix that misses is judged by six starts."""
    command = [sys.executable, SEARCH / "engines.py", "--binary", binary,
               *"--jobs 2 --first 1000 --seeds 20 --shifts 6".split()]
    printed = subprocess.run(command, capture_output=True, text=True).stdout
    assert "failed" not in printed and int(re.search(r"(\d+) of 20 seeds agreed", printed)[1]) >= 19, printed


def test_flows_that_end_within_a_read_get_no_circuits_in_either_engine(rehearse):
    """Bug 580. Each begins in the last read before the link model answers."""
    rows = [(1910 + n * 50_000, 8 + n % 4, n, 10**7, "") for n in range(8)]
    assert [rehearse(engine, rows)["stages"] for engine in ("full", "fast")] == [0, 0]


def test_notices_light_circuits_ahead_in_both_engines(heliostat, rehearse):
    heliostat("trace", "generate", "training", "--tors", 64, "--seconds", 1, "--notices", "n.csv", "--out", "t.csv")
    full, fast = (rehearse(engine, tors=64, options=["--notices", "n.csv"]) for engine in ("full", "fast"))
    assert fast["notices"] == full["notices"] and not misses(full, fast)
    assert fast["score"]["missed_share"] < rehearse("fast", tors=64)["score"]["missed_share"] / 2


def test_notices_beyond_a_quota_are_lost_in_both_engines(rehearse, tmp_path):
    """Bug 581. At most 4,096 jobs may hold notices."""
    notices = (f"job{n},0,2000000,{n % 16},{(n + 1) % 16},1,1000\n" for n in range(4100))
    (tmp_path / "n.csv").write_text("job,notice_us," + HEADER + "".join(notices))
    full, fast = (rehearse(engine, [(0, 0, 1, 10**6, 10**6)], options=["--notices", "n.csv"],
                           fabric="demand_aware.reconfiguration_us = 1000000") for engine in ("full", "fast"))
    assert fast["notices"] == full["notices"] == {"told": 4100, "lost": 4}


def test_it_writes_the_same_files_and_claims_nothing_that_it_did_not_check(heliostat, rehearse, tmp_path):
    rows = [(1000, 0, 1, 10**9, 100_000), (0, 2, 3, 10**9, "")]
    full, fast = rehearse("full", rows), rehearse("fast")
    assert sorted(os.listdir(tmp_path / "fast")) == sorted(os.listdir(tmp_path / "full"))
    assert list(fast) == list(full) and (full["setup"]["engine"], fast["setup"]["engine"]) == ("full", "fast")
    assert [fast["dark_link_packets"], fast["unreachable_pairs"], fast["control"]["term_changes"]] == [None] * 3
    assert "was kept" not in (tmp_path / "fast/report.html").read_text()
    scored = json.loads(heliostat("score", "t.csv", "fast/circuits.csv", "--tors", 16).stdout)
    assert scored["direct_share"] == fast["score"]["direct_share"] > 0.8
    replayed = rehearse("full", options=["--schedule", "fast/schedule.jsonl"], out="again")
    assert replayed["score"]["direct_share"] == pytest.approx(fast["score"]["direct_share"], abs=0.001)


def test_results_are_the_same_on_any_number_of_threads(heliostat, rehearse, tmp_path):
    heliostat("trace", "generate", "overload", "--tors", 256, "--seconds", 0.2, "--load", 1.5, "--out", "t.csv")
    with open(tmp_path / "t.csv", "a") as file:
        file.writelines(f"{n * 170},{n % 256},{(n * 7 + 1) % 256},{10**5 * n},\n" for n in range(1, 999))
    for threads in (1, 4):
        rehearse("fast", tors=256, options=["--threads", threads], out=f"r{threads}")
    for name in ("summary.json", "circuits.csv", "flows.csv", "timeseries.csv", "schedule.jsonl", "charts.json"):
        assert (tmp_path / "r1" / name).read_bytes() == (tmp_path / "r4" / name).read_bytes(), name


@pytest.mark.parametrize("fabric", ["", "servers_gbps = 150", "rotor.spines = 0", "data_plane.frame_period_us = 700"])
def test_no_fraction_of_a_byte_goes_astray(rehearse, fabric):
    draw = random.Random(1)
    rows = [(draw.randrange(10**6), draw.randrange(15), draw.choice([15, 15, "*"]), round(10 ** draw.uniform(0, 10.5)),
             draw.choice(["", 1, 7919, 333_333, 100_000_007])) for _ in range(300)]
    rows = [row for row in rows if row[4] != 1 or row[3] < 10**8]
    summary = rehearse("fast", rows, fabric=fabric)
    assert_every_byte_is_accounted_for(summary)
    assert sum(summary["bytes"]["dropped"].values()) > 0 and summary["flows"]["unfinished"] == 0


@pytest.mark.parametrize("policy", ["adaptive", "greedy", "helios"])
def test_a_year_of_silence_and_hours_of_steady_traffic_cost_next_to_nothing(rehearse, tmp_path, policy):
    """The full engine would take hours over these, and so would any engine whose work followed the time."""
    hours_us = DAY_US // 4
    rows = [(0, 0, 1, 10_000 * hours_us, hours_us), (0, 2, "*", 5, hours_us), (360 * DAY_US, 3, 4, 10**9, "")]
    summary = rehearse("fast", rows, options=["--policy", policy])
    assert_every_byte_is_accounted_for(summary)
    assert summary["score"]["direct_share"] > 0.9999 and summary["flows"]["max_ms"] < 3
    with open(tmp_path / "fast/timeseries.csv") as file:
        assert 500 <= len(list(csv.DictReader(file))) <= 1001


def test_memory_does_not_grow_with_the_length_of_the_trace(binary, tmp_path):
    def peak_kib(rows):
        lines = (f"{n * 500},{n % 16},{(n + 1 + n // 16 % 15) % 16},600000000,60000\n" for n in range(rows))
        (tmp_path / "t.csv").write_text(HEADER + "".join(lines))
        command = [binary, *"rehearse --trace t.csv --tors 16 --engine fast --threads 1 --out r".split()]
        process = subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.DEVNULL)
        _, status, usage = os.wait4(process.pid, 0)
        assert status == 0
        return usage.ru_maxrss

    assert peak_kib(900_000) < 1.2 * peak_kib(300_000)


@pytest.mark.parametrize("option, text, named", [
    ("--faults", '[[fault]]\nat_ms = 1\naction = "kill"\ntarget = "leader"\n', "faults"),
    ("--fabric", "demand_aware.failed_moves_percent = 5\n", "demand_aware.failed_moves_percent"),
    ("--fabric", "rehearsal.hop_jitter_us = 5\n", "rehearsal.hop_jitter_us"),
])
@pytest.mark.parametrize("command", ["rehearse", "compare"])
def test_it_names_what_it_cannot_model(heliostat, tmp_path, command, option, text, named):
    (tmp_path / "t.csv").write_text(HEADER + "0,0,1,1000,1000\n")
    (tmp_path / "input").write_text(text)
    refused = heliostat(command, "--trace", "t.csv", "--tors", 16, "--engine", "fast", option, "input", "--out", "r",
                        status=2)
    assert f"the fast engine cannot model {named}" in refused.stderr and not (tmp_path / "r/summary.json").exists()


def test_capacity_searches_with_the_fast_engine_and_confirms_with_the_full_one(heliostat):
    heliostat("trace", "generate", "drift", "--tors", 32, "--seconds", 0.2, "--out", "t.csv")
    both, fast, full = (
        json.loads(heliostat("capacity", "--trace", "t.csv", "--tors", 32, "--policy", "adaptive", "--json",
                             *options).stdout)["candidates"][0]
        for options in ([], ["--engine", "fast"], ["--engine", "full"]))
    assert both["scale"] == pytest.approx(full["scale"], rel=0.02) == fast["scale"]
    too_much = min((trial for trial in both["trials"] if not trial["carried"]), key=lambda trial: trial["scale"])
    assert both["summary"]["setup"]["engine"] == too_much["engine"] == "full"
    assert sum(trial["engine"] == "full" for trial in both["trials"]) <= 6 < len(both["trials"])


def test_the_full_engine_says_at_once_when_it_will_take_long(binary, tmp_path):
    (tmp_path / "t.csv").write_text(f"{HEADER}0,0,1,{10**12},{DAY_US}\n")
    with subprocess.Popen([binary, *"rehearse --trace t.csv --tors 16 --out r".split()], cwd=tmp_path, text=True,
                          stderr=subprocess.PIPE) as process:
        first_line = process.stderr.readline()
        process.terminate()
    assert "--engine fast" in first_line


def test_capacity_takes_the_full_engine_for_rates_that_the_fast_one_refuses(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text(HEADER + "0,0,1,200000000,1\n")
    options = ["--trace", "t.csv", "--tors", 8, "--policy", "none", "--json"]
    found, full = (json.loads(heliostat("capacity", *options, *more).stdout)["candidates"][0]
                   for more in ([], ["--engine", "full"]))
    assert found["trials"][0]["engine"] == "full" and found["scale"] == pytest.approx(full["scale"], rel=0.02)
    assert "at most 1000000 Gb/s at one ToR" in heliostat("capacity", *options, "--engine", "fast", status=2).stderr


FEW_SPINES = "[static]\nspines = 2\n[rotor]\nspines = 2\n[demand_aware]\nspines = 4\n"


def reserve(job, pairs_file):
    return f'[[fault]]\nat_ms = 100\naction = "reserve"\njob = "{job}"\nttl_ms = 60000\npairs = "{pairs_file}"\n'


class DrainTimesDiffer(AssertionError):
    pass


@pytest.mark.parametrize("gbps_by_dst, has_job", [
    pytest.param({1: 720}, False, id="pair"),
    pytest.param({1: 48, 2: 560}, True, id="job"),
    pytest.param({2: 560}, True, id="idle job", marks=pytest.mark.xfail(
        strict=True, raises=DrainTimesDiffer, reason="bug 3280: the fast engine waits for an idle spine to be quiet"))])
def test_a_forced_drain_drops_traffic_in_both_engines(rehearse, tmp_path, gbps_by_dst, has_job):
    """Bug 3271."""
    (tmp_path / "p.csv").write_text("src,dst,gbps\n0,1,100\n")
    (tmp_path / "x.toml").write_text((reserve("train", "p.csv") if has_job else "")
                                     + '[[fault]]\nat_ms = 500\naction = "drain"\nspine = 4\nforce = true\n')
    rows = [(200_000 if has_job else 0, 0, dst, gbps * 125 * 3_000_000, 3_000_000) for dst, gbps in gbps_by_dst.items()]
    fabric = FEW_SPINES + ("[data_plane]\nrelay_over_circuits = false\n" if has_job else "")
    full, fast = (rehearse(engine, rows, fabric=fabric, options=["--faults", "x.toml"]) for engine in ("full", "fast"))
    dropped = [sum(summary["bytes"]["dropped"].values()) for summary in (full, fast)]
    assert dropped[0] > 1e9 and dropped[1] == pytest.approx(dropped[0], rel=0.1)
    done_ms = [summary["drains"][0]["done_ms"] for summary in (full, fast)]
    if done_ms[1] != pytest.approx(done_ms[0], abs=100):
        raise DrainTimesDiffer(done_ms)


@pytest.mark.parametrize("engine", ["full", "fast"])
def test_a_duplex_reservation_may_list_its_pairs_in_any_order(rehearse, tmp_path, engine):
    """Bug 3272."""
    ring = [(src, (src + 1) % 4) for src in range(4)]
    (tmp_path / "p.csv").write_text(
        "src,dst,gbps\n" + "".join(f"{src},{dst},200\n" for src, dst in ring + [pair[::-1] for pair in ring]))
    (tmp_path / "x.toml").write_text(reserve("ring", "p.csv"))
    summary = rehearse(engine, [(0, 8, 9, 10**9, 1_000_000)], fabric=FEW_SPINES + "duplex = true\n",
                       options=["--faults", "x.toml"])
    assert summary["reservations"][0]["outcome"] == "done"


def test_a_notice_starts_after_its_delay_as_its_traffic_does(rehearse, tmp_path):
    """Bug 3276."""
    (tmp_path / "t.csv").write_text("notice_us,start_us,delay_us,src,dst,bytes,duration_us,job\n" + "".join(
        f"{900_000 * src},{900_000 * src + 60_000},500000,{src},{src + 8},1200000000,100000,j\n" for src in range(6)))
    (job,) = rehearse("fast", options=["--notices", "t.csv"])["control"]["guesses"]["sources"]
    assert (job["right"], job["wrong"]) == (6, 0)
