"""Staging on a fabric whose rotors are nearly full, and whose ports all hold light pairs."""

import json

import pytest

pytestmark = pytest.mark.offline

END_US = 1_000_000


def row(start_us, src, dst, gbps):
    return f"{start_us},{src},{dst},{gbps * 125 * (END_US - start_us)},{END_US - start_us}\n"


@pytest.mark.parametrize(("tors", "spread_gbps"), [(32, 2800), (64, 2840), (32, 3100)])
def test_a_pair_that_drops_takes_the_ports_of_light_ones(heliostat, tmp_path, tors, spread_gbps):
    rows = [row(0, src, "*", spread_gbps) for src in range(tors)]
    rows += [row(0, src, (src + step) % tors, 45) for src in range(tors) for step in range(1, 17)]
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows) + row(400_000, 0, 20, 1600))
    heliostat("rehearse", "--trace", "t.csv", "--tors", tors, "--out", "r")
    assert json.loads((tmp_path / "r/summary.json").read_text())["score"]["never_met"] == 0


def test_drains_beside_full_rotors_drop_nothing(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 8\nstatic.spines = 0\nrotor.spines = 4\ndemand_aware.spines = 8\n")
    rows = (f"0,{src},*,48794068325,1200000\n" for src in range(8))
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    drains = [(60, "spine = 1\ntor = 0")]
    drains += [(400 + 30 * turn, f"spine = {spine}") for turn, spine in enumerate([10, 6, 11, 9, 5])]
    faults = (f'[[fault]]\nat_ms = {at}\naction = "drain"\n{part}\n' for at, part in drains)
    (tmp_path / "x.toml").write_text("".join(faults))
    done = heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "x.toml", "--out", "r", "--json")
    assert not any(json.loads(done.stdout)["bytes"]["dropped"].values())


@pytest.mark.parametrize("step_us, apart_us", [(2500, 0), (5000, 5000)])
def test_an_overload_whose_partners_change_drops_no_more_than_a_steady_one(heliostat, tmp_path, step_us, apart_us):
    def dropped(bits):
        rows = (f"{step * step_us + src * 37 % 64 * apart_us // 64},{src},{src ^ 1 << bit},"
                f"{300_000 * step_us},{step_us}\n" for step, bit in enumerate(bits) for src in range(64))
        (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
        done = heliostat("rehearse", "--trace", "t.csv", "--tors", 64, "--policy", "none", "--out", "r", "--json")
        return sum(json.loads(done.stdout)["bytes"]["dropped"].values())

    steady = sum(dropped([bit] * 24) for bit in range(6)) / 6
    assert 0.6 * steady < dropped([0, 1, 2, 3, 4, 5] * 4) < 1.1 * steady


def test_a_drain_that_moves_no_circuit_changes_no_rate(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 12\nservers_gbps = 20000\nstatic.spines = 4\nrotor.spines = 0\n"
                                     "demand_aware.spines = 4\nplanner.fill_from_percent = 0\n")
    streams = ["4,7,5263561800", "4,0,10872712900", "4,3,8278017300", "4,10,9099176100", "4,9,11090173500",
               "4,6,7718642400", "5,*,46895963800", "2,*,46895963800", "3,*,46895963800"]
    rows = (f"0,{stream},700000\n" for stream in streams)
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    (tmp_path / "x.toml").write_text('[[fault]]\nat_ms = 300\naction = "drain"\nspine = 6\n')

    def dropped(*options):
        done = heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r", "--json", *options)
        return sum(json.loads(done.stdout)["bytes"]["dropped"].values())

    assert dropped("--faults", "x.toml") <= 1.01 * dropped()
