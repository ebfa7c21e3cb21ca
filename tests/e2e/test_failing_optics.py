"""Rehearsals with optics that fail."""

import csv

import pytest
from live_support import kept_promises

pytestmark = pytest.mark.offline


def test_every_need_is_met_while_ports_keep_failing(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 64\n[demand_aware]\nport_failure_period_ms = 50\nport_repair_ms = 60000\n")
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 1, "--load", 0.5, "--out", "t.csv")
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    summary = kept_promises(tmp_path / "r")
    assert summary["score"]["never_met"] == 0
    assert [cause for cause, lost in summary["bytes"]["dropped"].items() if lost] == ["switch_down"]


def test_only_the_circuits_of_a_device_stop_while_it_has_no_power(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 64\n[demand_aware]\nports = 40\n")
    (tmp_path / "faults.toml").write_text("".join(
        f'[[fault]]\nat_ms = {at}\naction = "{action}"\ntarget = "device:2"\n'
        for at, action in ((300, "kill"), (600, "restart"))))
    fibres = csv.DictReader(heliostat("fabric", "cabling", "f.toml").stdout.splitlines())
    served = {row["to"].removeprefix("tor:") for row in fibres if row["from"] == "device:2"}
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 1, "--out", "t.csv")
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    assert kept_promises(tmp_path / "r")["score"]["never_met"] == 0

    def lit_at(ms):
        """On the device's spine, whether each circuit that is up crosses the device."""
        with open(tmp_path / "r" / "circuits.csv") as file:
            return {row["dst"] in served for row in csv.DictReader(file)
                    if row["spine"] == "48" and int(row["up_us"]) <= 1000 * ms < int(row["down_us"])}

    assert lit_at(299) == lit_at(900) == {False, True}
    assert lit_at(302) == lit_at(599) == {False}


def test_a_flapping_port_costs_only_its_first_failures(heliostat, tmp_path):
    """The pair has one demand-aware spine, so it goes back to the port whenever it may."""
    (tmp_path / "f.toml").write_text("tors = 16\n[demand_aware]\nspines = 1\n")
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,50000000000,4000000\n")
    (tmp_path / "faults.toml").write_text("".join(
        f'[[fault]]\nat_ms = {at}\naction = "{action}"\ntarget = "port:48:0"\ntimes = 10\nevery_ms = 200\n'
        for at, action in ((200, "kill"), (250, "restart"))))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    kept_promises(tmp_path / "r")
    with open(tmp_path / "r" / "circuits.csv") as file:
        assert [int(row["up_us"]) // 100_000 for row in csv.DictReader(file)] == [0, 2, 4, 30]


def rehearse_lossy_port(heliostat, folder, spines):
    """One pair sends 100 Gb/s for 8 s. From 0.5 s, its port on the first spine loses a twentieth."""
    (folder / "f.toml").write_text(f"tors = 8\n[demand_aware]\nspines = {spines}\n")
    (folder / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,2,100000000000,8000000\n")
    (folder / "faults.toml").write_text(
        '[[fault]]\nat_ms = 500\naction = "lose-packets"\npercent = 5\ntarget = "port:48:0"\n'
        '[[fault]]\nat_ms = 5000\naction = "restart"\ntarget = "port:48:0"\n')
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    with open(folder / "r" / "circuits.csv") as file:
        lit = [(row["spine"], round(int(row["up_us"]) / 1e6)) for row in csv.DictReader(file) if row["dst"] == "2"]
    lossy_seconds = kept_promises(folder / "r")["bytes"]["dropped"]["link_lost"] / (0.05 * 12.5e9)
    return lit, lossy_seconds


def test_a_pair_leaves_a_port_that_loses_packets(heliostat, tmp_path):
    lit, lossy_seconds = rehearse_lossy_port(heliostat, tmp_path, spines=2)
    assert lit == [("48", 0), ("49", 1)]
    assert 0.1 < lossy_seconds < 0.4


def test_a_pair_with_no_other_spine_tries_its_lossy_port_less_and_less_often(heliostat, tmp_path):
    lit, lossy_seconds = rehearse_lossy_port(heliostat, tmp_path, spines=1)
    assert lit == [("48", 0), ("48", 3), ("48", 7)]  # Waits of 2 s and 4 s.
    assert lossy_seconds < 0.8


def seconds_on_a_lossy_port(heliostat, tmp_path, turn_us):
    """One ToR sends 100 Gb/s to 60 peers in turn. Its only port loses a twentieth."""
    (tmp_path / "f.toml").write_text("tors = 64\n[demand_aware]\nspines = 1\n")
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"{turn * turn_us},0,{turn + 1},{12_500 * turn_us},{turn_us}\n" for turn in range(60)))
    (tmp_path / "faults.toml").write_text(
        '[[fault]]\nat_ms = 0\naction = "lose-packets"\npercent = 5\ntarget = "port:48:0"\n')
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    return kept_promises(tmp_path / "r")["bytes"]["dropped"]["link_lost"] / (0.05 * 12.5e9)


def test_a_lossy_port_is_set_aside_though_all_its_circuits_are_short(heliostat, tmp_path):
    assert seconds_on_a_lossy_port(heliostat, tmp_path, 100_000) < 0.5


@pytest.mark.parametrize("turn_us", [35_000, 20_000])
def test_a_lossy_port_is_set_aside_though_its_circuits_last_under_40_ms(heliostat, tmp_path, turn_us):
    assert seconds_on_a_lossy_port(heliostat, tmp_path, turn_us) < 0.5 * turn_us / 35_000
