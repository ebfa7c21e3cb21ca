"""Trials of removals beside outages, pauses and bursts."""

import pytest
from jobs_support import rows_of
from test_drain_peaks import FABRIC, DrainNeverEnds, DropsForGood, drains, fault, stream
from test_drain_peaks import rehearse  # noqa: F401

pytestmark = pytest.mark.offline

EIGHT_TORS = FABRIC.replace("tors = 16", "tors = 8")
# By the estimate, these can do without more of spine 4 than they can.
PAIRS = [(6, 2, 157), (0, 1, 50), (5, 1, 136), (4, 3, 50), (4, 6, 53), (3, 4, 51), (4, 2, 95), (6, 1, 156),
         (2, 3, 91), (1, 3, 89), (0, 6, 136), (5, 3, 54), (2, 6, 53), (1, 4, 73), (0, 7, 118)]


class DrainIsLate(AssertionError):
    pass


def drops_at_the_end(tmp_path):
    late = [row for row in rows_of(tmp_path / "r" / "timeseries.csv") if 9500 < float(row["time_ms"]) < 10_000]
    return max(float(row["dropped_buffer_overflow_gbps"]) for row in late)


def expect_no_drops_at_the_end(tmp_path):
    if worst := drops_at_the_end(tmp_path):
        raise DropsForGood(f"{worst} Gb/s")


def outage(target, from_ms, until_ms, begins="kill", ends="restart"):
    return fault(from_ms, begins, target) + fault(until_ms, ends, target)


def steady(pairs):
    return [stream(src, dst, 0, 10_000, gbps) for src, dst, gbps in pairs]


@pytest.mark.parametrize("target, begins, from_ms, ends, until_ms", [
    ("tor:0", "kill", 3500, "restart", 3600),
    ("switch:4", "kill", 3500, "restart", 3600),
    ("switch:5", "pause", 1400, "resume", 2500),
])
def test_an_outage_frees_no_harmful_drain(rehearse, tmp_path, target, begins, from_ms, ends, until_ms):  # noqa: F811
    rehearse(*steady(PAIRS), fabric=EIGHT_TORS,
             faults=drains(1500, [4]) + outage(target, from_ms, until_ms, begins, ends))
    expect_no_drops_at_the_end(tmp_path)


def test_no_trial_passes_in_the_lull_of_another_pair(rehearse, tmp_path):  # noqa: F811
    excused = 0
    for src, dst, gbps in PAIRS:
        rows = [*steady(pair for pair in PAIRS if pair[:2] != (src, dst)),
                stream(src, dst, 0, 1450, gbps), stream(src, dst, 2450, 10_000, gbps)]
        rehearse(*rows, fabric=EIGHT_TORS, faults=drains(1500, [4]))
        if drops_at_the_end(tmp_path):
            # The policy gives some pairs' ports away in their pause, and then traffic drops with no drain too.
            rehearse(*rows, fabric=EIGHT_TORS)
            assert drops_at_the_end(tmp_path), (src, dst)
            excused += 1
    assert excused < len(PAIRS) / 3


def test_a_harmless_drain_ends_under_bursts(heliostat, rehearse, tmp_path):  # noqa: F811
    heliostat("trace", "generate", "bursts", "--tors", 16, "--seed", 2, "--seconds", 3, "--out", "b.csv")
    summary = rehearse(trace=(tmp_path / "b.csv").read_text(), fabric="tors = 16\n", faults=drains(1000, [48, 49]))
    if max(drain["done_ms"] for drain in summary["drains"]) > 3000:
        raise DrainIsLate(summary["drains"])


@pytest.mark.xfail(strict=True, raises=DropsForGood, reason="bug 3115: drops outlast a failed trial")
def test_drops_end_with_a_failed_trial(rehearse, tmp_path):  # noqa: F811
    rehearse(*steady(PAIRS), fabric=EIGHT_TORS + 'planner.policy = "greedy"\n', faults=drains(1500, [4]))
    expect_no_drops_at_the_end(tmp_path)


