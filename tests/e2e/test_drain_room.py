"""Drains of all demand-aware spines, rehearsed under traffic that needs some of their circuits."""

import csv

import pytest

pytestmark = pytest.mark.offline

SETTLES_MS = 2500  # Three trials of a removal may fail, and others pass between them.


class DropsForGood(AssertionError):
    pass


class HoldsACircuit(AssertionError):
    pass


def rehearse_drains(heliostat, tmp_path, fabric, streams, drains, end_ms, *options):
    """Returns the rows of the time series."""
    (tmp_path / "f.toml").write_text(fabric)
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"0,{src},{dst},{gbps * 125_000 * end_ms},{end_ms * 1000}\n" for src, dst, gbps in streams))
    (tmp_path / "faults.toml").write_text("".join(f'[[fault]]\naction = "drain"\n{drain}' for drain in drains))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r", *options)
    with open(tmp_path / "r" / "timeseries.csv") as file:
        return list(csv.DictReader(file))


def expect_drops_only_in_trials(rows, drained_ms, estimate_errs):
    """Each of three failed trials may show in five rows."""
    dropping = [row["time_ms"] for row in rows
                if float(row["time_ms"]) > drained_ms + 250 and float(row["dropped_buffer_overflow_gbps"])]
    if len(dropping) > (15 if estimate_errs else 0):
        raise DropsForGood(dropping)


def drain_all(heliostat, tmp_path, tors, statics, rotors, pairs, spread_gbps, ports, at_ms, steered=4, errs=False):
    """Returns the rows of the time series once the drains have settled."""
    end_ms = at_ms + SETTLES_MS
    fabric = f"tors = {tors}\nstatic.spines = {statics}\nrotor.spines = {rotors}\ndemand_aware.spines = {steered}\n"
    streams = pairs + [(src, "*", spread_gbps) for src in range(tors) if spread_gbps]
    drains = ["at_ms = 60\nforce = true\n" + "".join(
        f"{key} = {n}\n" for key, n in zip(("spine", "tor"), part) if n is not None) for part in ports]
    drains += [f"at_ms = {at_ms}\nspine = {statics + rotors + index}\n" for index in range(steered)]
    rows = rehearse_drains(heliostat, tmp_path, fabric, streams, drains, end_ms)
    expect_drops_only_in_trials(rows, at_ms, errs)
    late = [row for row in rows if end_ms - 200 < float(row["time_ms"]) < end_ms]
    assert late
    return late


def expect_no_drops_from_draining(heliostat, tmp_path, fabric, streams, part, *options, errs=False):
    end_ms = 500 + SETTLES_MS
    rows = rehearse_drains(heliostat, tmp_path, fabric, streams, [f"at_ms = 500\n{part}\n"], end_ms, *options)
    dropped = {float(row["time_ms"]): float(row["dropped_buffer_overflow_gbps"]) for row in rows}
    assert dropped[480] == 0
    expect_drops_only_in_trials(rows, 500, errs)
    if dropped[end_ms - 20] > 0:
        raise DropsForGood(dropped[end_ms - 20])


