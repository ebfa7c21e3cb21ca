"""The rate model against the packet engine, with every setting but the number of ToRs at its default."""

import json
import random
import shutil

import pytest

pytestmark = pytest.mark.offline

HEADER = "start_us,src,dst,bytes,duration_us\n"


def stream(start_ms, src, dst, gbps, length_ms):
    return (round(start_ms * 1000), src, dst, round(gbps * 125_000 * length_ms), round(length_ms * 1000))


def flow(start_ms, src, dst, megabytes):
    return (round(start_ms * 1000), src, dst, round(megabytes * 1e6), 0)


def hot_spots(draw):
    """Busy pairs come and go, and get circuits 10 ms late."""
    return [
        stream(draw.uniform(0, 100), *draw.sample(range(64), 2), draw.uniform(40, 300), draw.uniform(15, 50))
        for _ in range(20)
    ]


def uniform(_):
    return [stream(0, src, "*", 100, 30) for src in range(32)] + [stream(5, 32, "*", 3600, 20)]


def permutation(_):
    """Too short for any circuit."""
    return [stream(0, src, (src + 9) % 64, 300, 8) for src in range(64)]


def overload(_):
    """One ToR is offered more than all its uplinks carry."""
    return [stream(0, 3, dst, 900, 30) for dst in range(10, 64, 7)]


def stream_incast(_):
    return [stream(0, src, 0, 300, 30) for src in range(1, 64, 3)]


def flow_incast(draw):
    return [
        flow(20 * burst, src, burst, draw.uniform(20, 200))
        for burst in range(5)
        for src in draw.sample(range(5, 64), 16)
    ]


def short_incast(draw):
    """Each burst is over long before its frames arrive."""
    return [flow(7 * burst, src, burst, 4) for burst in range(5) for src in draw.sample(range(5, 64), 40)]


def flows(draw):
    return [
        flow(draw.uniform(0, 50), *draw.sample(range(64), 2), 2 ** draw.uniform(-2, 8)) for _ in range(300)
    ]


def rehearse(heliostat, tmp_path, rows, *options):
    (tmp_path / "t.csv").write_text(HEADER + "".join(",".join(map(str, row)) + "\n" for row in rows))
    heliostat("rehearse", "--trace", "t.csv", "--out", "r", "--tors", 64, *options)


def crosscheck(heliostat, *options, status=0):
    return heliostat("crosscheck", "--trace", "t.csv", "--results", "r", *options, status=status)


def measures(heliostat, tmp_path, workload):
    rehearse(heliostat, tmp_path, workload(random.Random(1)))
    return json.loads(crosscheck(heliostat, "--json").stdout)["measures"]


def misses(found):
    return {name: row for name, row in found.items() if row["agrees"] is False}


@pytest.mark.parametrize(
    "workload", [hot_spots, uniform, permutation, overload, flow_incast, short_incast, flows]
)
def test_the_rate_model_is_close_to_the_packet_engine(heliostat, tmp_path, workload):
    found = measures(heliostat, tmp_path, workload)
    assert not misses(found)
    assert found["all_rotor_bytes"]["agrees"]
    assert found["median_completion_us"]["agrees"] or workload not in (flow_incast, short_incast, flows)


def test_incast_of_streams_is_close_in_its_drops_too(heliostat, tmp_path):
    found = measures(heliostat, tmp_path, stream_incast)
    assert not misses(found)
    assert found["dropped_bytes"]["packet"] > 0 and abs(found["dropped_bytes"]["error"]) < 0.05