def fabric_of(tors, statics, rotors, steered, more=""):
    return (f"tors = {tors}\nstatic.spines = {statics}\nrotor.spines = {rotors}\n"
            f"demand_aware.spines = {steered}\n{more}")


def drain_of(at_ms=1000, **part):
    return f'[[fault]]\nat_ms = {at_ms}\naction = "drain"\n' + "".join(f"{key} = {n}\n" for key, n in part.items())


RESTART_OF_ALL = "".join(outage(f"controller:{index}", 1500, 1600) for index in range(5))


@pytest.mark.parametrize("fabric, pairs, faults", [
    pytest.param(fabric_of(9, 2, 2, 1), [(0, 2, 360)],
                 drain_of(spine=2) + outage("switch:2", 2000, 5000) + fault(3000, "kill", "leader"),
                 id="an election in the rotor's outage"),
    pytest.param(fabric_of(9, 2, 2, 1), [(0, 2, 360)],
                 drain_of(spine=2) + outage("tor:0", 1400, 8400, "pause", "resume") + RESTART_OF_ALL,
                 id="a sender that no controller has heard"),
    pytest.param(fabric_of(16, 3, 4, 2, "demand_aware.ports = 8\n"), [(10, 4, 341)],
                 drain_of(spine=4) + outage("switch:3", 2000, 3000), id="another rotor's outage"),
    pytest.param(fabric_of(16, 0, 3, 4), [(0, "*", 260)], drain_of(spine=0), id="room only on fillers"),
    pytest.param(fabric_of(8, 2, 3, 4), [(5, "*", 538)],
                 drain_of(tor=5) + outage("tor:1", 4000, 4060, "pause", "resume"), id="another host's stall"),
    pytest.param(fabric_of(16, 2, 2, 2), [(0, "*", 560)], drain_of(spine=4) + outage("switch:4", 3000, 3100),
                 id="an outage of a circuit that relays"),
])
def test_a_drain_that_must_wait_goes_on_waiting(rehearse, tmp_path, fabric, pairs, faults):  # noqa: F811
    rehearse(*steady(pairs), fabric=fabric, faults=faults)
    expect_no_drops_at_the_end(tmp_path)


def test_a_drain_adds_nothing_to_drops_elsewhere(rehearse, tmp_path):  # noqa: F811
    inputs = {"fabric": fabric_of(8, 2, 3, 4, "servers_gbps = 20000\n")}
    rows = steady([(5, "*", 538), (1, 2, 3000)])
    rehearse(*rows, **inputs)
    usual = drops_at_the_end(tmp_path)
    rehearse(*rows, faults=drain_of(tor=5), **inputs)
    if (more := drops_at_the_end(tmp_path) - usual) > usual / 100:
        raise DropsForGood(f"{more} Gb/s more")


def expect_no_more_drops(rehearse, tmp_path, rows, fabric, drain):  # noqa: F811
    def least_drops():  # A trial that fails drops more for a moment.
        return min(float(row["dropped_buffer_overflow_gbps"]) for row in rows_of(tmp_path / "r" / "timeseries.csv")
                   if 9500 < float(row["time_ms"]) < 10_000)

    rehearse(*rows, fabric=fabric)
    usual = least_drops()
    rehearse(*rows, fabric=fabric, faults=drain)
    if (more := least_drops() - usual) > 1:
        raise DropsForGood(f"{more} Gb/s more")


def test_a_drain_adds_nothing_to_a_senders_own_drops(rehearse, tmp_path):  # noqa: F811
    expect_no_more_drops(rehearse, tmp_path, steady([(5, "*", 800), (1, 2, 5000)]),
                         fabric_of(8, 2, 3, 4, "servers_gbps = 20000\n"), drain_of(tor=5))


