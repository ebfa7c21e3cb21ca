"""Flow records that have two readings: an import counts them rightly, or stops and names what settles them."""

import json
import random

import pytest

pytestmark = pytest.mark.offline

GB = 10**9


class PartsTakenForCopies(Exception):
    pass


@pytest.fixture
def imported(heliostat, tmp_path):
    def run(records, *options, status=0):
        """Each record is a start and a duration in seconds, its bytes, its exporter and its port."""
        (tmp_path / "f.csv").write_text("ts,td,ibyt,ra,sp,dp,sa,da\n" + "".join(
            f"{1700000000 + start}.5,{seconds},{size},192.0.2.{exporter},{port},9,10.0.0.5,10.0.1.5\n"
            for start, seconds, size, exporter, port in records))
        done = heliostat("trace", "import", "f.csv", "--format", "nfdump", "--map", "m.csv", "--out", "t.csv",
                         "--json", *options, status=status)
        return done.stderr if status else json.loads(done.stdout)

    (tmp_path / "m.csv").write_text("prefix,tor\n10.0.0.0/24,0\n10.0.1.0/24,1\n")
    return run


def kept(report):
    return report["kept"]["bytes"]


def views(*sizes):
    return [(start, 60, size * GB, exporter, 1) for exporter, size in enumerate(sizes, 1) for start in (0, 60)]


@pytest.mark.parametrize("sizes", [(3, 1), (5, 5, 2), (4, 3, 2, 1)])
def test_exporters_that_count_unlike_parts_are_read_as_the_user_says(imported, sizes):
    assert "--repeats keep if the traffic was split" in imported(views(*sizes), status=2)
    assert kept(imported(views(*sizes), "--repeats", "keep")) == 2 * GB * sum(sizes)
    assert kept(imported(views(*sizes), "--repeats", "skip")) == 2 * GB * max(sizes)


@pytest.mark.parametrize("options", [(), ("--repeats", "keep")])
def test_an_exporter_that_saw_the_sum_of_the_parts_settles_them(imported, options):
    assert kept(imported(views(4, 3, 1, 4), *options)) == 8 * GB


def sampled(packets, rates, sizes):
    """Views of 50 connections. Each exporter sees that many packets of each, and samples at its rate."""
    chance = random.Random(1)
    return [(0, 10, rate * sum(chance.choice(sizes) for _ in range(seen * 10 // rate) if chance.random() < 0.1),
             exporter, port) for port in range(1, 51) for exporter, (seen, rate) in enumerate(zip(packets, rates), 1)]


@pytest.mark.parametrize("sizes", [(1500,), (52, 577, 1500)])
@pytest.mark.parametrize("packets, rates", [(100_000, (1000, 1000)), (3000, (1000, 1000, 1000)), (500, (10, 10)),
                                            (100_000, (1000, 4096))])
def test_exporters_that_sample_one_path_count_once(imported, packets, rates, sizes):
    records = sampled([packets] * len(rates), rates, sizes)
    once = kept(imported(records, "--repeats", "skip"))
    assert kept(imported(records, "--repeats", "keep")) == once
    assert kept(imported(records)) == once


def test_samples_that_differ_by_more_than_chance_are_parts(imported):
    records = sampled((600_000, 200_000), (1000, 1000), (52, 577, 1500))
    assert "--repeats keep if the traffic was split" in imported(records, status=2)
    assert kept(imported(records, "--repeats", "keep")) == sum(record[2] for record in records)


@pytest.mark.xfail(strict=True, raises=PartsTakenForCopies, reason="bug 2813: packets of one size look sampled")
def test_small_parts_in_packets_of_one_size_can_be_summed(imported):
    records = [(0, 10, 9000 * packets, exporter, port)
               for port, parts in enumerate([(300, 100), (301, 101)], 1) for exporter, packets in enumerate(parts, 1)]
    if kept(imported(records, "--repeats", "keep")) == 9000 * 601:
        raise PartsTakenForCopies


@pytest.mark.xfail(strict=True, raises=PartsTakenForCopies, reason="bug 2813: even parts look like copies")
def test_exporters_that_count_even_parts_can_be_summed(imported):
    if kept(imported(views(2, 2), "--repeats", "keep")) == 4 * GB:
        raise PartsTakenForCopies


@pytest.mark.parametrize("rate", [2, 1000])
def test_a_sampled_counter_wraps_at_a_multiple_of_4_gib(imported, rate):
    totals = [(0, 60, rate * 4_000_000_007, 1, 1), (0, 120, rate * 1_000_000_009, 1, 1)]
    read = ("--counters", "totals")
    assert "--sampling-rate" in imported(totals, *read, status=2)
    assert "--sampling-rate" in imported(totals, *read, "--falls", "wrap", status=2)
    assert kept(imported(totals, *read, "--falls", "wrap", "--sampling-rate", rate)) == rate * (2**32 + 1_000_000_009)
    assert kept(imported(totals, *read, "--falls", "restart")) == rate * 5_000_000_016


def test_totals_that_no_sampling_rate_divides_have_restarted(imported):
    totals = [(0, 60, 9 * GB + 1, 1, 1), (0, 120, GB, 1, 1)]
    assert kept(imported(totals, "--counters", "totals")) == 10 * GB + 1


@pytest.mark.parametrize("ahead", [-3600, 13, 45])
def test_an_exporter_with_a_wrong_clock_does_not_double_the_traffic(imported, tmp_path, ahead):
    records = [(start + clock, 10, GB, exporter, 1) for exporter, clock in ((1, 0), (2, ahead)) for start in (0, 10)]
    assert "clocks may be wrong" in imported(records, status=2)
    (tmp_path / "m.csv").write_text("prefix,tor,exporter\n10.0.0.0/24,0,192.0.2.1\n10.0.1.0/24,1,\n")
    assert kept(imported(records)) == 2 * GB


def test_a_few_bytes_in_doubt_are_only_a_warning(imported):
    report = imported([(0, 60, GB, 1, 1), (0, 1, 500, 1, 2), (30, 1, 500, 2, 2),
                       (0, 1, 9000, 1, 3), (0, 1, 3000, 2, 3)])
    assert [text.split()[0] for text in report["warnings"] if "in doubt" in text] == ["500", "3000"]