@pytest.mark.parametrize("tors, statics, rotors, pairs, spread_gbps, ports, at_ms", [
    pytest.param(24, 2, 0, [(0, 12, 110), (1, 13, 110), (2, 14, 110)], 0, [], 150, id="shared routes"),
    pytest.param(24, 2, 0, [(14, 12, 125)], 7, [], 1250, id="spread traffic"),
    pytest.param(16, 2, 4, [(0, 9, 300)], 0, [(2, 0), (3, 0), (4, 0)], 150, id="drained rotor ports"),
    pytest.param(24, 2, 0, [(14, 12, 125)], 7, [], 150, id="new spread traffic"),
    pytest.param(64, 4, 4, [(42, 45, 186), (27, 45, 164)], 0, [(5, 42), (6, 42)], 150, id="uneven relays"),
    pytest.param(16, 2, 6, [(6, 9, 55), (7, 9, 195)], 7, [(5, 6), (2, 6), (6, 6)], 150, id="direct slots"),
    pytest.param(64, 2, 0, [(58, 10, 65), (0, 6, 80), (40, 6, 183), (58, 6, 195)], 7, [], 150, id="a trade"),
    pytest.param(32, 2, 6, [(5, 11, 119), (4, 10, 155), (15, 10, 95), (20, 10, 104)], 7, [(6, 11), (2, 11)], 150,
                 id="direct slots beside drained ports"),
    pytest.param(64, 3, 4, [(32, 12, 80), (36, 12, 112), (26, 40, 108), (35, 40, 46)], 3, [(3, 40), (4, 40)], 150,
                 id="another receiver's relays"),
    pytest.param(16, 2, 4, [(6, 14, 146), (3, 12, 138)], 3, [(4, 3), (5, 3)], 150, id="spread traffic with no slot"),
    pytest.param(32, 2, 6, [(7, 17, 173), (9, 17, 79)], 0, [(4, 9), (6, 9)], 150, id="many slots"),
    pytest.param(16, 4, 2, [(15, 6, 148), (10, 6, 72), (5, 0, 119), (12, 6, 93)], 0, [(4, 5)], 150, id="an old rate"),
    pytest.param(24, 2, 4, [(23, 19, 45), (12, 17, 160), (12, 19, 122)], 7, [(3, 12)], 150, id="a sender of two pairs"),
    pytest.param(24, 4, 4, [(16, 1, 100), (22, 1, 187)], 7, [(4, 1), (5, 1)], 150, id="a nearly full relay"),
    pytest.param(200, 4, 2, [(181, 85, 140), (155, 85, 77), (82, 85, 90)], 0, [(5, 85)], 150,
                 id="a receiver with one rotor port left"),
    pytest.param(200, 2, 2, [(91, 92, 101)], 0, [], 150, id="a receiver with two direct slots"),
    pytest.param(200, 3, 2, [(164, 125, 117), (64, 125, 39), (17, 125, 91), (100, 125, 75), (125, 118, 127)], 3,
                 [(3, 125)], 150, id="a sender with one rotor port left"),
    pytest.param(16, 2, 0, [(4, 7, 28), (4, 15, 48), (7, 0, 55)], 10, [(0, 6)], 150, id="a drained static port"),
    pytest.param(12, 2, 4, [(1, 4, 118), (10, 2, 146), (2, 8, 27), (10, 8, 85), (2, 4, 26)], 0,
                 [(None, 11), (None, 9), (None, 3)], 150, id="drained relays"),
    *(pytest.param(13, 2, 4, [(1, 4, gbps)], 0, [(None, 3), (None, 9)], 450, id=f"{gbps} Gb/s beside drained relays")
      for gbps in (140, 240, 285, 370)),
    pytest.param(150, 4, 2, [(115, 117, 112), (73, 68, 65), (143, 68, 70), (68, 117, 116), (130, 132, 126)], 3,
                 [(4, 28)], 150, id="a relay with a drained port"),
    pytest.param(150, 4, 3, [(55, 120, 175), (120, 42, 173)], 0, [(4, 120)], 150, id="a lone sender at each end"),
    pytest.param(200, 3, 6, [(86, 124, 197), (89, 124, 80), (100, 124, 183)], 7, [(8, 100)], 150,
                 id="another sender with a drained port"),
    pytest.param(24, 4, 8, [(0, dst, 60) for dst in range(1, 15)], 0, [(None, tor) for tor in range(15, 24)], 450,
                 id="a sender whose links lead to drained ToRs"),
    pytest.param(40, 16, 32, [(src, (src + shift) % 40, 311) for src in range(40) for shift in (1, 5, 6, 10)], 0, [],
                 150, id="many pairs' transit"),
    pytest.param(33, 2, 4, [(5, 25, 15), (5, 32, 18), (5, 23, 32), (5, 17, 32), (5, 31, 24), (5, 7, 38), (5, 11, 45),
                            (5, 13, 39)], 0, [(None, tor) for tor in range(0, 33, 3)], 450,
                 id="static routes that drained ToRs have cut"),
])
def test_a_drain_drops_nothing_for_good(heliostat, tmp_path, tors, statics, rotors, pairs, spread_gbps, ports, at_ms):
    late = drain_all(heliostat, tmp_path, tors, statics, rotors, pairs, spread_gbps, ports, at_ms)
    if any(float(row["dropped_buffer_overflow_gbps"]) for row in late):
        raise DropsForGood(late[-1])


