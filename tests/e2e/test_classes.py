"""Fabrics whose racks differ. ToRs 0 to 7 have all four demand-aware spines, 8 to 11 have two, and the rest none."""

import csv
import json

import pytest
from live_support import kept_promises, wait_until
from operator_support import connect, schedule

pytestmark = pytest.mark.offline

HEADER = "start_us,src,dst,bytes,duration_us\n"
RACKS = """tors = 16
static.spines = 2
rotor.spines = 2
demand_aware.spines = 4
packet.gbps = 100
consensus = {replicas = 3, election_timeout_ms = 150}
control.stale_after_ms = 400
"""
CLASSES = """
[[class]]
name = "storage"
tors = [[8, 11]]
demand_aware_spines = [[6, 7]]
packet_gbps = 400
tor_port_price = 30

[[class]]
name = "web"
tors = [[12, 15]]
demand_aware_spines = []
"""
EQUIPMENT = ["", "demand_aware.duplex = true\n", "demand_aware.ports = 8\n",
             "demand_aware.ports = 6\ndemand_aware.duplex = true\ndemand_aware.cabling = 'spread'\n",
             "planner.fill_from_percent = 0\n"]
ENGINES = ["fast", "full"]


def cabled(spine, tor):
    return tor < 8 or (tor < 12 and spine >= 6)


def streams(pairs, ms, from_ms=0):
    return "".join(f"{from_ms * 1000},{src},{dst},{gbps * 125_000 * ms},{ms * 1000}\n" for src, dst, gbps in pairs)


def moving_hot_spots(steps, ms):
    return "".join(streams([(src, (src + 1 + step) % 16, 90) for src in range(16)], ms, step * ms)
                   for step in range(steps))


def circuits_in(folder):
    with open(folder / "circuits.csv") as file:
        return {(int(row["spine"]), int(row["src"]), int(row["dst"])) for row in csv.DictReader(file)}


@pytest.fixture
def rehearse(heliostat, tmp_path):
    def run(fabric, rows, *options, out="r"):
        (tmp_path / "f.toml").write_text(fabric)
        (tmp_path / "t.csv").write_text(HEADER + rows)
        done = heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", out, "--json", *options)
        summary = json.loads(done.stdout)
        assert summary["broken_promises"] == []
        return summary

    return run


