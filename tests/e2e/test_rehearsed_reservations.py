"""Reservations in a faults file."""

import csv
import json

import pytest

pytestmark = pytest.mark.offline


def reserve(at_ms, job, ttl_ms):
    return f'[[fault]]\nat_ms = {at_ms}\naction = "reserve"\njob = "{job}"\nttl_ms = {ttl_ms}\npairs = "pairs.csv"\n'


def test_a_reservation_keeps_its_ports_from_other_traffic_until_it_ends(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 16\nstatic.spines = 3\nrotor.spines = 3\ndemand_aware.spines = 2\n")
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n200000,0,5,10000000000,1000000\n")
    (tmp_path / "pairs.csv").write_text("src,dst,gbps\n0,1,200\n")
    (tmp_path / "jobs.toml").write_text(reserve(50, "a", 600) + reserve(50, "b", 600))
    command = ["rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "jobs.toml", "--out"]
    heliostat(*command, "r")

    first, second = json.loads((tmp_path / "r/summary.json").read_text())["reservations"]
    assert (first["outcome"], second["outcome"]) == ("done", "refused") and "from ToR 0 to ToR 1" in second["text"]
    with open(tmp_path / "r/circuits.csv") as rows:
        lit = [int(row["up_us"]) for row in csv.DictReader(rows) if row["dst"] == "5"]
    assert 650_000 < min(lit) < 750_000

    (tmp_path / "pairs.csv").write_text("src,dst,gbps\n0,16,200\n")
    assert "pairs.csv:2" in heliostat(*command, "r2", status=2).stderr