@pytest.mark.parametrize("tors, statics, rotors, steered, pairs, spread_gbps, drained", [
    (12, 2, 4, 1, [(2, 9, 54), (6, 3, 95), (9, 4, 103), (4, 6, 164), (2, 3, 162), (3, 2, 22)], 0, [4, 2]),
    (12, 4, 6, 2, [(7, 0, 208), (3, 6, 235), (6, 7, 42), (1, 3, 71), (7, 6, 269)], 0, [9, 8, 5]),
    (24, 2, 6, 2, [(10, 5, 64), (11, 20, 127), (20, 5, 142), (9, 20, 22), (11, 5, 183)], 30, [7, 3, 6]),
])
def test_a_drain_drops_nothing_beside_drained_rotors(
        heliostat, tmp_path, tors, statics, rotors, steered, pairs, spread_gbps, drained):
    parts = [(spine, None) for spine in drained]
    late = drain_all(heliostat, tmp_path, tors, statics, rotors, pairs, spread_gbps, parts, 400, steered)
    if any(float(row["dropped_buffer_overflow_gbps"]) for row in late):
        raise DropsForGood(late[-1])


@pytest.mark.parametrize("tors, statics, rotors, pairs, spread_gbps", [
    pytest.param(16, 8, 2, [(5, 3, 80)], 10, id="no other pair's transit"),
    pytest.param(32, 4, 2, [(4, 6, 139)], 3, id="direct slots"),
    pytest.param(16, 8, 2, [(5, 3, 80), (15, 2, 40)], 10, id="another pair's transit"),
])
def test_a_drain_ends_if_the_relays_have_room(heliostat, tmp_path, tors, statics, rotors, pairs, spread_gbps):
    for row in drain_all(heliostat, tmp_path, tors, statics, rotors, pairs, spread_gbps, [], 150):
        assert not float(row["dropped_buffer_overflow_gbps"])
        if any(float(value) for name, value in row.items() if "circuit" in name and "gbps" in name):
            raise HoldsACircuit(row)


@pytest.mark.parametrize("action", ['"drain"\nspine = 1\nforce = true', '"kill"\ntarget = "switch:1"'],
                         ids=["drained", "dead"])
def test_a_drain_leaves_the_relays_that_stand_in_for_a_rotor(heliostat, tmp_path, action):
    (tmp_path / "f.toml").write_text(
        "tors = 17\nstatic.spines = 0\nrotor.spines = 4\ndemand_aware.spines = 8\nplanner.fill_from_percent = 0\n")
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"0,{src},*,{290 * 125_000 * 500},500000\n" for src in range(17)))
    (tmp_path / "faults.toml").write_text(f"[[fault]]\nat_ms = 20\naction = {action}\n" + "".join(
        f'[[fault]]\nat_ms = 200\naction = "drain"\nspine = {spine}\n' for spine in range(4, 12)))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    with open(tmp_path / "r" / "timeseries.csv") as file:
        dropped = {float(row["time_ms"]): float(row["dropped_buffer_overflow_gbps"]) for row in csv.DictReader(file)}
    assert dropped[180] == dropped[480] == 0


@pytest.mark.parametrize("tors, shift, gbps, steered", [
    (100, 78, 1214, 4), (70, 57, 1184, 4), (48, 1, 1451, 8), (170, 2, 1250, 8),
    (170, 1, 1150, 8),
])
def test_a_drain_overfills_no_relay_under_a_ring(heliostat, tmp_path, tors, shift, gbps, steered):
    ring = [(src, (src + shift) % tors, gbps) for src in range(tors)]
    late = drain_all(heliostat, tmp_path, tors, 16, 32, ring, 0, [], 300, steered, errs=gbps == 1150)
    if any(float(row["dropped_buffer_overflow_gbps"]) for row in late):
        raise DropsForGood(late[-1])


