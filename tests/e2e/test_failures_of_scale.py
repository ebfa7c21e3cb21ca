"""The three failures that the manual shows and cures, judged on what its own commands write."""

import csv
import json
from collections import defaultdict

import pytest
from manual import run_examples

pytestmark = pytest.mark.offline

KILLED_US = 200_000
DARK_US = 10_000


@pytest.fixture(scope="module")
def shown(binary, tmp_path_factory):
    folder = tmp_path_factory.mktemp("shown")
    for page in ["docs/rehearsal.md", "docs/internals/failures-of-scale.md"]:
        run_examples(page, binary, folder)
    return folder


def summaries(comparison):
    return [json.loads((comparison / candidate / "summary.json").read_text()) for candidate in "12"]


def dropped(summary):
    return sum(summary["bytes"]["dropped"].values())


def test_late_reports_build_circuits_for_traffic_that_has_gone(shown):
    late, cured = (summary["score"] for summary in summaries(shown / "reports"))
    assert late["circuits_in_vain"] > late["circuits"] / 10
    assert cured["circuits_in_vain"] < late["circuits_in_vain"] / 4
    assert cured["direct_share"] > late["direct_share"]


def test_partial_reports_build_circuits_for_traffic_that_has_gone(shown):
    trusting, cured = summaries(shown / "losses")
    assert trusting["control"]["fresh_row_share"] < cured["control"]["fresh_row_share"] < 1
    assert trusting["score"]["circuits_stale"] >= 10 * (1 + cured["score"]["circuits_stale"])
    assert cured["score"]["direct_share"] > trusting["score"]["direct_share"]


@pytest.mark.parametrize("seed", [1, 4, 5])
@pytest.mark.parametrize("setting", ["data_plane.relay_over_circuits = false", "planner.fill_from_percent = 0"])
def test_no_need_is_served_from_a_stale_report(shown, heliostat, tmp_path, seed, setting):
    """Bug 612. Fillers often join a pair that once had a need."""
    (tmp_path / "f.toml").write_text(setting + "\n" + (shown / "lossy.toml").read_text())
    done = heliostat("rehearse", "--trace", shown / "crowded.csv", "--tors", 64, "--fabric", "f.toml", "--seed", seed,
                     "--out", "r", "--json")
    assert json.loads(done.stdout)["score"]["circuits_stale"] == 0


def test_by_default_no_circuit_counts_as_stale(shown):
    _, cured = summaries(shown / "losses")
    assert cured["score"]["circuits_stale"] == 0


def test_the_circuits_file_alone_cannot_tell_stale_circuits_from_fillers(shown, heliostat):
    trusting = shown / "losses" / "1"
    done = heliostat("score", shown / "crowded.csv", trusting / "circuits.csv", "--fabric", trusting / "settings.toml")
    assert json.loads(done.stdout)["circuits_stale"] is None


def test_staging_drops_at_most_a_tenth_of_what_moving_all_at_once_does(shown):
    at_once, cured = summaries(shown / "rollouts")
    assert at_once["bytes"]["dropped"]["buffer_overflow"] == dropped(at_once) > 0
    assert dropped(cured) <= dropped(at_once) / 10


def test_a_controller_that_dies_mid_rollout_leaves_mixed_epochs_and_no_dark_packet(shown):
    alone, cured = summaries(shown / "deaths")
    with open(shown / "deaths" / "1" / "circuits.csv", newline="") as file:
        rows = [{key: int(value) for key, value in row.items()} for row in csv.DictReader(file)]
    assert KILLED_US < max(row["up_us"] for row in rows) < KILLED_US + 2 * DARK_US, "only moves under way finish"
    epochs = defaultdict(set)
    for row in rows:
        if row["down_us"] > KILLED_US + 2 * DARK_US:
            epochs[row["src"]].add(row["epoch"])
    assert max(map(len, epochs.values())) > 1
    assert alone["dark_link_packets"] == cured["dark_link_packets"] == 0
    assert alone["score"]["never_met"] > cured["score"]["never_met"] == 0
