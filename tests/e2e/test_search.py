"""The tool that searches for traffic on which the planner is behind."""

import itertools
import json
import random
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

FOLDER = Path(__file__).resolve().parents[2] / "bench/search"
sys.path.append(str(FOLDER))
from fixed_wiring import Circuit, Matching, assign_spines  # noqa: E402

pytestmark = pytest.mark.offline


class RelaysAddDrops(AssertionError):
    pass


def search(binary, *args):
    command = [sys.executable, FOLDER / "search.py", "--binary", binary, "--jobs", "2", *args]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True)


def fits(circuits, ports):
    ends = Counter(end for each in circuits for end in (("src", each.src), ("dst", each.dst)))
    return max(ends.values(), default=0) <= ports


def test_the_fixed_wiring_is_the_heaviest_that_fits():
    for rng in map(random.Random, range(60)):
        ports = rng.randint(1, 2)
        circuits = [Circuit(rng.randrange(4), rng.randrange(4), rng.randint(1, 9)) for _ in range(10)]
        subsets = itertools.chain(*(itertools.combinations(circuits, size) for size in range(9)))
        most = max(sum(each.worth for each in subset) for subset in subsets if fits(subset, ports))
        chosen = Matching(circuits, 4, ports).chosen
        assert fits(chosen, ports)
        assert sum(each.worth for each in chosen) == most


def test_every_circuit_gets_a_spine_when_all_ports_are_needed():
    for rng in map(random.Random, range(60)):
        pairs = [pair for _ in range(5) for pair in enumerate(rng.sample(range(12), 12))]
        rng.shuffle(pairs)
        spines = assign_spines(pairs, 5)
        assert sorted(pair for spine in spines for pair in spine.items()) == sorted(pairs)
        assert all(len(set(spine.values())) == 12 for spine in spines)


def test_it_finds_that_lighting_nothing_is_behind_and_keeps_the_evidence(binary, tmp_path):
    done = search(binary, "--policy", "none", "--rivals", "fixed", "--kinds", "warm", "--first", 2,
                  "--seeds", 1, "--keep", tmp_path, "--set", "demand_aware.reconfiguration_us=10000")
    assert done.returncode == 1, done.stdout + done.stderr
    assert "none is behind fixed in 1" in done.stdout
    summary = json.loads((tmp_path / "2/fixed/summary.json").read_text())
    circuits = (tmp_path / "2/fixed/circuits.csv").read_text().splitlines()[1:]
    assert min(int(row.split(",")[4]) for row in circuits) >= 1000 * summary["setup"]["dark_ms"]


def test_on_slow_optics_the_fixed_wiring_starts_lit_as_the_policy_does(binary, tmp_path):
    """Bug 4942."""
    search(binary, "--rivals", "fixed", "--kinds", "warm", "--first", 2, "--seeds", 1, "--keep", tmp_path,
           "--set", "demand_aware.reconfiguration_us=50000")
    for name in ("adaptive", "fixed"):
        circuits = (tmp_path / "2" / name / "circuits.csv").read_text().splitlines()[1:]
        assert min(int(row.split(",")[4]) for row in circuits) <= 0, name


def test_a_policy_is_not_behind_itself_and_a_failed_rehearsal_is_no_pass(binary):
    alone = ("--policy", "none", "--rivals", "none", "--seeds", 1)
    assert search(binary, *alone).returncode == 0
    broken = search(binary, *alone, "--set", "no_such_key=1")
    assert broken.returncode == 1
    assert "no_such_key" in broken.stdout


def test_another_build_is_judged_by_its_stages_and_not_by_its_own_figures(binary, tmp_path):
    boastful = tmp_path / "boastful"
    boastful.write_text(f'#!/bin/sh\n"{binary}" "$@" --policy none >/dev/null && echo "{{}}"\n')
    boastful.chmod(0o755)
    done = search(binary, "--rivals", boastful, "none", "--kinds", "warm", "--first", 2, "--seeds", 1)
    assert done.returncode == 0, done.stdout + done.stderr
    replayed, none = (line.split()[1:] for line in done.stdout.splitlines()[2:4])
    assert replayed == none


def test_the_default_policy_is_not_behind_the_policies_that_see_only_the_past(binary):
    done = search(binary, "--rivals", "greedy", "none", "--first", 1001, "--seeds", 16)
    assert done.returncode == 0, done.stdout + done.stderr


def test_greedy_finishes_when_a_pair_wants_a_second_circuit_beside_a_cheap_one_of_its_own(binary):
    done = search(binary, "--policy", "greedy", "--rivals", "greedy", "--first", 70060, "--seeds", 1)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("relays", ["false", "true"])
def test_a_background_that_fits_beside_a_collective_drops_nothing(binary, tmp_path, relays):
    search(binary, "--first", 7058, "--seeds", 1, "--rivals", "none", "--keep", tmp_path,
           "--set", f"data_plane.relay_over_circuits={relays}")
    assert not any(json.loads((tmp_path / "7058/adaptive/summary.json").read_text())["bytes"]["dropped"].values())


def expect_no_more_drops_with_relays(binary, tmp_path, seed):
    def dropped_percent(relays):
        search(binary, "--first", seed, "--seeds", 1, "--rivals", "fixed", "--keep", tmp_path,
               "--set", f"data_plane.relay_over_circuits={relays}")
        summary = json.loads((tmp_path / f"{seed}/adaptive/summary.json").read_text())
        return 100 * sum(summary["bytes"]["dropped"].values()) / summary["setup"]["trace_bytes"]

    on, off = dropped_percent("true"), dropped_percent("false")
    if on > off + 0.1:
        raise RelaysAddDrops(f"{on:.2f}% with relays, {off:.2f}% without")


def test_relays_add_no_drops_to_an_overload_on_slow_switches(binary, tmp_path):
    expect_no_more_drops_with_relays(binary, tmp_path, 7071)


@pytest.mark.xfail(strict=True, raises=RelaysAddDrops, reason="bug 732: an overload can drop more with relays on")
def test_relays_add_no_drops_to_an_overloaded_mix(binary, tmp_path):
    expect_no_more_drops_with_relays(binary, tmp_path, 7129)
