"""The default policy on traffic that is not a few hot pairs, against a fabric with rotors in place of circuits."""

import csv
import itertools
import json
import random
import subprocess

import pytest

pytestmark = pytest.mark.offline

TORS = 128


@pytest.fixture
def rehearse(binary, tmp_path):
    (tmp_path / "rotors.toml").write_text("[rotor]\nspines = 48\n[demand_aware]\nspines = 0\n")
    (tmp_path / "default.toml").write_text("")

    def run(*args):
        return subprocess.run([binary, *map(str, args)], cwd=tmp_path, capture_output=True, text=True, check=True)

    def rehearse(shape, *options, fabric="default", tors=TORS):
        run("trace", "generate", shape, "--tors", tors, "--seconds", 0.5, "--out", "trace.csv", *options)
        done = run("rehearse", "--trace", "trace.csv", "--tors", tors, "--fabric", f"{fabric}.toml", "--json",
                   "--out", fabric)
        return json.loads(done.stdout)

    return rehearse


def dropped_share(summary):
    return sum(summary["bytes"]["dropped"].values()) / summary["bytes"]["accepted"]


def test_steady_all_to_all_fills_the_ports_and_leaves_them(rehearse):
    circuits = rehearse("alltoall", tors=256)
    assert 0.97 * 16 * 256 <= circuits["score"]["circuits"] <= 1.5 * 16 * 256
    assert dropped_share(circuits) < dropped_share(rehearse("alltoall", fabric="rotors", tors=256))


def test_all_to_all_on_a_larger_fabric_drops_less_than_with_rotors(rehearse):
    circuits, rotors = (rehearse("alltoall", fabric=fabric, tors=512) for fabric in ("default", "rotors"))
    assert dropped_share(circuits) < dropped_share(rotors)


def test_pairs_under_half_a_link_get_circuits_when_the_rotors_are_full(rehearse):
    summary = rehearse("warm", tors=256)
    assert summary["score"]["direct_share"] > 0.9
    assert dropped_share(summary) < 0.001


@pytest.mark.parametrize("period_ms", [8, 24, 60])
def test_pairs_that_take_turns_keep_their_circuits(rehearse, period_ms):
    summary = rehearse("flap", "--period-ms", period_ms)
    assert summary["score"]["direct_share"] >= 0.85
    assert (summary["retarget_steps"]["report_and_plan"]["p50_ms"] or 0) >= 0


def test_a_sender_with_more_peers_than_a_report_names_keeps_its_circuits(rehearse):
    assert rehearse("fanout", "--width", 200, "--pair-gbps", 30, tors=256)["score"]["circuits"] == 16


def test_even_traffic_with_room_on_the_rotors_moves_nothing(rehearse):
    assert rehearse("uniform")["score"]["circuits"] == 0


def times_lit(results):
    with open(results / "circuits.csv") as circuits:
        return [int(circuit["up_us"]) for circuit in csv.DictReader(circuits)]


@pytest.mark.parametrize("step_us", [20_000, 25_000])
def test_every_step_of_recursive_halving_has_its_circuits_after_one_dark_time(heliostat, tmp_path, step_us):
    bits = [0, 1, 2, 3, 4, 5, 4, 3, 2, 1] * 2
    rows = (f"{step * step_us},{tor},{tor ^ 1 << bit},{2400 * 125 * step_us},{step_us}\n"
            for step, bit in enumerate(bits) for tor in range(TORS))
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    heliostat("rehearse", "--trace", "t.csv", "--tors", TORS, "--engine", "fast", "--out", "r")
    waits_us = [up_us % step_us for up_us in times_lit(tmp_path / "r")]
    assert len(waits_us) == len(bits) * TORS * 16
    assert max(waits_us) < 14_000


def test_the_short_steps_of_recursive_halving_do_not_hold_up_the_long_ones(heliostat, tmp_path):
    bits = [0, 1, 2, 3, 3, 2, 1, 0] * 3
    starts = list(itertools.accumulate((40_000 >> bit for bit in bits), initial=0))
    rows = (f"{start},{tor},{tor ^ 1 << bit},{2400 * 125 * (40_000 >> bit)},{40_000 >> bit}\n"
            for start, bit in zip(starts, bits) for tor in range(TORS))
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    done = heliostat("rehearse", "--trace", "t.csv", "--tors", TORS, "--engine", "fast", "--out", "r", "--json")
    assert json.loads(done.stdout)["score"]["direct_share"] > 0.29  # It was 0.26, of at most 0.35.


def test_slow_switches_soon_stop_moving_for_brief_pairs(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 16\nservers_gbps = 6400\nstatic.spines = 4\nrotor.spines = 0\n"
                                     "[demand_aware]\nspines = 60\nreconfiguration_us = 1000000\n")
    pairs = list(itertools.permutations(range(16), 2))
    rows = [(0, *pair, 100 * 125 * 6_000_000, 6_000_000) for pair in pairs]
    hot = random.Random(1).sample(pairs, 45)
    rows += [(1_500_000 + turn * 100_000, *pair, 900 * 125 * 100_000, 100_000) for turn, pair in enumerate(hot)]
    with open(tmp_path / "t.csv", "w") as trace:
        csv.writer(trace).writerows([("start_us", "src", "dst", "bytes", "duration_us"), *rows])
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--engine", "fast", "--out", "r")
    assert sum(up_us > 4_000_000 for up_us in times_lit(tmp_path / "r")) < 50
