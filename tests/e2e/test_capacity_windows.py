"""`heliostat capacity` on traces that are long enough to be cut into windows."""

import json
import re

import pytest

pytestmark = pytest.mark.offline

TORS = 130
FABRIC = (f"tors = {TORS}\nbuffer_mib = 1\n"
          "static.spines = 0\nrotor.spines = 0\ndemand_aware.spines = 0\npacket.gbps = 800\n")
CAPACITY = ("capacity", "--trace", "t.csv", "--fabric", "f.toml", "--policy", "none")
SECONDS = 2000


def row(start, src, dst, gbps, seconds):
    return f"{start * 10**6},{src},{dst},{gbps * seconds * 125_000_000},{seconds * 10**6}\n"


def write_trace(tmp_path, busy_from, more=""):
    """Each ToR gets 10 Gb/s from its neighbour. For 100 s, one gets 390 Gb/s besides."""
    ring = [row(at, tor, (tor + 1) % TORS, 10, 5) for at in range(0, SECONDS, 5) for tor in range(TORS)]
    busy = [row(busy_from, src, 77, 39, 100) for src in range(10)]
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(ring + busy) + more)
    (tmp_path / "f.toml").write_text(FABRIC)


def found(heliostat, *args):
    return json.loads(heliostat(*CAPACITY, "--json", *args).stdout)


def scale_that_drops(share):
    """The busy ToR drops 400 Gb/s times the scale, less its 800, for 100 s."""
    gigabits = TORS * 10 * SECONDS + 390 * 100
    return 800 * 100 / (400 * 100 - share * gigabits)


# The second busy time is cut in two, and the third is played again in the warm-up of the next window.
@pytest.mark.parametrize("busy_from", [700, 1160, 1650])
def test_each_drop_counts_once_against_the_allowance_of_the_whole_trace(heliostat, tmp_path, busy_from):
    write_trace(tmp_path, busy_from)
    result = found(heliostat, "--max-dropped-share", 0.005)
    assert result["windows"] == {"count": 4, "length_ms": 600_000, "warm_up_ms": 300_000}
    (only,) = result["candidates"]
    assert 0.99 <= only["scale"] / scale_that_drops(0.005) <= 1.001
    limit = only["bottleneck"]
    assert [(each["tor"], each["receiving"]) for each in limit["tors"]] == [(77, True)]
    assert busy_from - 1 <= limit["from_ms"] / 1000 < limit["until_ms"] / 1000 <= busy_from + 101


def test_it_says_that_it_cuts_and_agrees_with_an_unbroken_search(heliostat, tmp_path):
    write_trace(tmp_path, 700)
    shown = heliostat(*CAPACITY).stdout
    assert "cut into 4 windows of 10 minutes" in shown
    assert "ToR 77 (receiving, 100%)" in shown and "came from 0:11:" in shown
    unbroken = found(heliostat, "--unbroken")
    assert unbroken["windows"] is None
    (only,) = unbroken["candidates"]
    assert float(shown.splitlines()[1].split()[1]) == pytest.approx(only["scale"], rel=0.01)
    assert only["bottleneck"]["tors"][0]["tor"] == 77


def shares_of_tors(result):
    return {each["tor"]: each["share"] for each in result["candidates"][0]["bottleneck"]["tors"]}


def burst(start, dst, seconds):
    """It is as heavy as the busy time of write_trace()."""
    return "".join(row(start, src, dst, 39, seconds) for src in range(10))


# Each busy time but the last is played again in a warm-up. With no allowance, one window fails the trial.
@pytest.mark.parametrize("share", [0, 0.005])
def test_the_bottleneck_has_each_drop_of_the_whole_trace_once(heliostat, tmp_path, share):
    """Bug 4284."""
    write_trace(tmp_path, 400, burst(1000, 78, 60) + burst(1900, 79, 40))
    result = found(heliostat, "--max-dropped-share", share)
    assert shares_of_tors(result) == pytest.approx({77: 0.5, 78: 0.3, 79: 0.2}, abs=0.01)
    # Nine tenths of the 200 busy seconds leave out 20 at either end, or some at each.
    limit = result["candidates"][0]["bottleneck"]
    assert limit["share"] == pytest.approx(0.9, abs=0.01)
    assert 399 <= limit["from_ms"] / 1000 <= 421
    assert (limit["until_ms"] - limit["from_ms"]) / 1000 == pytest.approx(1520, abs=2)


def test_both_ends_of_the_time_have_one_form(heliostat, tmp_path):
    """Bug 4284."""
    write_trace(tmp_path, 400, burst(1000, 78, 100))
    assert re.search(r"came from 0:0[67]:\d\d to 0:1[78]:\d\d ", heliostat(*CAPACITY, "--unbroken").stdout)


def test_a_flow_that_outlasts_its_window_hides_none_of_its_drops(heliostat, tmp_path):
    write_trace(tmp_path, 700, burst(1300, 78, 100) + f"1199000000,30,40,{10**12},\n")
    result = found(heliostat)
    assert result["windows"]["count"] == 4
    assert shares_of_tors(result) == pytest.approx({77: 0.5, 78: 0.5}, abs=0.01)


def test_a_brief_burst_at_the_end_of_a_window_counts_once(heliostat, tmp_path):
    """Bug 4222. ToR 99 is sent 4,000 Gb/s for 0.1 s, and may drop 100 Gb of the trace's 2,640 Tb."""
    brief = "".join(f"599870000,{src},99,{5 * 10**9},100000\n" for src in range(10))
    write_trace(tmp_path, 700, brief)
    scales = [found(heliostat, "--max-dropped-share", 100 / 2_640_000, *args)["candidates"][0]["scale"]
              for args in ((), ("--unbroken",))]
    assert scales == pytest.approx([80 / (401 - 100)] * 2, rel=0.02)


def test_the_answer_does_not_depend_on_threads(heliostat, tmp_path):
    write_trace(tmp_path, 1160)
    assert found(heliostat, "--threads", 1) == found(heliostat, "--threads", 8)


def test_a_row_that_spans_all_windows_keeps_its_rate_and_a_few_flows_do_no_harm(heliostat, tmp_path):
    write_trace(tmp_path, 1300, row(0, 50, 77, 400, SECONDS) + "599999999,3,9,1000000,\n")
    result = found(heliostat)
    assert result["windows"]["count"] == 4
    assert result["candidates"][0]["scale"] == pytest.approx(1, rel=0.01)


def test_a_limit_on_completion_keeps_the_trace_whole(heliostat, tmp_path):
    write_trace(tmp_path, 700, "0,3,9,1000000,\n")
    assert found(heliostat, "--max-completion-ms", 1000)["windows"] is None
