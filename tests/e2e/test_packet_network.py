"""Fabrics whose always-on network is electrical."""

import csv
import json
import os
import signal

import pytest
from live_support import kept_promises, pids, wait_until, write_inputs

HEADER = "start_us,src,dst,bytes,duration_us\n"


def fabric(tors, spines, packet, more=""):
    return (f"tors = {tors}\n{more}\n[static]\nspines = 0\n[rotor]\nspines = 0\n"
            f"[demand_aware]\nspines = {spines}\n[packet]\n{packet}\n"
            "[consensus]\nreplicas = 3\nelection_timeout_ms = 150\n[control]\nstale_after_ms = 400\n")


def rehearse(heliostat, tmp_path, text, pairs, ms, faults=""):
    """Returns the summary's bytes, and the time series of the last third."""
    (tmp_path / "f.toml").write_text(text)
    (tmp_path / "faults.toml").write_text(faults)
    (tmp_path / "t.csv").write_text(
        HEADER + "".join(f"0,{src},{dst},{gbps * 125_000 * ms},{ms * 1000}\n" for src, dst, gbps in pairs))
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r",
              *(["--faults", "faults.toml"] if faults else []))
    summary = json.loads((tmp_path / "r" / "summary.json").read_text())
    assert summary["broken_promises"] == []
    with open(tmp_path / "r" / "timeseries.csv") as file:
        late = [row for row in csv.DictReader(file) if ms * 2 / 3 < float(row["time_ms"]) < ms - 20]
    assert late
    return summary["bytes"], [{name: float(value or 0) for name, value in row.items()} for row in late]


def test_a_fabric_with_no_spines_carries_what_its_core_allows(heliostat, tmp_path):
    pairs = [(src, (src + 3) % 12, 9) for src in range(12)]
    counts, late = rehearse(heliostat, tmp_path, fabric(12, 0, "gbps = 10\noversubscription = 2.5", "buffer_mib = 1"),
                            pairs, 200)
    assert counts["delivered_by_path"]["packet"] == counts["delivered"]
    assert all(row["packet_gbps"] == pytest.approx(48, rel=0.01) for row in late)
    assert json.loads(heliostat("crosscheck", "--trace", "t.csv", "--results", "r", "--json").stdout)["agrees"]


def test_a_ring_drops_nothing_once_its_circuits_are_lit(heliostat, tmp_path):
    pairs = [(src, (src + step) % 8, 220) for src in range(8) for step in (1, 7)]
    _, late = rehearse(heliostat, tmp_path, fabric(8, 4, "gbps = 50"), pairs, 300)
    for row in late:
        assert row["dropped_buffer_overflow_gbps"] == 0
        assert row["packet_gbps"] == pytest.approx(16 * 20, rel=0.01)


@pytest.mark.parametrize("packet, ends", [("gbps = 200", True), ("gbps = 50", False),
                                          ("gbps = 200\noversubscription = 4", False)])
def test_a_drain_ends_only_if_the_packet_network_has_room(heliostat, tmp_path, packet, ends):
    pairs = [(src, (src + 1) % 8, 90) for src in range(8)]
    _, late = rehearse(heliostat, tmp_path, fabric(8, 1, packet), pairs, 900,
                       '[[fault]]\naction = "drain"\nat_ms = 200\nspine = 0\n')
    for row in late:
        assert row["dropped_buffer_overflow_gbps"] == 0
        assert (row["circuit_gbps"] == 0) == ends


@pytest.mark.parametrize("targets", [["switch:2"], ["switch:3"], ["switch:0", "switch:1", "switch:3"]])
def test_it_carries_on_without_one_of_its_processes_and_all_spines(heliostat, tmp_path, targets):
    pairs = [(src, (src + 1) % 8, 90) for src in range(8)] + [(3, "*", 35)]
    faults = "".join(f'[[fault]]\naction = "kill"\nat_ms = 100\ntarget = "{target}"\n' for target in targets)
    _, late = rehearse(heliostat, tmp_path, fabric(8, 2, "gbps = 200"), pairs, 600, faults)
    assert sum(row["packet_gbps"] + row["circuit_gbps"] for row in late) / len(late) == pytest.approx(755, rel=0.01)


@pytest.mark.parametrize("packet, why", [("", "packet.gbps is 0"), ("oversubscription = 2", "no packet network"),
                                         ("gbps = 10\noversubscription = 0.5", "oversubscription")])
def test_settings_that_make_no_network_are_refused(heliostat, tmp_path, packet, why):
    (tmp_path / "f.toml").write_text(fabric(8, 2, packet))
    assert why in heliostat("fabric", "check", "f.toml", status=2).stderr


def test_a_live_cluster_replays_and_stays_reachable_without_one_of_its_processes(heliostat, tmp_path):
    write_inputs(tmp_path, 0.5)
    (tmp_path / "f.toml").write_text(fabric(16, 2, "gbps = 200"))
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    try:
        heliostat("replay", "t.csv", "--out", "r")
        assert kept_promises(tmp_path / "r")["bytes"]["delivered_by_path"]["packet"] > 0
        assert "there is no spine 2" in heliostat("drain", "--spine", 2, status=2).stderr
        os.kill(pids(tmp_path / "heliostat-cluster")["switch:2"], signal.SIGKILL)
        for dst in (14, 15):
            assert "packet network" in heliostat("ping", 0, dst, "--timeout-ms", 20_000).stdout
        assert json.loads(heliostat("status", "--json").stdout)["unreachable_pairs"] == 0
        os.kill(pids(tmp_path / "heliostat-cluster")["switch:3"], signal.SIGKILL)
        wait_until(lambda: json.loads(heliostat("status", "--json").stdout)["unreachable_pairs"] == 16 * 15)
    finally:
        heliostat("down")


def test_a_rolling_restart_takes_in_its_processes(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text(fabric(4, 0, "gbps = 200"))
    heliostat("up", "--fabric", "f.toml")
    try:
        assert heliostat("cluster", "restart", "switch").stdout.count("is back") == 2
        heliostat("ping", 0, 3, "--timeout-ms", 20_000)
    finally:
        heliostat("down")


@pytest.mark.parametrize("options, switches", [([], 4), (["--no-emulation", "--tor-hosts", 4], 2)])
def test_only_emulation_needs_its_processes(heliostat, tmp_path, options, switches):
    (tmp_path / "f.toml").write_text(fabric(4, 2, "gbps = 200"))
    (tmp_path / "hosts").write_text("".join(f"127.0.0.{number}\n" for number in range(1, 9)))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", *options)
    assert (tmp_path / "heliostat-cluster" / "cluster.toml").read_text().count('"switch:') == switches
    heliostat("cluster", "split")
