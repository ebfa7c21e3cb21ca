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