def test_fabric_check_lists_the_classes(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text(RACKS + "cost.tor_port_price = 10\n" + CLASSES)
    found = json.loads(heliostat("fabric", "check", "f.toml", "--json").stdout)
    assert found["classes"][0] == {
        "name": "storage", "tors": [[8, 11]], "tor_count": 4, "demand_aware_spines": [[6, 7]],
        "circuit_mbps": 100_000,
        "packet": {"mbps": 400_000, "core_share_mbps": 400_000},
        "uplinks": {"count": 40, "price": 16 * 10 + 24 * 30, "watts": None}}
    assert found["classes"][1]["demand_aware_spines"] == []
    assert found["cost"]["ports"]["demand_aware"] == 40 and found["demand_aware"]["fibres"] == 80
    assert "web: 4 ToRs, on 0 of the 4" in heliostat("fabric", "check", "f.toml").stdout
    (tmp_path / "f.toml").write_text(RACKS + CLASSES.replace("[[12, 15]]", "[[11, 15]]"))
    assert 'ToR 11 is in the class "storage"' in heliostat("fabric", "check", "f.toml", status=2).stderr


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("more", EQUIPMENT)
@pytest.mark.parametrize("policy", ["adaptive", "greedy", "helios"])
def test_circuits_use_only_the_ports_that_exist(rehearse, tmp_path, engine, more, policy):
    summary = rehearse(RACKS + more + CLASSES, moving_hot_spots(4, 150), "--engine", engine, "--policy", policy)
    circuits = circuits_in(tmp_path / "r")
    assert all(cabled(spine, src) and cabled(spine, dst) for spine, src, dst in circuits)
    assert {src for _, src, _ in circuits} >= set(range(11))
    assert summary["score"]["impossible"] == 0
    if policy == "adaptive" and "spread" not in more:
        assert summary["score"]["all_needs"]["count"] == 10 + 9 + 8 and summary["score"]["never_met"] == 0


@pytest.mark.parametrize("engine", ENGINES)
def test_a_class_of_all_racks_is_the_same_as_the_fabric_s_own_key(rehearse, tmp_path, engine):
    rows = moving_hot_spots(2, 100) + streams([(src, "*", 300) for src in range(16)], 200)
    thin = RACKS + "packet.oversubscription = 2\n"
    plain = rehearse(thin.replace("gbps = 100", "gbps = 300"), rows, "--engine", engine, out="a")
    classed = rehearse(thin + "[[class]]\nname = 'all'\ntors = [[0, 15]]\npacket_gbps = 300\n", rows,
                       "--engine", engine, out="b")
    assert classed["bytes"] == plain["bytes"] and classed["score"] == plain["score"]
    assert plain["bytes"]["delivered_by_path"]["packet"] > 0


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("tors", [16, 160])
def test_each_rack_has_its_own_packet_speed(rehearse, heliostat, engine, tors):
    fabric = (f"tors = {tors}\nbuffer_mib = 1\nstatic.spines = 0\nrotor.spines = 0\ndemand_aware.spines = 0\n"
              "packet.gbps = 10\n[[class]]\nname = 'fast'\ntors = [[0, 3]]\npacket_gbps = 40\n")
    # The fast pair fits. The others are held to 10 by their receiver, and by their sender.
    summary = rehearse(fabric, streams([(0, 1, 38), (2, 5, 20), (6, 3, 20)], 200), "--engine", engine)
    assert summary["bytes"]["delivered"] == pytest.approx(58 * 125_000 * 200, rel=0.01)
    if tors == 16:
        assert json.loads(heliostat("crosscheck", "--trace", "t.csv", "--results", "r", "--json").stdout)["agrees"]


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("gbps, ends", [(400, True), (20, False)])
def test_a_drain_counts_the_packet_speed_of_the_racks_that_it_moves(rehearse, tmp_path, engine, gbps, ends):
    fabric = ("tors = 8\nstatic.spines = 0\nrotor.spines = 0\ndemand_aware.spines = 1\npacket.gbps = 400\n"
              f"[[class]]\nname = 'own'\ntors = [[1, 1]]\npacket_gbps = {gbps}\n"
              "[[class]]\nname = 'none'\ntors = [[2, 7]]\ndemand_aware_spines = []\n")
    (tmp_path / "faults.toml").write_text('[[fault]]\naction = "drain"\nat_ms = 200\nspine = 0\n')
    rehearse(fabric, streams([(0, 1, 90)], 900), "--engine", engine, "--faults", "faults.toml")
    with open(tmp_path / "r" / "timeseries.csv") as file:
        late = [row for row in csv.DictReader(file) if 600 < float(row["time_ms"]) < 880]
    assert late and all(float(row["dropped_buffer_overflow_gbps"]) == 0 for row in late)
    assert all((float(row["packet_gbps"]) > 80) == ends for row in late)


def with_fast_racks(spines, packet_gbps, more=""):
    """ToRs 0 to 3 have circuits of 40 Gb/s, and the rest of 10."""
    return (f"tors = 8\nlink_gbps = 10\nstatic.spines = 0\nrotor.spines = 0\ndemand_aware.spines = {spines}\n"
            f"packet.gbps = {packet_gbps}\n{more}[[class]]\nname = 'fast'\ntors = [[0, 3]]\ncircuit_gbps = 40\n")


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("policy", ["adaptive", "greedy", "helios"])
def test_a_circuit_runs_at_the_speed_of_its_slower_end(rehearse, heliostat, tmp_path, engine, policy):
    pairs = [(0, 1, 78), (2, 4, 29), (5, 3, 29), (6, 7, 9)]
    summary = rehearse(with_fast_racks(4, 100), streams(pairs, 600), "--engine", engine, "--policy", policy)
    circuits = circuits_in(tmp_path / "r")
    assert [sum(each[1:] == (src, dst) for each in circuits) for src, dst, _ in pairs] == [2, 3, 3, 1]
    assert summary["score"]["with_start"]["count"] == 9 and summary["score"]["with_start"]["never_met"] == 0
    counts = summary["bytes"]
    assert counts["delivered"] == counts["accepted"]
    assert counts["delivered_by_path"]["circuit"] / counts["accepted"] == pytest.approx(
        summary["score"]["direct_share"], abs=0.01)
    assert summary["score"]["direct_share"] > 0.8
    if policy == "adaptive":
        assert json.loads(heliostat("crosscheck", "--trace", "t.csv", "--results", "r", "--json").stdout)["agrees"]


@pytest.mark.parametrize("engine", ENGINES)
def test_flows_and_relays_take_each_circuit_at_its_own_speed(rehearse, heliostat, tmp_path, engine):
    (tmp_path / "s.jsonl").write_text(schedule(connect(0, [0, 1], [1, 2], [2, 4], [4, 3])))
    fabric = with_fast_racks(1, 1, "buffer_mib = 1\n")
    # Each flow has 100 ms' worth of its way: a circuit or two, and the packet network beside them.
    for src, dst, gbps in [(0, 1, 41), (2, 4, 11), (0, 2, 41), (2, 3, 11)]:
        summary = rehearse(fabric, f"50000,{src},{dst},{gbps * 12_500_000},\n", "--engine", engine,
                           "--schedule", "s.jsonl")
        assert summary["flows"]["max_ms"] == pytest.approx(100, rel=0.06), (src, dst)
        assert json.loads(heliostat("crosscheck", "--trace", "t.csv", "--results", "r", "--json").stdout)["agrees"]


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("packet_gbps, ends", [(100, True), (25, False)])
def test_a_drain_needs_room_for_all_that_a_fast_circuit_carries(rehearse, tmp_path, engine, packet_gbps, ends):
    (tmp_path / "faults.toml").write_text('[[fault]]\naction = "drain"\nat_ms = 200\nspine = 0\n')
    rehearse(with_fast_racks(1, packet_gbps, "buffer_mib = 8\n"), streams([(0, 1, 38)], 900), "--engine", engine,
             "--faults", "faults.toml")
    with open(tmp_path / "r" / "timeseries.csv") as file:
        late = [row for row in csv.DictReader(file) if 200 < float(row["time_ms"]) < 880]
    assert all(float(row["dropped_buffer_overflow_gbps"]) == 0 for row in late)
    assert (float(late[-1]["packet_gbps"]) > 35) == ends


@pytest.mark.live
def test_a_reservation_takes_circuits_by_the_pair_s_speed(start):
    rig = start(RACKS + "[[class]]\nname = 'fast'\ntors = [[0, 3]]\ncircuit_gbps = 400\n")
    granted = wait_until(lambda: rig.post("/v1/reservations?job=a&ttl=600", "src,dst,gbps\n0,1,700\n2,9,300\n")
                         .body.get("reservation"))
    assert [len(pair["spines"]) for pair in granted["pairs"]] == [2, 3]


def test_files_that_name_a_missing_port_are_refused(rehearse, heliostat, tmp_path):
    rehearse(RACKS + CLASSES, streams([(0, 8, 90)], 100), "--engine", "fast")
    (tmp_path / "s.jsonl").write_text(schedule(connect(4, [0, 8])))
    words = 'ToR 8 has no port on spine 4, which is not among the demand_aware_spines of its class "storage"'
    assert words in heliostat("schedule", "check", "s.jsonl", "--fabric", "f.toml", status=2).stderr
    run = ["rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r"]
    for fault in ['action = "drain"\nspine = 4\ntor = 8', 'action = "kill"\ntarget = "port:4:8"']:
        (tmp_path / "faults.toml").write_text(f"[[fault]]\nat_ms = 10\n{fault}\n")
        assert words in heliostat(*run, "--faults", "faults.toml", status=2).stderr


@pytest.mark.live
@pytest.mark.parametrize("more", ["", "demand_aware.ports = 8\ndemand_aware.duplex = true\n"])
def test_a_live_run_keeps_to_the_ports_that_exist(heliostat, tmp_path, more):
    (tmp_path / "f.toml").write_text(RACKS + more + CLASSES)
    (tmp_path / "t.csv").write_text(HEADER + moving_hot_spots(4, 400))
    heliostat("run", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    kept_promises(tmp_path / "r")
    circuits = circuits_in(tmp_path / "r")
    assert circuits and all(cabled(spine, src) and cabled(spine, dst) for spine, src, dst in circuits)


@pytest.mark.live
def test_requests_keep_to_the_ports_that_exist(heliostat, start, tmp_path):
    rig = start(RACKS + CLASSES)
    rig.healthy()
    (tmp_path / "s.jsonl").write_text(schedule(connect(7, [12, 0])))
    for request in [("schedule", "pin", 4, 0, 8), ("schedule", "apply", "s.jsonl"),
                    ("drain", "--spine", 5, "--tor", 9)]:
        assert "has no port on spine" in heliostat(*request, status=2).stderr
        assert rig.json(*request, status=2)["reason"] == "no_port"  # Bug 4601.
    heliostat("schedule", "pin", 6, 0, 8)
    heliostat("drain", "--tor", 12)

    def reserve(rows):
        return rig.post("/v1/reservations?job=a&ttl=600", "src,dst,gbps\n" + rows).body

    assert "they share 2 demand-aware spines" in reserve("1,9,300\n")["text"]
    assert reserve("1,13,100\n")["reason"] == "no_port"
    assert reserve("1,9,200\n2,8,200\n")["reason"] == "no_port"
    granted = wait_until(lambda: reserve("1,2,200\n1,9,200\n").get("reservation"))
    assert [pair["spines"] for pair in granted["pairs"]] == [[4, 5], [6, 7]]

    (tmp_path / "plain.toml").write_text(RACKS)
    assert "to none" in heliostat("fabric", "apply", "plain.toml", status=2).stderr
    (tmp_path / "priced.toml").write_text(RACKS + CLASSES.replace("= 30", "= 35"))
    heliostat("fabric", "apply", "priced.toml")


@pytest.mark.live
@pytest.mark.parametrize("more", ["", "demand_aware.ports = 8\n"])
def test_a_log_and_a_backup_outlast_the_loss_of_ports(heliostat, start, tmp_path, more):
    rig = start(RACKS + more + "planner.fill_from_percent = 0\n")
    heliostat("schedule", "pin", 4, 0, 8)
    heliostat("schedule", "pin", 6, 0, 8)
    wait_until(lambda: any(src >= 12 for _, src, _ in rig.circuits("committed")))
    heliostat("backup", "b")
    with open(rig.folder / "fabric.toml", "a") as file:
        file.write(CLASSES)
    assert "at once" in heliostat("cluster", "restart", "--force").stdout

    def all_fit():
        circuits = rig.circuits("committed")
        return (6, 0, 8) in circuits and all(cabled(spine, src) and cabled(spine, dst) for spine, src, dst in circuits)

    wait_until(all_fit)
    heliostat("schedule", "unpin", 4, 0, 8)
    rig.healthy()
    done = heliostat("restore", "b", "--undo-later")
    assert "cannot carry some pins" in done.stdout + done.stderr
    assert rig.circuits("pins") == {(6, 0, 8)} and all_fit()
