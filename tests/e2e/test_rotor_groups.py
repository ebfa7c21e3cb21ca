"""A group that sends all to all over rotors, by rates and by packets."""

import json

import pytest


class EnginesDisagree(Exception):
    pass


@pytest.mark.parametrize("gbps", [900, pytest.param(1200, marks=pytest.mark.xfail(
    strict=True, raises=EnginesDisagree, reason="bug 3087: packets drop 7%, and the rate model nothing"))])
def test_both_engines_deliver_the_same_of_a_busy_group(heliostat, tmp_path, gbps):
    (tmp_path / "f.toml").write_text("tors = 64\nstatic.spines = 0\nrotor.spines = 16\ndemand_aware.spines = 0\n")
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"0,{src},{dst},{gbps * 125 * 2000 // 19},2000\n" for src in range(20) for dst in range(20) if src != dst))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    measures = json.loads(heliostat("crosscheck", "--trace", "t.csv", "--results", "r", "--json").stdout)["measures"]
    if not measures["delivered_bytes"]["agrees"]:
        raise EnginesDisagree(measures["delivered_bytes"])