def test_imported_flows_keep_to_their_servers_links_in_both_engines(heliostat, tmp_path):
    """Three flows of 10 MB into one server and two out of another, on links of 10 Gb/s."""
    ends = [(0, 30), (6, 30), (12, 30), (18, 36), (18, 42)]
    (tmp_path / "in.htsim").write_text("".join(f"{src} {dst} 10000000 0\n" for src, dst in ends))
    (tmp_path / "f.toml").write_text("tors = 8\nservers_gbps = 60\n")
    heliostat("trace", "import", "in.htsim", "--format", "htsim", "--hosts-per-tor", 6, "--out", "t.csv")
    heliostat("rehearse", "--trace", "t.csv", "--out", "r", "--fabric", "f.toml")
    median = json.loads(crosscheck(heliostat, "--json").stdout)["measures"]["median_completion_us"]
    assert [median["rate"], median["packet"]] == pytest.approx([24_000, 24_000], rel=0.01)


def test_relays_drop_nothing_of_a_ring_that_fits_without_them(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 16\nstatic.spines = 2\nrotor.spines = 4\ndemand_aware.spines = 4\n")
    rows = (f"0,{src},{(src + 1) % 16},8675000000,200000\n" for src in range(16))
    (tmp_path / "t.csv").write_text(HEADER + "".join(rows))
    done = heliostat("rehearse", "--trace", "t.csv", "--out", "r", "--fabric", "f.toml", "--json")
    assert not any(json.loads(done.stdout)["bytes"]["dropped"].values())


def test_a_run_with_failing_ports_is_refused(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("[demand_aware]\nport_failure_period_ms = 100\n")
    rehearse(heliostat, tmp_path, [stream(0, 1, 2, 80, 40)], "--fabric", "f.toml")
    assert "ports fail" in heliostat("crosscheck", "--trace", "t.csv", "--results", "r", status=2).stderr


def test_a_difference_is_shown(heliostat, tmp_path):
    rehearse(heliostat, tmp_path, [stream(0, 1, 2, 80, 40)])
    assert "The engines agree" in crosscheck(heliostat).stdout
    (tmp_path / "r" / "circuits.csv").write_text("spine,src,dst,epoch,up_us,down_us\n")
    table = crosscheck(heliostat).stdout
    assert "NOT within 5%" in table and "The engines disagree" in table


def test_results_that_cannot_be_compared_are_refused(heliostat, tmp_path):
    rehearse(heliostat, tmp_path, [flow(0, 1, 2, 1)])
    with open(tmp_path / "r" / "circuits.csv", "a") as circuits:
        circuits.write("3,1,2,1,0,10\n")
    assert "cannot have a circuit from ToR 1 to 2 on spine 3" in crosscheck(heliostat, status=2).stderr
    (tmp_path / "t.csv").write_text(HEADER + "0,1,2,5,0\n")
    assert "made from a trace of 1 rows and 1000000 bytes" in crosscheck(heliostat, status=2).stderr
    (tmp_path / "r" / "summary.json").unlink()
    assert "summary.json: cannot read" in crosscheck(heliostat, status=2).stderr

    shutil.rmtree(tmp_path / "r")
    (tmp_path / "f.toml").write_text('[[fault]]\nat_ms = 1\naction = "kill"\ntarget = "collector:0"\n')
    rehearse(heliostat, tmp_path, [stream(0, 1, 2, 1, 5)], "--faults", "f.toml")
    assert "had faults" in crosscheck(heliostat, status=2).stderr


def test_the_engines_disagree_if_only_one_drops(heliostat, tmp_path):
    rehearse(heliostat, tmp_path, [stream(0, 1, 2, 80, 5)])
    path = tmp_path / "r" / "summary.json"
    summary = json.loads(path.read_text())
    summary["bytes"]["dropped"]["buffer_overflow"] = 1500
    path.write_text(json.dumps(summary))
    found = json.loads(crosscheck(heliostat, "--json").stdout)
    assert not found["agrees"] and list(misses(found["measures"])) == ["dropped_bytes"]


def test_a_packet_must_fit_in_a_rotor_slot(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text(HEADER + "0,1,2,5,0\n")
    (tmp_path / "f.toml").write_text("tors = 8\nlink_gbps = 10\n[data_plane]\npacket_bytes = 9000\n")
    refusal = heliostat("rehearse", "--trace", "t.csv", "--out", "r", "--fabric", "f.toml", status=2).stderr
    assert "a packet of 9000 bytes takes 7200 ns at 10 Gb/s, but a rotor slot is lit for only 4500 ns" in refusal


class TooMuchOnStaticSpines(AssertionError):
    pass


class TooFewDrops(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=TooMuchOnStaticSpines,
                   reason="bug 116: the model puts more of such flows on static spines than packets do")
def test_flows_from_slow_servers_leave_as_much_to_circuits_in_both_engines(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("servers_gbps = 400\n")
    rehearse(heliostat, tmp_path, [flow(0, 0, dst, 1000) for dst in (1, 2, 3)], "--fabric", "f.toml")
    measures = json.loads(crosscheck(heliostat, "--json").stdout)["measures"]
    assert measures["delivered_bytes"]["agrees"] and measures["median_completion_us"]["agrees"]
    if not measures["static_bytes"]["agrees"] and measures["static_bytes"]["error"] > 0:
        raise TooMuchOnStaticSpines(measures["static_bytes"])
    assert not misses(measures)


@pytest.mark.xfail(strict=True, raises=TooFewDrops, reason="bug 116: streams lose more to flows than the model finds")
def test_streams_among_flows_drop_as_much_in_both_engines(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text('[static]\nspines = 4\n[rotor]\nspines = 8\n[planner]\npolicy = "none"\n')
    pairs = [(src, dst) for src in range(4) for dst in range(4) if src != dst]
    rows = [stream(0, *pair, 480, 6) if index % 2 else flow(0, *pair, 360) for index, pair in enumerate(pairs)]
    rehearse(heliostat, tmp_path, rows, "--fabric", "f.toml")
    drops = json.loads(crosscheck(heliostat, "--json").stdout)["measures"]["dropped_bytes"]
    if not drops["agrees"] and drops["error"] < 0:
        raise TooFewDrops(drops)
    assert drops["agrees"]


@pytest.mark.parametrize("seed", [1, 2, 4])
def test_flows_leave_a_full_static_route_to_others(heliostat, tmp_path, seed):
    (tmp_path / "f.toml").write_text(
        'link_gbps = 10\n[static]\nspines = 8\n[rotor]\nspines = 0\n[planner]\npolicy = "none"\n'
    )
    pairs = [(src, dst) for src in range(4) for dst in range(4) if src != dst]
    draw = random.Random(seed)
    rows = [flow(draw.uniform(0, 15), *pair, draw.choice([13, 40, 130, 260])) for pair in pairs]
    rehearse(heliostat, tmp_path, rows, "--fabric", "f.toml")
    assert not misses(json.loads(crosscheck(heliostat, "--json").stdout)["measures"])


def test_a_flow_from_slow_servers_takes_static_spines_while_rotors_are_dark(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("servers_gbps = 400\n")
    rehearse(heliostat, tmp_path, [flow(0, 1, 0, 300)], "--fabric", "f.toml")
    assert not misses(json.loads(crosscheck(heliostat, "--json").stdout)["measures"])


def test_flows_into_slow_servers_take_the_same_paths_in_both_engines(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("servers_gbps = 400\n")
    rehearse(heliostat, tmp_path, [flow(0, src, 0, 100) for src in (1, 2, 3)], "--fabric", "f.toml")
    assert not misses(json.loads(crosscheck(heliostat, "--json").stdout)["measures"])


def test_two_neighbours_of_a_receiver_drop_as_much_in_both_engines(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("[static]\nspines = 2\n[rotor]\nspines = 4\n[demand_aware]\nspines = 1\n")
    (tmp_path / "t.csv").write_text(HEADER + "0,88,91,1006250000,50000\n0,89,91,1131250000,50000\n")
    heliostat("rehearse", "--trace", "t.csv", "--out", "r", "--tors", 150, "--fabric", "f.toml", "--policy", "none")
    dropped = json.loads(crosscheck(heliostat, "--json").stdout)["measures"]["dropped_bytes"]
    assert dropped["agrees"], dropped