@pytest.mark.parametrize("period_ms", [
    pytest.param(10_050, id="steady"),
    pytest.param(500, id="pausing", marks=pytest.mark.xfail(
        strict=True, raises=DropsForGood, reason="bug 3118: a trial takes a small share of the drops for noise")),
])
def test_a_rotors_drain_adds_nothing_to_drops_elsewhere(rehearse, tmp_path, period_ms):  # noqa: F811
    light = [stream(4, 5, at_ms, at_ms + period_ms - 50, 10) for at_ms in range(0, 10_000, period_ms)]
    expect_no_more_drops(rehearse, tmp_path, steady([(0, 2, 360), (7, 8, 9000)]) + light,
                         fabric_of(9, 2, 2, 1, "servers_gbps = 20000\n"), drain_of(spine=2))


@pytest.mark.xfail(strict=True, raises=DrainNeverEnds, reason="bug 3215: the estimate errs by more than it may")
def test_a_rotor_ports_drain_that_adds_no_drops_ends_beside_an_overload(rehearse, tmp_path):  # noqa: F811
    rows = steady([(3, 0, 52), (6, 2, 69), (6, 7, 84), (6, 3, 93), (1, 5, 63), (1, 3, 1549)])
    fabric = fabric_of(8, 2, 3, 2, "servers_gbps = 400\nconsensus.replicas = 1\n")
    rehearse(*rows, fabric=fabric)
    usual = drops_at_the_end(tmp_path)
    rehearse(*rows, fabric=fabric, faults=drain_of(spine=4, tor=4, force="true"))
    assert drops_at_the_end(tmp_path) < usual + 1
    (drain,) = rehearse(*rows, fabric=fabric, faults=drain_of(spine=4, tor=4))["drains"]
    if drain["done_ms"] is None or drain["done_ms"] > 10_000:
        raise DrainNeverEnds(drain)


def test_no_trial_passes_because_a_pause_empties_the_queues(rehearse, tmp_path):  # noqa: F811
    bursts = [f"{at_ms * 1000},{src},*,16196305950,450000\n" for at_ms in range(0, 10_000, 500) for src in (2, 18, 11)]
    rehearse(*bursts, fabric=fabric_of(24, 0, 0, 8, "packet.gbps = 200\nservers_gbps = 20000\n"),
             faults=drains(1439, [7]))
    expect_no_drops_at_the_end(tmp_path)


