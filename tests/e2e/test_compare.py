"""`heliostat compare`: several candidates on one trace, and limits that gate a change."""

import json
import runpy
from pathlib import Path

import pytest

pytestmark = pytest.mark.offline

SMALL = "tors = 16\n[static]\nspines = 2\n[rotor]\nspines = 2\n[demand_aware]\nspines = 2\n"
# From 100 ms to 300 ms, ToR 0 sends 90 Gb/s to ToR 1.
TRACE = "start_us,src,dst,bytes,duration_us\n100000,0,1,2250000000,200000\n"
COMPARE = ("compare", "--trace", "t.csv", "--out", "c")


@pytest.fixture(autouse=True)
def inputs(tmp_path):
    (tmp_path / "small.toml").write_text(SMALL)
    (tmp_path / "t.csv").write_text(TRACE)


def compared(heliostat, *args, status=0):
    return json.loads(heliostat(*COMPARE, "--json", *args, status=status).stdout)


def test_tries_every_policy_by_default_and_says_why_one_is_best(heliostat, tmp_path):
    printed = heliostat(*COMPARE, "--fabric", "small.toml").stdout
    assert printed.split()[:4] == ["adaptive", "greedy", "helios", "none"]
    assert "adaptive is best: its missed share is" in printed
    assert json.loads((tmp_path / "c/comparison.json").read_text())["best"] == "adaptive"


def test_needs_that_were_ready_count_in_the_verdict_and_the_table(heliostat, tmp_path):
    heliostat("trace", "generate", "training", "--tors", 32, "--seconds", 1.5, "--notices", "n.csv",
              "--out", "jobs.csv")
    printed = heliostat("compare", "--trace", "jobs.csv", "--notices", "n.csv", "--tors", 32, "--out", "c",
                        "--policy", "none", "greedy", "adaptive").stdout
    assert "adaptive is best" in printed
    assert printed.splitlines()[1].startswith("p50 retarget") and printed.splitlines()[1].endswith(" 0 ms")
    greedy, adaptive = (json.loads((tmp_path / f"c/{n}/summary.json").read_text()) for n in (2, 3))
    assert greedy["control"]["guesses"] == {"circuits_lit": 0, "sources": []}
    assert 0.8 < adaptive["control"]["guesses"]["circuits_lit"] / adaptive["score"]["circuits"] <= 1


def test_the_winners_settings_are_at_one_path_whatever_its_place(heliostat, tmp_path):
    for policies, folder in [(("none", "adaptive"), "2"), (("adaptive", "none"), "1")]:
        assert compared(heliostat, "--fabric", "small.toml", "--policy", *policies)["best"] == "adaptive"
        assert (tmp_path / "c/settings.toml").read_text() == (tmp_path / "c" / folder / "settings.toml").read_text()
    compared(heliostat, "--fabric", "small.toml", "--policy", "none", "--max-p99-ms", 20, status=1)
    assert not (tmp_path / "c/settings.toml").exists()


def test_fabrics_that_traffic_cannot_tell_apart_tie(heliostat, tmp_path):
    (tmp_path / "quicker.toml").write_text(SMALL + "reconfiguration_us = 9980\n")
    result = compared(heliostat, "--fabric", "small.toml", "quicker.toml")
    assert sorted(result["tied"]) == ["quicker", "small"]
    assert result["verdict"].startswith("small and quicker tie")


def test_a_candidate_gets_the_results_that_it_would_alone(heliostat, tmp_path):
    compared(heliostat, "--fabric", "small.toml", "--policy", "none", "greedy")
    heliostat("rehearse", "--trace", "t.csv", "--out", "r", "--fabric", "small.toml", "--policy", "greedy")
    for alone in (tmp_path / "r").iterdir():
        assert (tmp_path / "c/2" / alone.name).read_bytes() == alone.read_bytes(), alone.name


def test_schedules_are_tried_on_each_fabric(heliostat, tmp_path):
    (tmp_path / "slow.toml").write_text(SMALL + "reconfiguration_us = 30000\n")
    (tmp_path / "plan.jsonl").write_text(
        '{"version": 1, "staged": false}\n{"at_us": 100000, "spine": 4, "connect": [[0, 1]]}\n'
    )
    result = compared(heliostat, "--fabric", "slow.toml", "small.toml", "--schedule", "plan.jsonl")
    waits = {each["name"]: each["summary"]["score"]["p99_ms"] for each in result["candidates"]}
    assert waits["plan on slow"] - waits["plan on small"] == pytest.approx(20, abs=1)
    assert result["best"] == "plan on small"


@pytest.mark.parametrize(
    "limit, complaint",
    [
        (("--max-p99-ms", 20), "p99 retarget time is never, and the limit is 20 ms"),
        (("--max-missed-share", 0.5), "the missed share is 100.00%, and the limit is 50.00%"),
        (("--min-direct-share", 0.5), "the direct share is 0.00%, and the limit is 50.00%"),
    ],
)
def test_a_limit_fails_only_the_candidate_beyond_it(heliostat, limit, complaint):
    done = heliostat(*COMPARE, "--fabric", "small.toml", "--policy", "adaptive", "none", *limit, status=1)
    assert done.stderr == f"heliostat: none: {complaint}\n"
    assert "adaptive is the only candidate that passes." in done.stdout


def test_the_limit_on_drops_is_exact(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text(TRACE + "100000,2,3,50000000000,100000\n")
    one = ("--fabric", "small.toml", "--policy", "adaptive")
    result = compared(heliostat, *one, "--max-dropped", 0, status=1)
    assert result["best"] is None
    dropped = sum(result["candidates"][0]["summary"]["bytes"]["dropped"].values())
    compared(heliostat, *one, "--max-dropped", dropped - 1, status=1)
    assert compared(heliostat, *one, "--max-dropped", dropped)["best"] == "adaptive"


def test_a_bad_last_candidate_stops_it_before_the_first_and_spares_earlier_results(heliostat, tmp_path):
    compared(heliostat, "--fabric", "small.toml", "--policy", "none")
    earlier = {path: path.read_bytes() for path in (tmp_path / "c").rglob("*.*")}
    (tmp_path / "bad.toml").write_text("tors = 16\nlinks = 3\n")
    assert "bad.toml:2" in heliostat(*COMPARE, "--fabric", "small.toml", "bad.toml", status=2).stderr
    assert {path: path.read_bytes() for path in (tmp_path / "c").rglob("*.*")} == earlier


def test_results_never_replace_an_input(heliostat, tmp_path):
    compared(heliostat, "--fabric", "small.toml", "--policy", "adaptive")
    again = heliostat(*COMPARE, "--fabric", "small.toml", "--schedule", "c/1/schedule.jsonl", status=2)
    assert "would replace this input" in again.stderr


def test_packets_settle_what_the_rate_model_has_in_the_wrong_order(heliostat, tmp_path):
    options = runpy.run_path(Path(__file__).parents[2] / "bench/model_error.py")["write_case"](2018, tmp_path)
    found = json.loads(heliostat("compare", "--trace", "t.csv", "--out", "c", "--json", *options[:4]).stdout)
    drops = {}
    for each in found["candidates"]:
        checked = heliostat("crosscheck", "--trace", "t.csv", "--results", f"c/{each['folder']}", "--json")
        drops[each["name"]] = json.loads(checked.stdout)["measures"]["dropped_bytes"]
    by_model, by_packets = (min(drops, key=lambda name: drops[name][engine]) for engine in ("rate", "packet"))
    assert found["best"] == by_packets != by_model
    heliostat("report", "c", "--out", "again.html")
    assert f"{by_packets} is best" in (tmp_path / "again.html").read_text()
