"""A group that sends all to all over rotors, by rates and by packets (bug 3087)."""

import json

import pytest

pytestmark = pytest.mark.offline


class DropsAreHidden(AssertionError):
    pass


# Above 128 ToRs the rate model works from sums. With 41 members, the streams' packets used to come in step.
@pytest.mark.parametrize("tors, rotors, members, gbps, least_dropped", [
    (64, 16, 20, 900, 0), (64, 16, 20, 1200, 0.06), (128, 15, 41, 1200, 0.06), (160, 16, 50, 1200, 0.04),
    pytest.param(16, 4, 5, 320, 0.02, marks=pytest.mark.xfail(
        strict=True, raises=DropsAreHidden, reason="bug 3087: up to 16 ToRs, streams' pauses are not followed"))])
def test_both_engines_drop_as_much_of_a_busy_group(heliostat, tmp_path, tors, rotors, members, gbps, least_dropped):
    (tmp_path / "f.toml").write_text(
        f"tors = {tors}\nstatic.spines = 0\nrotor.spines = {rotors}\ndemand_aware.spines = 0\n")
    each = gbps * 125 * 2000 // (members - 1)
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"0,{src},{dst},{each},2000\n" for src in range(members) for dst in range(members) if src != dst))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    measures = json.loads(heliostat("crosscheck", "--trace", "t.csv", "--results", "r", "--json").stdout)["measures"]
    by_rates, by_packets = (measures["dropped_bytes"][engine] / (each * members * (members - 1))
                            for engine in ("rate", "packet"))
    assert by_packets >= least_dropped
    if by_rates < by_packets - 0.01:
        raise DropsAreHidden(by_rates, by_packets)
    assert by_rates == pytest.approx(by_packets, abs=0.01)
