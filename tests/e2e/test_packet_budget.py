"""`cluster init` lays out no cluster whose processes cannot keep to its packet budget."""

import re
import tomllib

import pytest

pytestmark = pytest.mark.offline


@pytest.fixture
def init(heliostat, tmp_path):
    (tmp_path / "hosts.txt").write_text("".join(f"127.0.0.{number}\n" for number in range(1, 33)))

    def run(name, fabric, *options, status=0):
        (tmp_path / "f.toml").write_text(fabric)
        return heliostat("cluster", "init", "hosts.txt", "--cluster", name, "--fabric", "f.toml", *options,
                         status=status)

    return run


def stale_after_ms(folder):
    return tomllib.loads((folder / "fabric.toml").read_text())["control"]["stale_after_ms"]


def test_rows_may_grow_older_if_the_budget_needs_that(init, tmp_path):
    init("roomy", "tors = 1024\n")
    init("tight", "tors = 1024\n", "--packet-budget", 4000)
    assert stale_after_ms(tmp_path / "roomy") == 100 < stale_after_ms(tmp_path / "tight")


def test_a_budget_that_cannot_work_is_refused_and_both_remedies_work(init, tmp_path):
    fabric = "tors = 1024\n[control]\nstale_after_ms = {}\n"
    error = init("c", fabric.format(100), "--packet-budget", 4000, status=2).stderr
    assert not (tmp_path / "c").exists()
    budget, stale_after = re.search(r"--packet-budget (\d+) or more.*stale_after_ms to (\d+)", error).groups()
    init("more", fabric.format(100), "--packet-budget", budget)
    init("older", fabric.format(stale_after), "--packet-budget", 4000)
    assert "stale_after_ms" not in init("c", "tors = 1024\n", "--packet-budget", 100, status=2).stderr


def test_a_budget_is_refused_if_hosts_would_seem_stale_at_the_pace_that_keeps_it(init):
    """Each collector has 32 hosts. At two packets a write, they could write only every 32 ms, and rows last 100."""
    init("c", "tors = 64\n", "--no-emulation", "--tor-hosts", 64, "--collectors", 2, "--packet-budget", 2000, status=2)


def test_a_box_for_each_of_many_tors_fits_once_rows_may_grow_older(init, tmp_path):
    """Each collector has 192 hosts, whose writes are too far apart for rows that last 100 ms."""
    init("c", "tors = 16384\n", "--no-emulation", "--tor-hosts", 384, "--collectors", 2)
    assert stale_after_ms(tmp_path / "c") > 100


def test_the_budget_that_a_refusal_names_suits_every_role(init):
    for name, layout in ("direct", ["--collectors", 2]), ("far", ["--gateways", 2]):
        options = ["--no-emulation", "--tor-hosts", 64, *layout, "--packet-budget"]
        error = init(name, "tors = 64\n", *options, 500, status=2).stderr
        init(name, "tors = 64\n", *options, re.search(r"--packet-budget (\d+) or more", error)[1])


def test_split_points_out_a_budget_that_was_lowered_too_far(init, heliostat, tmp_path):
    init("c", "tors = 1024\n")
    assert "packet_budget" not in heliostat("cluster", "split", "--cluster", "c").stderr
    file = tmp_path / "c" / "cluster.toml"
    file.write_text(file.read_text().replace("packet_budget = 25000", "packet_budget = 4000"))
    assert "Set packet_budget" in heliostat("cluster", "split", "--cluster", "c").stderr


def test_a_leader_does_not_take_its_own_pace_for_cut_links(heliostat, tmp_path):
    control = "report_period_us = 50000\nstale_after_ms = 2000\nquiet_after_ms = 4000\nlease_ms = 9000\n"
    rest = "stuck_after_ms = 900\n[consensus]\nelection_timeout_ms = 300\n[rehearsal]\npacket_budget = 120\n"
    (tmp_path / "f.toml").write_text(f"tors = 64\n[control]\n{control}{rest}")
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 0.2, "--out", "t.csv")
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    assert "takes over" not in (tmp_path / "r" / "nodes.log").read_text()
