"""Schedules, drains and recorded states have the same outcomes in the fast engine as in the full one."""

import csv
import json

import pytest

from test_fast_engine import HEADER, misses

pytestmark = pytest.mark.offline

TORS = 16
SECOND = 1_000_000
FABRICS = ["", "demand_aware.duplex = true", 'demand_aware.ports = 8\ndemand_aware.cabling = "two_stage"',
           "demand_aware.overlapping_moves = false", 'planner.policy = "helios"']


def ring(gbps, steps=(1,), seconds=1):
    return "".join(f"0,{tor},{(tor + step) % TORS},{int(gbps * seconds * 1e9 / 8)},{int(seconds * SECOND)}\n"
                   for tor in range(TORS) for step in steps)


def schedule(*steps):
    return "".join(json.dumps(line) + "\n" for line in [{"version": 1}, *steps])


def drains(*entries):
    return "".join(f'[[fault]]\nat_ms = {at}\naction = "{action}"\n{part}\n' for at, action, part in entries)


@pytest.fixture
def both(heliostat, tmp_path):
    """Takes the text of each option's file. Returns both summaries, with the rows of circuits.csv added."""

    def run(*options, **files):
        for name, text in files.items():
            (tmp_path / name).write_text({"trace": HEADER, "fabric": f"tors = {TORS}\n"}.get(name, "") + text)
            options += (f"--{name}", name)
        summaries = []
        for engine in ("full", "fast"):
            done = heliostat("rehearse", *options, "--engine", engine, "--out", engine, "--json")
            with open(tmp_path / engine / "circuits.csv") as file:
                rows = [{name: int(value) for name, value in row.items()} for row in csv.DictReader(file)]
            summaries.append(json.loads(done.stdout) | {"rows": rows})
        full, fast = summaries
        assert fast["broken_promises"] == []
        assert fast["warnings"] == full["warnings"] and not misses(full, fast)
        return full, fast

    return run


def assert_same_circuits(full, fast, within_us):
    full_rows, fast_rows = (sorted((row["spine"], row["src"], row["dst"], row["up_us"]) for row in run["rows"])
                            for run in (full, fast))
    assert full_rows and [row[:3] for row in fast_rows] == [row[:3] for row in full_rows]
    assert [row[3] for row in fast_rows] == pytest.approx([row[3] for row in full_rows], abs=within_us)


def assert_same_drains(full, fast):
    assert full["drains"]
    for by_full, by_fast in zip(full["drains"], fast["drains"], strict=True):
        assert by_fast == by_full | {"done_ms": by_fast["done_ms"]}
        assert by_fast["done_ms"] == (by_full["done_ms"] and pytest.approx(by_full["done_ms"], abs=40))


@pytest.mark.parametrize("fabric", FABRICS)
def test_a_step_that_removes_circuits_waits_for_those_before_it(both, fabric):
    plan = schedule({"at_us": 0, "spine": 48, "connect": [[0, 1], [1, 0]]},
                    {"at_us": 200_000, "spine": 49, "connect": [[0, 1], [1, 0]]},
                    {"at_us": 201_000, "spine": 48, "connect": [[0, 2], [2, 0]]},
                    {"at_us": 1_500_000, "spine": 50, "connect": [[4, 5], [5, 4]]})
    full, fast = both(trace=ring(90), fabric=fabric, schedule=plan)
    assert_same_circuits(full, fast, within_us=3000)
    assert max(row["up_us"] for row in fast["rows"]) > 1_500_000


@pytest.mark.parametrize("fabric", FABRICS)
def test_a_recorded_schedule_is_played_again(heliostat, both, tmp_path, fabric):
    heliostat("trace", "generate", "drift", "--tors", 32, "--seconds", 0.4, "--load", 0.5, "--out", "t.csv")
    (tmp_path / "f.toml").write_text("tors = 32\n" + fabric.replace("= 8", "= 16"))
    inputs = ["--trace", "t.csv", "--fabric", "f.toml"]
    first = json.loads(heliostat("rehearse", *inputs, "--engine", "fast", "--out", "first", "--json").stdout)
    full, fast = both(*inputs, "--schedule", "first/schedule.jsonl")
    assert fast["score"]["direct_share"] == pytest.approx(first["score"]["direct_share"], abs=0.001)


@pytest.mark.parametrize("part, fabric", [
    ("spine = 0", ""), ("spine = 20", ""), ("spine = 48", ""), ("tor = 3", ""), ("spine = 48\ntor = 3", ""),
    ("spine = 20\ntor = 3", ""), ("device = 0", FABRICS[2]), ("spine = 48", FABRICS[4]),
    ("spine = 48", FABRICS[1]),
    ("spine = 0", "static.spines = 0\nrotor.spines = 0\npacket.gbps = 2000")])