@pytest.mark.parametrize("short_ms, gbps, others_send", [
    pytest.param(450, 288, True, id="other racks fill the pause"),
    pytest.param(300, 288, False, id="the next burst has only just begun"),
    pytest.param(150, 280, False, id="they grew for less than a window", marks=pytest.mark.xfail(
        strict=True, raises=DropsForGood, reason="bug 3312: so brief a growth is disregarded")),
])
def test_no_trial_forgets_that_the_queues_grew(rehearse, tmp_path, short_ms, gbps, others_send):  # noqa: F811
    busy, rows, at_ms = (2, 18, 11), [], 0
    others = [src for src in range(4, 24) if src not in busy and others_send]
    for burst_ms in (short_ms, short_ms, short_ms, 1500) * 5:  # Only the long bursts fill the buffers.
        rows += [stream(src, "*", at_ms, at_ms + burst_ms, gbps) for src in busy]
        at_ms += burst_ms + 300
        rows += [stream(src, "*", at_ms - 300, at_ms, 3 * gbps // len(others) + 1) for src in others]
    round_ms = at_ms // 5
    rehearse(*rows, fabric=fabric_of(24, 0, 0, 8, "packet.gbps = 200\nservers_gbps = 20000\n"),
             faults=drains(2 * round_ms - 50, [7]))
    drops = {float(row["time_ms"]): float(row["dropped_buffer_overflow_gbps"])
             for row in rows_of(tmp_path / "r" / "timeseries.csv")}
    assert not any(gbps for ms, gbps in drops.items() if round_ms < ms < 2 * round_ms)
    if worst := max(gbps for ms, gbps in drops.items() if ms > 4 * round_ms):
        raise DropsForGood(f"{worst} Gb/s")


@pytest.mark.parametrize("pause_ms", [0, 300], ids=["steady", "pausing"])
def test_a_rotors_drain_waits_if_the_queues_grow(rehearse, tmp_path, pause_ms):  # noqa: F811
    bursts = [stream(0, "*", start, end - pause_ms, 190) for start, end in [(0, 5400), (5400, 6700), (6700, 10_500)]]
    inputs = {"fabric": fabric_of(16, 0, 3, 4, "buffer_mib = 2048\n")}
    rehearse(*bursts, **inputs)
    assert not drops_at_the_end(tmp_path)
    rehearse(*bursts, faults=drain_of(5350, spine=0), **inputs)
    expect_no_drops_at_the_end(tmp_path)


def test_a_circuit_that_a_fault_took_comes_back_beside_a_waiting_drain(rehearse, tmp_path):  # noqa: F811
    rehearse(*steady([(7, 2, 200), (1, 14, 294)]), fabric=fabric_of(16, 2, 0, 2, "demand_aware.ports = 8\n"),
             faults=drain_of(device=5) + outage("device:1", 2000, 2600))
    expect_no_drops_at_the_end(tmp_path)


def test_a_job_that_a_drain_moves_takes_no_relay_that_is_needed(rehearse, tmp_path):  # noqa: F811
    links = [(0, 7), (4, 0), (7, 4), (4, 5), (0, 3), (3, 6), (7, 6)]
    (tmp_path / "job.csv").write_text("src,dst,gbps\n" + "".join(f"{src},{dst},100\n" for src, dst in links))
    job = '[[fault]]\nat_ms = 1\naction = "reserve"\njob = "j"\nttl_ms = 60000\npairs = "job.csv"\n'
    rehearse(*steady([(5, 1, 370), (2, 5, 370)]), faults=job + drain_of(spine=3, tor=4),
             fabric=fabric_of(8, 2, 0, 4, "demand_aware.duplex = true\nconsensus.replicas = 3\n"))
    expect_no_drops_at_the_end(tmp_path)


@pytest.mark.xfail(strict=True, raises=DrainIsLate, reason="bug 3198: the old circuit is judged with its whole load")
def test_a_swap_needs_no_room_for_a_replaced_circuit(rehearse, tmp_path):  # noqa: F811
    (tmp_path / "job.csv").write_text("src,dst,gbps\n3,6,100\n7,6,100\n")
    job = '[[fault]]\nat_ms = 1\naction = "reserve"\njob = "j"\nttl_ms = 60000\npairs = "job.csv"\n'
    fabric = fabric_of(8, 2, 1, 2, "buffer_mib = 16\n")
    summary = rehearse(stream(3, 6, 100, 4000, 90), stream(4, 6, 100, 4000, 170),
                       fabric=fabric, faults=job + drain_of(1500, spine=3, tor=3))
    assert not any(summary["bytes"]["dropped"].values())
    if (summary["drains"][0]["done_ms"] or 4000) >= 3000:
        raise DrainIsLate


def test_a_swap_keeps_an_old_circuit_that_its_sender_needs(rehearse, tmp_path):  # noqa: F811
    links = [(0, 1), (0, 2), (1, 3), (1, 4), (2, 5), (3, 0), (3, 2), (4, 0), (4, 1), (5, 1)]
    (tmp_path / "job.csv").write_text("src,dst,gbps\n" + "".join(f"{src},{dst},100\n" for src, dst in links))
    job = '[[fault]]\nat_ms = 1\naction = "reserve"\njob = "j"\nttl_ms = 60000\npairs = "job.csv"\n'
    rehearse(stream(4, 0, 100, 5000, 304), stream(4, 1, 100, 5000, 370),
             fabric=fabric_of(6, 2, 1, 4, "buffer_mib = 16\nconsensus.replicas = 1\n"),
             faults=job + drain_of(800, spine=5, tor=4) + drain_of(800, spine=6, tor=1))
    drops = {float(row["time_ms"]): float(row["dropped_buffer_overflow_gbps"])
             for row in rows_of(tmp_path / "r" / "timeseries.csv")}
    assert not any(gbps for ms, gbps in drops.items() if 500 < ms < 800)
    if least := min(gbps for ms, gbps in drops.items() if 4500 < ms < 4950):
        raise DropsForGood(f"{least} Gb/s")


def test_a_drain_closes_no_port_to_which_a_job_is_going_back(rehearse, tmp_path):  # noqa: F811
    links = [(5, 3), (4, 2), (0, 2), (2, 1), (1, 3), (4, 3), (4, 5), (2, 5)]
    (tmp_path / "job.csv").write_text("src,dst,gbps\n" + "".join(f"{src},{dst},100\n" for src, dst in links))
    job = '[[fault]]\nat_ms = 1\naction = "reserve"\njob = "j"\nttl_ms = 60000\npairs = "job.csv"\n'
    ports = drain_of(1500, spine=4, tor=5) + drain_of(1503, spine=5, tor=2) + drain_of(1506, spine=3, tor=1)
    rehearse(*(stream(src, dst, 100, 11_000, gbps) for src, dst, gbps in [(1, 3, 180), (1, 4, 240), (2, 5, 240)]),
             fabric=fabric_of(6, 2, 1, 3, "buffer_mib = 16\nconsensus.replicas = 3\n"),
             faults=job + ports + outage("tor:3", 1200, 2700))
    expect_no_drops_at_the_end(tmp_path)


def test_a_drain_leaves_the_wiring_that_was_tried(rehearse, tmp_path):  # noqa: F811
    pairs = [(18, 11, 374), (18, 14, 179), (21, 10, 393), (13, 18, 135), (13, 21, 297), (10, 13, 284), (14, 13, 202),
             (19, 13, 128), (19, 10, 220), (5, 18, 392), (5, 19, 160), (11, 21, 139), (11, 18, 205)]
    fabric = fabric_of(24, 4, 8, 4, "demand_aware.duplex = true\nservers_gbps = 20000\n")
    rehearse(*steady(pairs), fabric=fabric)
    assert not drops_at_the_end(tmp_path)
    rehearse(*steady(pairs), fabric=fabric, faults=drains(1492, [15]))
    expect_no_drops_at_the_end(tmp_path)


def test_a_pair_that_loses_traffic_gets_circuits_beside_a_drained_one(rehearse, tmp_path):  # noqa: F811
    pairs = [(7, 3, 148), (7, 1, 88), (1, 3, 112), (1, 2, 173), (3, 7, 157), (3, 1, 158), (2, 4, 135), (2, 3, 111),
             (4, 1, 80), (4, 7, 140), (4, 7, 96), (7, 1, 120), (1, 3, 181), (3, 6, 5), (6, 2, 327), (2, 9, 369),
             (9, 8, 106)]
    bursts = [stream(src, dst, at_ms, at_ms + 450, gbps) for at_ms in range(0, 10_000, 500) for src, dst, gbps in pairs]
    rehearse(*bursts, fabric=fabric_of(17, 0, 4, 8, "demand_aware.duplex = true\nservers_gbps = 20000\n"),
             faults=fault(200, "isolate", "tor:16") + drain_of(3918, spine=8, tor=2))
    expect_no_drops_at_the_end(tmp_path)


@pytest.mark.xfail(strict=True, raises=DropsForGood, reason="bug 3116: later bursts get other circuits than were tried")
def test_a_drain_leaves_room_for_the_start_of_each_burst(rehearse, tmp_path):  # noqa: F811
    pairs = [(7, 6, 33), (3, 6, 59), (5, 6, 47), (4, 6, 43), (0, 6, 48), (1, 2, 13), (2, 4, 41), (4, 6, 195),
             (6, 3, 60), (3, 0, 98), (0, 7, 98)]
    bursts = [stream(src, dst, at_ms, at_ms + 450, gbps) for at_ms in range(0, 10_000, 500) for src, dst, gbps in pairs]
    fabric = fabric_of(8, 4, 0, 4, "servers_gbps = 20000\n")
    rehearse(*bursts, fabric=fabric)
    assert not drops_at_the_end(tmp_path)
    rehearse(*bursts, fabric=fabric, faults=drains(1132, [7]))
    expect_no_drops_at_the_end(tmp_path)