@pytest.mark.parametrize("tors, statics, rotors, steered, pairs, drained", [
    pytest.param(12, 16, 32, 2, [(2, 4, 962)] + [(src, "*", 962) for src in range(6)], range(6, 12), id="few relays"),
    pytest.param(12, 2, 4, 2, [(11, "*", 344), (7, "*", 344), (6, 11, 172)], [0, 4, 8], id="no static routes"),
    pytest.param(20, 8, 16, 8, [(src, "*", 587 if src in (2, 4) else 234) for src in range(6)] + [
        (2, 3, 234), (3, 2, 177)], range(6, 20), id="most are drained"),
    pytest.param(48, 8, 16, 2, [(25, 42, 469), (25, 26, 663), (25, 0, 402), (25, 47, 498)],
                 [3, 12, 27, 28, 29, 30, 31, 33, 34, 37, 38, 46], id="a move under way"),
])
def test_a_drain_drops_nothing_beside_drained_tors(
        heliostat, tmp_path, tors, statics, rotors, steered, pairs, drained):
    parts = [(None, tor) for tor in drained]
    late = drain_all(heliostat, tmp_path, tors, statics, rotors, pairs, 0, parts, 450, steered, errs=tors == 20)
    if any(float(row["dropped_buffer_overflow_gbps"]) for row in late):
        raise DropsForGood(late[-1])


def test_a_drain_drops_nothing_on_rotors_with_matchings_of_their_own(heliostat, tmp_path):
    matchings = [[[(tor + shift) % 12 for tor in range(12)] for shift in cycle] for cycle in ((11, 7, 1), (6, 10, 8))]
    fabric = (f"tors = 12\nstatic.spines = 0\nrotor.spines = 2\nrotor.matchings = {matchings}\n"
              "demand_aware.spines = 2\npacket.gbps = 400\npacket.oversubscription = 4\n")
    rings = [(src, (src + shift) % 12, gbps) for shift, gbps in ((9, 69), (5, 147)) for src in range(12)]
    expect_no_drops_from_draining(heliostat, tmp_path, fabric, rings, "spine = 3")


@pytest.mark.parametrize("engine", ["full", "fast"])
def test_a_drain_drops_nothing_among_many_pairs_of_few_tors(heliostat, tmp_path, engine):
    fabric = "tors = 8\nstatic.spines = 2\nrotor.spines = 2\ndemand_aware.spines = 2\n"
    pairs = [(4, 1, 80), (5, 7, 106), (2, 1, 75), (6, 7, 143), (3, 0, 66), (6, 4, 111), (4, 2, 109), (2, 5, 151),
             (1, 5, 94), (0, 6, 104), (4, 0, 59), (7, 4, 57), (5, 0, 129), (2, 0, 67)]
    expect_no_drops_from_draining(heliostat, tmp_path, fabric, pairs, "spine = 4", "--engine", engine, errs=True)


def test_a_drain_waits_while_its_rotor_is_needed(heliostat, tmp_path):
    fabric = "tors = 9\nstatic.spines = 2\nrotor.spines = 2\ndemand_aware.spines = 1\n"
    expect_no_drops_from_draining(heliostat, tmp_path, fabric, [(0, 2, 360)], "spine = 2")


def test_a_drain_waits_while_its_tor_is_needed_as_a_relay(heliostat, tmp_path):
    fabric = "tors = 16\nstatic.spines = 2\nrotor.spines = 2\ndemand_aware.spines = 2\n"
    (tmp_path / "s.jsonl").write_text('{"version": 1}\n' + "".join(
        f'{{"at_us": 0, "spine": {spine}, "connect": [[0, {spine}]]}}\n' for spine in (4, 5)))
    expect_no_drops_from_draining(heliostat, tmp_path, fabric, [(0, "*", 530)], "tor = 4", "--schedule", "s.jsonl",
                                  errs=True)


def test_a_drain_overfills_no_relay_of_a_large_fabric(heliostat, tmp_path):
    ring = [(src, (src + 198) % 300, 1109) for src in range(300)]
    late = drain_all(heliostat, tmp_path, 300, 16, 32, ring, 0, [], 150, steered=8)
    if any(float(row["dropped_buffer_overflow_gbps"]) for row in late):
        raise DropsForGood(late[-1])
