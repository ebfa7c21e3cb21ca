"""A change waits for traffic that will be back, and for no other."""

import json

import pytest
from jobs_support import rows_of
from operator_support import connect, schedule

pytestmark = pytest.mark.offline

FABRIC = "tors = 16\nbuffer_mib = 16\nstatic.spines = 2\nrotor.spines = 2\ndemand_aware.spines = 2\n"
SPINES = (4, 5)
NEEDS_A_CIRCUIT = 290  # Gb/s


class DropsForGood(AssertionError):
    pass


class DrainNeverEnds(AssertionError):
    pass


def fault(at_ms, action, target):
    return f'[[fault]]\nat_ms = {at_ms}\naction = "{action}"\ntarget = "{target}"\n'


def drains(at_ms, spines=SPINES):
    return "".join(f'[[fault]]\nat_ms = {at_ms}\naction = "drain"\nspine = {spine}\n' for spine in spines)


def stream(src, dst, from_ms, until_ms, gbps=NEEDS_A_CIRCUIT):
    length_ms = until_ms - from_ms
    return f"{from_ms * 1000},{src},{dst},{gbps * 125_000 * length_ms},{length_ms * 1000}\n"


@pytest.fixture
def rehearse(heliostat, tmp_path):
    def run(*rows, **inputs):
        inputs = {"fabric": FABRIC, "trace": "start_us,src,dst,bytes,duration_us\n" + "".join(rows), **inputs}
        for option, text in inputs.items():
            (tmp_path / option).write_text(text)
        options = [word for option in inputs for word in (f"--{option}", option)]
        return json.loads(heliostat("rehearse", *options, "--out", "r", "--json").stdout)

    return run


def expect_no_drops_at_the_end(tmp_path):
    late = [float(row["dropped_buffer_overflow_gbps"]) for row in rows_of(tmp_path / "r/timeseries.csv")
            if 5500 < float(row["time_ms"]) < 6000]
    if min(late) > 0:
        raise DropsForGood(f"{min(late)} Gb/s")
    assert max(late) == 0


@pytest.mark.parametrize("away, back, asked_ms", [("pause", "resume", 600), ("kill", "restart", 400)])
def test_a_drain_outlasts_a_short_outage_of_the_sender(rehearse, tmp_path, away, back, asked_ms):
    outage = fault(500, away, "tor:0") + fault(2000, back, "tor:0")
    rehearse(stream(0, 9, 0, 6000), faults=drains(asked_ms) + outage)
    expect_no_drops_at_the_end(tmp_path)


def test_a_disconnect_outlasts_a_short_outage_of_the_sender(rehearse, tmp_path):
    steps = [connect(spine, [0, 9]) for spine in SPINES]
    steps += [{"at_us": 600_000, "spine": spine, "disconnect": [[0, 9]]} for spine in SPINES]
    outage = fault(500, "pause", "tor:0") + fault(2000, "resume", "tor:0")
    rehearse(stream(0, 9, 0, 6000), schedule=schedule(*steps), faults=outage)
    expect_no_drops_at_the_end(tmp_path)


def test_a_drain_of_one_spine_ends_under_light_flows(heliostat, tmp_path):
    heliostat("trace", "generate", "flows", "--tors", 16, "--seconds", 12, "--load", 0.2, "--out", "t.csv")
    (tmp_path / "faults").write_text(drains(500, [48]))
    done = heliostat("rehearse", "--trace", "t.csv", "--tors", 16, "--faults", "faults", "--out", "r", "--json")
    (drain,) = json.loads(done.stdout)["drains"]
    if drain["done_ms"] is None or drain["done_ms"] > 11_000:
        raise DrainNeverEnds(drain)


def test_a_drain_ends_after_an_election_beside_a_host_that_is_long_dead(rehearse):
    election = fault(7500, "kill", "leader")
    summary = rehearse(stream(0, 9, 0, 600), stream(4, 9, 6000, 8000), stream(5, 6, 0, 20_000, gbps=1),
                       faults=fault(500, "kill", "tor:0") + drains(7000) + election)
    if any(drain["outcome"] != "done" for drain in summary["drains"]):
        raise DrainNeverEnds(summary["drains"])


@pytest.mark.parametrize("rows, outage, asked_ms", [
    pytest.param([stream(0, 9, 0, 1400), stream(0, 9, 3000, 6000)], "", 500, id="lull"),
    pytest.param([stream(0, 9, 0, 1490), stream(0, 9, 3000, 6000)], "", 2500, id="asked afterwards"),
    pytest.param([stream(0, 9, 0, 6000)], fault(1200, "pause", "tor:0") + fault(3400, "resume", "tor:0"), 500,
                 id="stall"),
])
def test_a_drain_outlasts_a_restart_of_the_controllers(rehearse, tmp_path, rows, outage, asked_ms):
    restart = "".join(fault(at_ms, action, f"controller:{index}")
                      for index in range(5) for at_ms, action in [(1500, "kill"), (1600, "restart")])
    lit = {"schedule": schedule(*(connect(spine, [0, 9]) for spine in SPINES))} if asked_ms > 1500 else {}
    rehearse(*rows, faults=drains(asked_ms) + outage + restart, **lit)
    expect_no_drops_at_the_end(tmp_path)


def test_a_drain_leaves_room_for_later_bursts(rehearse, tmp_path):
    fabric = "tors = 17\nstatic.spines = 4\nrotor.spines = 0\ndemand_aware = { spines = 2, ports = 9 }\n"
    sizes = {6: 4912499700, 10: 5212651050, 4: 2574545850, 11: 4686185250}
    bursts = [f"{at_us},{src},5,{size},450000\n" for at_us in range(0, 7_500_000, 500_000)
              for src, size in sizes.items()]
    rehearse(*bursts, fabric=fabric, faults=fault(200, "kill", "tor:16") + drains(3712, [5]))
    dropped = {float(row["time_ms"]): float(row["dropped_buffer_overflow_gbps"])
               for row in rows_of(tmp_path / "r/timeseries.csv")}
    assert dropped[3300] == 0
    if dropped[7300] > 0:
        raise DropsForGood(dropped[7300])


def test_a_held_connect_takes_no_lull_for_room(rehearse, tmp_path):
    steps = [connect(spine, [0, dst], at_us=at_us) for at_us, dst in [(0, 9), (600_000, 3)] for spine in SPINES]
    rehearse(stream(0, 9, 0, 1000), stream(0, 9, 1100, 6000), schedule=schedule(*steps))
    expect_no_drops_at_the_end(tmp_path)


def test_a_drain_drops_nothing_on_eight_busy_tors(rehearse, tmp_path):
    pairs = [(6, 2, 157), (0, 1, 50), (5, 1, 136), (4, 3, 50), (4, 6, 53), (3, 4, 51), (4, 2, 95), (6, 1, 156),
             (2, 3, 91), (1, 3, 89), (0, 6, 136), (5, 3, 54), (2, 6, 53), (1, 4, 73), (0, 7, 118)]
    rehearse(*(stream(src, dst, 0, 6000, gbps) for src, dst, gbps in pairs),
             fabric=FABRIC.replace("tors = 16", "tors = 8"), faults=drains(1500, [4]))
    expect_no_drops_at_the_end(tmp_path)
