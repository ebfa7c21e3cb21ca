"""`heliostat capacity` on traces that are long enough to be cut into windows."""

import json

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
