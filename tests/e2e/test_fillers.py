"""Which far ends the circuits get that are lit only to relay."""

import csv
import json
from pathlib import Path

import pytest

pytestmark = pytest.mark.offline


class FillerRelaysNothing(AssertionError):
    pass


def rows(path):
    with open(path) as file:
        return list(csv.DictReader(file))


@pytest.mark.parametrize("spines", [
    pytest.param((0, 1, 2), id="no other far end"),
    pytest.param((0, 1), id="far ends that are cut off"),
])
def test_a_filler_comes_from_a_tor_that_the_traffic_can_reach(heliostat, tmp_path, spines):
    """One pod sends to ToR 15. Of the other ToRs in its pod, only ToR 14 is still on the rotors."""
    cut_off = range(8, 14)
    (tmp_path / "f.toml").write_text('tors = 16\nstatic.spines = 0\nrotor.spines = 2\n'
                                     'demand_aware = { spines = 1, ports = 8, cabling = "pods" }\n')
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"100000,{src},15,{22 * 125 * 1_400_000},1400000\n" for src in range(8)))
    (tmp_path / "faults.toml").write_text("".join(
        f'[[fault]]\nat_ms = 1\naction = "drain"\nspine = {spine}\ntor = {tor}\n'
        for spine in spines for tor in cut_off))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    [relay] = [int(row["src"]) for row in rows(tmp_path / "r/circuits.csv")
               if row["dst"] == "15" and int(row["up_us"]) < 1_400_000 < int(row["down_us"])]
    late = next(row for row in rows(tmp_path / "r/timeseries.csv") if float(row["time_ms"]) >= 1400)
    dropped = float(late["dropped_buffer_overflow_gbps"])
    if dropped and relay in cut_off:
        raise FillerRelaysNothing(f"{dropped} Gb/s drop beside a filler from ToR {relay}")
    assert not dropped


def test_the_recommended_fabric_carries_even_traffic_that_the_default_drops(heliostat):
    heliostat("trace", "generate", "uniform", "--tors", 128, "--seconds", 0.1, "--load", 2.6, "--out", "t.csv")

    def dropped(*fabric):
        done = heliostat("rehearse", "--trace", "t.csv", "--tors", 128, *fabric, "--engine", "fast", "--out", "r",
                         "--json")
        return sum(json.loads(done.stdout)["bytes"]["dropped"].values())

    assert dropped("--fabric", Path(__file__).parents[2] / "examples" / "recommended.toml") == 0 < dropped()
