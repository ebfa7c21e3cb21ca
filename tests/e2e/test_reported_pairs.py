"""Which pairs a ToR names in its report, and what that means for their circuits."""

import csv
import json

import pytest

pytestmark = pytest.mark.offline

HEADER = "start_us,src,dst,bytes,duration_us\n"


def row(start_us, dst, gbps, duration_us):
    return f"{start_us},0,{dst},{int(gbps * 125 * duration_us)},{duration_us}\n"


def lit_at(folder, time_us):
    with open(folder / "circuits.csv") as file:
        return {int(each["dst"]) for each in csv.DictReader(file)
                if int(each["up_us"]) < time_us < int(each["down_us"])}


def test_a_tor_with_64_ports_gets_circuits_to_64_peers(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 128\n[demand_aware]\nspines = 64\n")
    (tmp_path / "t.csv").write_text(HEADER + "".join(row(1000, dst, 100, 200_000) for dst in range(1, 65)))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    assert json.loads((tmp_path / "r/summary.json").read_text())["score"]["never_met"] == 0


def test_a_heavy_pair_is_heard_of_while_48_light_ones_have_circuits(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 64\n[demand_aware]\nspines = 48\n")
    light = "".join(row(1000, dst, 55, 500_000) for dst in range(1, 49))
    (tmp_path / "t.csv").write_text(HEADER + light + row(100_000, 60, 400, 400_000))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    assert 60 in lit_at(tmp_path / "r", 450_000)


@pytest.mark.parametrize("gbps, keeps_its_circuit", [(2, True), (1, False)])
def test_a_notice_takes_only_a_trickles_circuit_and_loses_nothing(heliostat, tmp_path, gbps, keeps_its_circuit):
    (tmp_path / "t.csv").write_text(HEADER + row(1000, 1, 100, 300_000) + row(1000, 1, gbps, 2_000_000))
    (tmp_path / "n.csv").write_text(f"notice_us,{HEADER}1300000,{row(1_500_000, 2, 1600, 100_000)}")
    heliostat("rehearse", "--trace", "t.csv", "--notices", "n.csv", "--tors", 16, "--out", "r")
    assert 1 in lit_at(tmp_path / "r", 1_200_000)
    assert (1 in lit_at(tmp_path / "r", 1_500_000)) == keeps_its_circuit
    assert keeps_its_circuit == (1 in lit_at(tmp_path / "r", 1_900_000))
    counted = json.loads((tmp_path / "r/summary.json").read_text())["bytes"]
    assert counted["delivered"] == counted["accepted"]


@pytest.mark.parametrize("far_pairs", [12, 60])
def test_pairs_that_no_circuit_can_join_hide_none_that_one_can(heliostat, tmp_path, far_pairs):
    (tmp_path / "f.toml").write_text('tors = 128\nstatic.spines = 0\nrotor.spines = 0\npacket.gbps = 2800\n'
                                     'demand_aware = { spines = 4, ports = 32, cabling = "pods" }\n')
    far = "".join(row(1000, 40 + n, 2790 / far_pairs, 400_000) for n in range(far_pairs))
    (tmp_path / "t.csv").write_text(HEADER + far + "".join(row(1000, dst, 38, 400_000) for dst in (5, 10, 15, 20)))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    assert lit_at(tmp_path / "r", 350_000) == {5, 10, 15, 20}


@pytest.mark.parametrize("heavier, relays", [(2, "true"), (47, "false"), (48, "false"), (10, "true"), (64, "true")])
def test_pairs_to_drained_ports_hide_none_that_can_have_a_circuit(heliostat, tmp_path, heavier, relays):
    (tmp_path / "f.toml").write_text("tors = 128\nstatic.spines = 0\nrotor.spines = 0\ndemand_aware.spines = 1\n"
                                     f"packet.gbps = {45 * heavier + 10}\ndata_plane.relay_over_circuits = {relays}\n")
    drained = range(2, 2 + heavier)
    (tmp_path / "faults.toml").write_text("".join(
        f'[[fault]]\nat_ms = 1\naction = "drain"\nspine = 0\ntor = {tor}\n' for tor in drained))
    unserved = "".join(row(100_000, dst, 45, 1_400_000) for dst in drained)
    (tmp_path / "t.csv").write_text(HEADER + unserved + row(100_000, 1, 38, 1_400_000))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    assert 1 in lit_at(tmp_path / "r", 1_400_000)
