"""Circuits lit ahead of their traffic, by learning and from notices, and how that is shown."""

import csv
import json
import random

import pytest
from live_support import wait_until
from test_notices import HEADER, SLOW_OPTICS, row
from test_report import first_column, show, text

TORS = 32
NO_LEARNING = '[planner]\nlearning = "none"\n'


@pytest.fixture
def rehearse(heliostat, tmp_path):
    def run(out, trace, *args, fabric=""):
        (tmp_path / "fabric.toml").write_text(f"tors = {TORS}\n{fabric}")
        heliostat("rehearse", "--trace", trace, "--fabric", "fabric.toml", "--out", out, *args)
        return json.loads((tmp_path / out / "summary.json").read_text())

    return run


@pytest.fixture
def training(heliostat):
    def generate(*args, seconds=3):
        heliostat("trace", "generate", "training", "--tors", TORS, "--seconds", seconds, "--width", 16,
                  "--notices", "n.csv", "--out", "t.csv", *args)

    return generate


def read_rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def write_rows(path, rows):
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)


def source(summary, kind):
    return next(each for each in summary["control"]["guesses"]["sources"] if each["kind"] == kind)


def ready_share(heliostat, out, first_ms, last_ms):
    done = heliostat("score", "t.csv", f"{out}/circuits.csv", "--from-ms", first_ms, "--to-ms", last_ms)
    return json.loads(done.stdout)["ready_share"]


def test_learning_is_on_by_default_and_a_new_leader_predicts_at_once(heliostat, training, rehearse, tmp_path):
    training()
    (tmp_path / "faults.toml").write_text('[[fault]]\nat_ms = 2200\naction = "kill"\ntarget = "leader"\n')
    learned = rehearse("learned", "t.csv", "--faults", "faults.toml")
    reacting = rehearse("reacting", "t.csv", fabric=NO_LEARNING)
    assert learned["control"]["term_changes"] > 0
    assert ready_share(heliostat, "learned", 2300, 2700) > 0.85 > 0.6 > ready_share(heliostat, "reacting", 2300, 2700)
    assert 0 < learned["control"]["guesses"]["circuits_lit"] < learned["score"]["circuits"]
    assert source(learned, "learner")["right"] > 10 * source(learned, "learner")["wrong"]
    assert reacting["control"]["guesses"] == {"circuits_lit": 0, "sources": []}


@pytest.mark.parametrize("period_s", [6, 60])
def test_a_slow_job_is_ready_from_its_fourth_round(heliostat, rehearse, tmp_path, period_s):
    """Its three phases need 24 circuits a ToR, and each varies by 1%."""
    rng, now, rows = random.Random(period_s), 100_000, []
    for phase in range(5 * 3):
        steps = range(1 + phase % 3, 25, 3)
        rows += (row(now, src, (src + step) % TORS, 300_000) for src in range(TORS) for step in steps)
        now += round(period_s * 1e6 / 3 * rng.gauss(1, 0.01))
    (tmp_path / "t.csv").write_text(HEADER + "".join(rows))
    rehearse("r", "t.csv")
    assert ready_share(heliostat, "r", 2900 * period_s, 5000 * period_s) >= 0.85


def test_notices_make_the_first_round_ready(training, rehearse):
    training(seconds=1)
    told = rehearse("told", "t.csv", "--notices", "n.csv", fabric=NO_LEARNING)
    assert told["score"]["ready_share"] > 0.95
    assert source(told, "job")["acted_right"] > 20 * source(told, "job")["wrong"]


def test_the_report_lists_each_source(training, rehearse, browser, tmp_path):
    training(seconds=1.5)
    lit = rehearse("r", "t.csv", "--notices", "n.csv")["control"]["guesses"]["circuits_lit"]
    show(browser, tmp_path / "r" / "report.html")
    assert {"learning by sequence", "job trace"} <= set(first_column(browser, "#guesses"))
    assert f"{lit:,}" in text(browser, "#guesses-note")


def test_explain_and_the_metrics_of_a_running_cluster_show_a_guess(request, monkeypatch, heliostat):
    monkeypatch.setattr("live_support.SMALL_FABRIC", SLOW_OPTICS)
    rig = request.getfixturevalue("rig")
    rig.healthy()
    rig.post("/v1/notices?job=train", HEADER + row(1_500_000, 1, 9, 20_000_000), holder="scheduler")

    def explained():
        words = heliostat("explain", 1, 9).stdout
        return "lit on a guess" in words and "Job train expects it to need 1" in words

    def metrics():
        return "".join(rig.curl("/metrics", node=f"controller:{replica}", holder="viewer")[1] for replica in range(3))

    wait_until(explained)
    assert 'controller_circuits_total{cause="guess"} 1' in metrics()
    wait_until(lambda: metrics().count('controller_guesses_wrong_total{source="job:train"} 1') == 3)


