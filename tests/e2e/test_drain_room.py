"""Drains of all demand-aware spines, rehearsed under traffic that needs some of their circuits."""

import csv

import pytest


class DropsForGood(AssertionError):
    pass


def still_open(why):
    return pytest.mark.xfail(reason=f"bug 174: {why}", strict=True, raises=DropsForGood)


@pytest.mark.parametrize("tors, statics, rotors, pairs, spread_gbps, ports, at_ms", [
    pytest.param(24, 2, 0, [(0, 12, 110), (1, 13, 110), (2, 14, 110)], 0, [], 150, id="shared routes"),
    pytest.param(24, 2, 0, [(14, 12, 125)], 7, [], 1250, id="spread traffic"),
    pytest.param(16, 2, 4, [(0, 9, 300)], 0, [(2, 0), (3, 0), (4, 0)], 150, id="drained rotor ports"),
    pytest.param(24, 2, 0, [(14, 12, 125)], 7, [], 150, id="new spread traffic"),
    pytest.param(64, 4, 4, [(42, 45, 186), (27, 45, 164)], 0, [(5, 42), (6, 42)], 150, id="uneven relays"),
    pytest.param(16, 2, 6, [(6, 9, 55), (7, 9, 195)], 7, [(5, 6), (2, 6), (6, 6)], 150, id="direct slots"),
    pytest.param(64, 2, 0, [(58, 10, 65), (0, 6, 80), (40, 6, 183), (58, 6, 195)], 7, [], 150, id="a trade"),
    pytest.param(64, 3, 4, [(32, 12, 80), (36, 12, 112), (26, 40, 108), (35, 40, 46)], 3, [(3, 40), (4, 40)], 150,
                 id="another receiver's relays",
                 marks=still_open("only the relays to the drained circuit's own receiver are judged")),
])
def test_a_drain_drops_nothing_for_good(heliostat, tmp_path, tors, statics, rotors, pairs, spread_gbps, ports, at_ms):
    end_ms = at_ms + 450
    (tmp_path / "f.toml").write_text(
        f"tors = {tors}\n[static]\nspines = {statics}\n[rotor]\nspines = {rotors}\n[demand_aware]\nspines = 4\n")
    rows = pairs + [(src, "*", spread_gbps) for src in range(tors) if spread_gbps]
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"0,{src},{dst},{gbps * 125_000 * end_ms},{end_ms * 1000}\n" for src, dst, gbps in rows))
    faults = [f'at_ms = 60\nspine = {spine}\ntor = {tor}\n' for spine, tor in ports]
    faults += [f"at_ms = {at_ms}\nspine = {statics + rotors + index}\n" for index in range(4)]
    (tmp_path / "faults.toml").write_text("".join(f'[[fault]]\naction = "drain"\n{fault}' for fault in faults))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    with open(tmp_path / "r" / "timeseries.csv") as file:
        late = [row for row in csv.DictReader(file) if end_ms - 200 < float(row["time_ms"]) < end_ms]
    assert late
    if any(float(row["dropped_buffer_overflow_gbps"]) for row in late):
        raise DropsForGood(late[-1])
