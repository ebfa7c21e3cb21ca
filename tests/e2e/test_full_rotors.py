"""Staging on a fabric whose rotors are nearly full, and whose ports all hold light pairs."""

import json

import pytest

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


@pytest.mark.xfail(reason="bug 920: spread traffic that relays lose is not moved", raises=AssertionError, strict=True)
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