def test_a_part_is_drained_and_comes_back(both, part, fabric):
    full, fast = both(trace=ring(95, steps=range(1, 13)), fabric=fabric,
                      faults=drains((200, "drain", part), (700, "undrain", part)))
    assert_same_drains(full, fast)
    assert [drain["outcome"] for drain in fast["drains"]] == ["done", "done"]


def test_drained_rotors_carry_nothing(both):
    fabric = "static.spines = 0\nrotor.spines = 6\ndemand_aware.spines = 1\n"
    trace = "".join(f"0,{tor},*,{450 * 10**9 // 8},{SECOND}\n" for tor in range(TORS))
    full, fast = both(trace=trace, fabric=fabric,
                      faults=drains(*((300, "drain", f"spine = {spine}\nforce = true") for spine in (0, 1))))
    assert_same_drains(full, fast)
    assert sum(fast["bytes"]["dropped"].values()) > 0.1 * fast["bytes"]["accepted"]


def test_a_drain_waits_while_its_traffic_has_no_other_way(both):
    full, fast = both(trace=ring(95, steps=(1, 5)), faults=drains((200, "drain", "spine = 2")),
                      fabric="static.spines = 0\nrotor.spines = 2\ndemand_aware.spines = 2\n")
    assert_same_drains(full, fast)
    assert fast["drains"][0]["done_ms"] > 1000


def test_a_drain_that_would_cut_pairs_off_is_refused(both):
    full, fast = both(trace=ring(10), faults=drains((200, "drain", "spine = 0")),
                      fabric="static.spines = 0\nrotor.spines = 1\n")
    assert_same_drains(full, fast)
    assert fast["drains"][0]["outcome"] == "invalid"


@pytest.fixture
def recording(tmp_path):
    def write(trace, state, fabric=""):
        folder = tmp_path / "recorded"
        folder.mkdir()
        (folder / "trace.csv").write_text(HEADER + trace)
        (folder / "settings.toml").write_text(f"tors = {TORS}\nstatic.spines = 0\n{fabric}")
        (folder / "state.toml").write_text("version = 1\n" + state)
        circuits = [[tor, (tor + 1) % TORS] for tor in range(TORS)]
        (folder / "wiring.jsonl").write_text(schedule({"at_us": 0, "spine": 2, "connect": circuits}))
        return "--from", "recorded"

    return write


@pytest.mark.parametrize("paused", ["true", "false"])
def test_it_starts_from_a_recorded_state_and_keeps_its_pins(both, recording, paused):
    state = f"planning_paused = {paused}\n[[pin]]\nspine = 2\nsrc = 0\ndst = 1\n[[drain]]\nspine = 3\n"
    full, fast = both(*recording(ring(60, steps=(5,)), state, "rotor.spines = 2\ndemand_aware.spines = 2\n"))
    assert fast["setup"] == full["setup"] | {"engine": "fast"}
    pinned, = [row for row in fast["rows"] if row["src"] == 0]
    assert pinned["dst"] == 1 and pinned["up_us"] < 0 and pinned["down_us"] > SECOND
    assert all(row["spine"] == 2 for row in fast["rows"])
    assert (fast["score"]["direct_share"] > 0.5) == (paused == "false")


def test_it_warns_of_a_schedule_that_the_recorded_traffic_would_block(both, recording):
    plan = schedule({"at_us": 0, "spine": 2, "connect": [[tor, (tor + 2) % TORS] for tor in range(TORS)]})
    full, fast = both(*recording(ring(150), "", "rotor.spines = 2\ndemand_aware.spines = 1\n"), schedule=plan)
    assert "held back" in fast["warnings"][0]


def test_absent_tors_get_no_circuits_and_relay_nothing(both):
    trace = "".join(f"0,{tor},{(tor + 1) % 12},{500 * 10**9 // 8},{SECOND}\n" for tor in range(12))
    fabric = "absent_tors = [[12, 15]]\nstatic.spines = 0\nrotor.spines = 6\ndemand_aware.spines = 1\n"
    full, fast = both(trace=trace, fabric=fabric)
    assert all(max(row["src"], row["dst"]) < 12 for row in fast["rows"])
    assert sum(fast["bytes"]["dropped"].values()) > 0


def test_a_reservation_keeps_its_ports_until_it_ends(both, tmp_path):
    (tmp_path / "pairs.csv").write_text("src,dst,gbps\n0,1,200\n")
    asked = [(50, "reserve", f'job = "{job}"\nttl_ms = 600\npairs = "pairs.csv"') for job in "ab"]
    full, fast = both(trace=f"200000,0,5,{10**10},{SECOND}\n", fabric="demand_aware.spines = 2\n",
                      faults=drains(*asked))
    outcomes = [[entry["outcome"] for entry in run["reservations"]] for run in (full, fast)]
    assert outcomes[0] == outcomes[1] and outcomes[1][0] == "done" != outcomes[1][1]
    assert 0.4 < fast["score"]["direct_share"] < 0.6