def test_notices_that_are_mostly_bad_cost_few_moves_and_no_bytes(training, rehearse):
    """On one trace, the choice among equally good spines moves the missed share as much as such notices do."""
    gains = []
    for seed in range(1, 6):
        training("--bad-notices", 0.67, "--rough", "changes", "--seed", seed)
        misled = rehearse("misled", "t.csv", "--notices", "n.csv", fabric=NO_LEARNING)
        reacting = rehearse("reacting", "t.csv", fabric=NO_LEARNING)
        gains.append(reacting["score"]["missed_share"] - misled["score"]["missed_share"])
        assert misled["score"]["circuits"] <= 1.5 * reacting["score"]["circuits"]
        assert source(misled, "job")["acted_wrong"] < source(misled, "job")["wrong"] / 2
    assert sum(gains) >= 0


def test_notices_that_are_mostly_bad_cost_no_bytes_on_any_trace(training, rehearse):
    for seed in range(1, 21):
        training("--bad-notices", 0.67, "--rough", "changes", "--seed", seed)
        misled = rehearse("misled", "t.csv", "--notices", "n.csv", fabric=NO_LEARNING)
        reacting = rehearse("reacting", "t.csv", fabric=NO_LEARNING)
        assert misled["score"]["missed_share"] <= reacting["score"]["missed_share"], seed


def test_no_busy_circuit_is_broken_for_a_guess(rehearse, tmp_path):
    """Each false notice comes from a new job, which is trusted."""
    busy = [(src, (src + step) % TORS) for src in range(TORS) for step in range(1, 15)]
    (tmp_path / "t.csv").write_text(HEADER + "".join(row(0, *pair, 600_000) for pair in busy))
    false = [f"j{n},{n * 500},{row(100_000 + n * 500, n % TORS, (n + 15 + n % 17) % TORS)}" for n in range(800)]
    (tmp_path / "n.csv").write_text("job,notice_us," + HEADER + "".join(false))
    assert rehearse("r", "t.csv", "--notices", "n.csv")["control"]["guesses"]["circuits_lit"] > 100
    kept = [each for each in read_rows(tmp_path / "r" / "circuits.csv") if (int(each["src"]), int(each["dst"])) in busy]
    assert len(kept) == len(busy)
    assert min(int(each["down_us"]) for each in kept) >= 600_000


@pytest.mark.parametrize("shape", ["drift", "shift"])
def test_traffic_that_does_not_recur_gets_next_to_no_guesses(heliostat, rehearse, shape):
    heliostat("trace", "generate", shape, "--tors", TORS, "--seconds", 10, "--out", "slow.csv")
    heliostat("trace", "import", "slow.csv", "--format", "trace", "--speed", 5, "--scale", 0.2, "--out", "t.csv")
    summary = rehearse("out", "t.csv")
    assert summary["control"]["guesses"]["circuits_lit"] <= summary["score"]["circuits"] / 100


def test_nothing_sees_the_future(training, rehearse, tmp_path):
    """Rows that start after the cut go, as do notices given after it. Then rows that span it last longer too."""
    training("--rough", "stragglers", "lookalikes", "--bad-notices", 0.2, seconds=2)
    rows, notices = read_rows(tmp_path / "t.csv"), read_rows(tmp_path / "n.csv")
    assert rehearse("whole", "t.csv", "--notices", "n.csv")["control"]["guesses"]["circuits_lit"] > 0

    def stages(out, before_us):
        lines = (tmp_path / out / "schedule.jsonl").read_text().splitlines()[1:]
        return [line for line in lines if json.loads(line)["at_us"] < before_us]

    def doubled(each, cut_us):
        if int(each["start_us"]) + int(each["duration_us"]) <= cut_us:
            return each
        return {**each, "bytes": 2 * int(each["bytes"]), "duration_us": 2 * int(each["duration_us"])}

    for cut_us, stretch in [(333_333, False), (1_234_567, True), (1_700_001, False)]:
        kept = [each for each in rows if int(each["start_us"]) < cut_us]
        write_rows(tmp_path / "cut.csv", [doubled(each, cut_us) for each in kept] if stretch else kept)
        write_rows(tmp_path / "cut-n.csv", [each for each in notices if int(each["notice_us"]) < cut_us])
        rehearse("cut", "cut.csv", "--notices", "cut-n.csv")
        assert stages("cut", cut_us) == stages("whole", cut_us) != []
        assert stages("cut", cut_us + 200_000) != stages("whole", cut_us + 200_000)


def test_dense_notices_do_not_idle_the_planner(heliostat, tmp_path):
    """Bug 381. At these costs the planner just keeps up, so any time that it stands idle shows."""
    (tmp_path / "f.toml").write_text("tors = 4096\n[rehearsal]\nplanning_step_ns = 7\ndemand_row_ns = 150\n")
    heliostat("trace", "generate", "training", "--tors", 4096, "--seconds", 0.6, "--seed", 9201, "--load", 2.2,
              "--notices", "n.csv", "--out", "t.csv")
    done = heliostat("rehearse", "--trace", "t.csv", "--notices", "n.csv", "--fabric", "f.toml", "--json", "--out", "r")
    assert json.loads(done.stdout)["score"]["ready_share"] >= 0.8
