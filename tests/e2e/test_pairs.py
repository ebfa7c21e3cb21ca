"""pairs.csv says whose traffic suffered, and adds up to the summary."""

import csv
import json

import pytest
from selenium.webdriver.common.by import By

from jobs_support import rows_of
from pairs_support import pairs_that_add_up, stream, write_trace

pytestmark = pytest.mark.offline

both_engines = pytest.mark.parametrize("engine", ["full", "fast"])


def checked_pairs(results, trace):
    summary = json.loads((results / "summary.json").read_text())
    counts = summary["bytes"]
    pairs = pairs_that_add_up(results, trace)
    waited = sum(row["delivered"] * (row["mean_queueing_us"] or 0) for row in pairs.values())
    assert waited / max(counts["delivered"], 1) == pytest.approx(summary["mean_queueing_us"] or 0, rel=0.01, abs=0.15)
    return pairs


@pytest.fixture
def rehearse(heliostat, tmp_path):
    def run(engine, rows=None, tors=16, fabric="", options=(), status=0):
        if rows is not None:
            write_trace(tmp_path, rows)
        (tmp_path / "f.toml").write_text(fabric)
        heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--tors", tors, "--engine", engine,
                  "--out", "r", *options, status=status)
        return checked_pairs(tmp_path / "r", rows_of(tmp_path / "t.csv"))

    return run


@both_engines
@pytest.mark.parametrize("shape, fabric", [("overload", ""), ("flows", ""), ("drift", "servers_gbps = 1200"),
                                           ("fanout", "packet.gbps = 400")])
def test_the_columns_add_up_on_any_number_of_threads(heliostat, rehearse, tmp_path, engine, shape, fabric):
    heliostat("trace", "generate", shape, "--tors", 32, "--load", 1.5, "--seconds", 0.1, "--out", "t.csv")
    alone = rehearse(engine, tors=32, fabric=fabric, options=["--threads", 1])
    assert alone == rehearse(engine, tors=32, fabric=fabric, options=["--threads", 2])


@both_engines
@pytest.mark.parametrize("tors", [32, 160])
def test_a_crowded_receiver_costs_only_those_who_sent_to_it_then(rehearse, tmp_path, engine, tors):
    crowd = [stream(src, 0, 600, start_ms=100) for src in range(1, 21)]
    others = [stream(21, 0, 30, ms=80), stream(22, 0, 30, start_ms=250), stream(1, 23, 30, ms=80),
              stream(24, 25, 30, ms=300)]
    pairs = rehearse(engine, crowd + others, tors=tors, options=["--policy", "none"])
    shares = [pairs[str(src), "0"]["dropped"] / pairs[str(src), "0"]["offered"] for src in range(1, 21)]
    assert 0.6 < min(shares) and max(shares) - min(shares) < 0.01  # Of 12 Tb/s, its 48 links take 4.8 at most.
    for _, src, dst, _, _ in others:
        assert pairs[str(src), str(dst)]["dropped"] == 0
        assert pairs[str(src), str(dst)]["mean_queueing_us"] < pairs["2", "0"]["mean_queueing_us"]
    shown = json.loads((tmp_path / "r/charts.json").read_text())["pairs"]
    assert (shown["count"], shown["with_losses"], {pair["dst"] for pair in shown["worst"]}) == (24, 20, {0})


@both_engines
def test_each_pair_has_its_own_paths_and_slowest_flow(rehearse, tmp_path, engine):
    pairs = rehearse(engine, [stream(0, 1, 100, ms=300), stream(0, 2, 1), (0, 3, 4, 10**6, 0), (0, 3, 4, 10**9, 0)])
    assert pairs["0", "1"]["circuit"] > 0.9 * pairs["0", "1"]["offered"]
    assert pairs["0", "2"]["rotor_direct"] == pairs["0", "2"]["offered"]
    assert pairs["0", "2"]["max_completion_us"] is None
    flows = rows_of(tmp_path / "r/flows.csv")
    assert pairs["3", "4"]["max_completion_us"] == max(int(flow["completion_us"]) for flow in flows)


def test_the_report_names_the_pair_that_lost_bytes(rehearse, tmp_path, browser):
    rehearse("fast", [stream(0, 1, 10), stream(2, 3, 8000)])
    browser.get((tmp_path / "r/report.html").as_uri())
    assert browser.get_log("browser") == []
    assert browser.find_element(By.ID, "suffered-note").text.startswith("1 of 2 pairs")
    assert [cell.text for cell in browser.find_elements(By.CSS_SELECTOR, "#suffered td")][:2] == ["2 → 3", "100 GB"]


def test_a_dead_host_costs_only_the_pairs_of_its_tors(rehearse, tmp_path):
    (tmp_path / "faults.toml").write_text('[[fault]]\nat_ms = 100\naction = "kill"\ntarget = "tor:15"\n')
    pairs = rehearse("full", [stream(0, 1, 5, ms=500), stream(2, 15, 100, ms=500), stream(15, 3, 100, ms=500),
                              stream(4, "*", 150, ms=500)],
                     fabric="rehearsal.tor_hosts = 4", options=["--faults", "faults.toml"])
    assert pairs["0", "1"]["delivered"] == pairs["0", "1"]["offered"]
    assert pairs["2", "15"]["dropped"] / pairs["2", "15"]["offered"] == pytest.approx(0.8, abs=0.03)
    assert pairs["4", "*"]["dropped"] / pairs["4", "*"]["offered"] == pytest.approx(0.8 * 4 / 15, abs=0.02)
    assert pairs["15", "3"]["delivered"] / pairs["15", "3"]["offered"] == pytest.approx(0.2, abs=0.03)


def test_a_bad_port_costs_the_pair_whose_circuit_it_carries(rehearse, tmp_path):
    (tmp_path / "faults.toml").write_text(
        '[[fault]]\nat_ms = 100\naction = "lose-packets"\npercent = 50\ntarget = "port:48:0"\n')
    pairs = rehearse("full", [stream(0, 1, 96, ms=300), stream(2, 3, 96, ms=300)],
                     fabric="demand_aware.spines = 1", options=["--faults", "faults.toml"])
    lost = json.loads((tmp_path / "r/summary.json").read_text())["bytes"]["dropped"]["link_lost"]
    assert lost > 0
    assert pairs["2", "3"]["dropped"] == 0
    assert pairs["0", "1"]["dropped"] >= lost


def test_no_pair_has_negative_bytes_beside_a_lossy_port(heliostat, tmp_path):
    heliostat("trace", "generate", "squeeze", "--tors", 16, "--seconds", 0.4, "--out", "t.csv")
    (tmp_path / "f.toml").write_text("tors = 16\nstatic.spines = 2\nrotor.spines = 2\n")
    (tmp_path / "x.toml").write_text(
        '[[fault]]\nat_ms = 100\naction = "lose-packets"\npercent = 60\ntarget = "port:5:0"\n')
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "x.toml", "--out", "r")
    with open(tmp_path / "r/pairs.csv") as file:
        wrong = [row for row in csv.reader(file) if row[0] != "*" and any(cell.startswith("-") for cell in row)]
    assert wrong == []
