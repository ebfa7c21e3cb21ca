"""Rehearsals of a fabric of 32 ToRs, of which only the first 8 are installed."""

import json

import pytest

HEADER = "start_us,src,dst,bytes,duration_us,job\n"
PART = "tors = 32\nabsent_tors = [[8, 31]]\n"
NAMED = HEADER + "".join(f"0,{src},{dst},3750000000,100000,\n" for src in range(8) for dst in range(8) if src != dst)
SPREAD = HEADER + "".join(f"0,{src},*,{7 * 3750000000},100000,\n" for src in range(8))


class AbsentRacksReceive(Exception):
    pass


@pytest.fixture
def rehearsed(heliostat, tmp_path):
    def run(trace, *options):
        (tmp_path / "t.csv").write_text(trace)
        return json.loads(heliostat("rehearse", "--trace", "t.csv", *options, "--out", "r", "--json").stdout)

    (tmp_path / "part.toml").write_text(PART)
    return run


def dropped(summary):
    return sum(summary["bytes"]["dropped"].values())


def record(folder, settings, state="", wiring=""):
    (folder / "rec").mkdir()
    for name, text in {"settings.toml": settings, "state.toml": "version = 1\n" + state,
                       "wiring.jsonl": '{"version": 1}\n' + wiring, "trace.csv": NAMED}.items():
        (folder / "rec" / name).write_text(text)


@pytest.mark.parametrize("engine", ["fast", "full"])
def test_recorded_racks_that_another_fabric_lacks_relay_nothing(rehearsed, tmp_path, engine):
    record(tmp_path, "tors = 32\n", "[[pin]]\nspine = 48\nsrc = 0\ndst = 9\n[[drain]]\ntor = 20\n",
           '{"at_us": 0, "spine": 48, "connect": [[0, 9], [9, 1]]}\n')
    options = ("--fabric", "part.toml", "--engine", engine)
    plain = dropped(rehearsed(NAMED, *options))
    assert dropped(rehearsed(NAMED, *options, "--from", "rec")) >= 0.9 * plain > 0


@pytest.mark.parametrize("engine", ["fast", "full"])
@pytest.mark.parametrize("ending", [",100000,", ",,j"])
def test_a_row_to_all_goes_to_the_installed_racks(rehearsed, engine, ending):
    named, spread = (rehearsed(trace.replace(",100000,", ending) + "0,3,3,77,,\n", "--fabric", "part.toml",
                               "--engine", engine) for trace in (NAMED, SPREAD))
    assert all(spread.get(key) == named.get(key) for key in ("bytes", "flows", "jobs"))


@pytest.mark.parametrize("engine", ["fast", "full"])
def test_so_does_one_that_a_partly_built_cluster_recorded(rehearsed, tmp_path, engine):
    record(tmp_path, PART, "".join(f"[[drain]]\ntor = {tor}\n" for tor in range(8, 32)))
    named, spread = (dropped(rehearsed(trace, "--from", "rec", "--engine", engine)) for trace in (NAMED, SPREAD))
    assert spread == named > 0


def test_other_commands_read_such_rows_alike(rehearsed, heliostat, tmp_path):
    def scale(trace):
        (tmp_path / "t.csv").write_text(trace)
        done = heliostat("capacity", "--trace", "t.csv", "--fabric", "part.toml", "--policy", "none", "--json")
        return json.loads(done.stdout)["candidates"][0]["scale"]

    assert scale(SPREAD) == scale(NAMED)
    summary = rehearsed(SPREAD, "--fabric", "part.toml")
    scored = json.loads(heliostat("score", "t.csv", "r/circuits.csv", "--fabric", "r/settings.toml").stdout)
    assert scored == summary["score"]
    rehearsed(HEADER + "0,0,*,7000000,1000,\n", "--fabric", "part.toml")
    heliostat("crosscheck", "--trace", "t.csv", "--results", "r")
    (tmp_path / "whole.toml").write_text("tors = 32\n")
    compared = heliostat("compare", "--trace", "t.csv", "--fabric", "part.toml", "whole.toml", "--out", "c")
    assert "trace" not in compared.stdout


@pytest.mark.xfail(strict=True, raises=AbsentRacksReceive, reason="bug 3088: rows that wait are spread over all ToRs")
def test_a_row_to_all_that_waits_goes_to_the_installed_racks(rehearsed):
    first = "start_us,src,dst,bytes,id,after\n0,0,1,1,a,\n"
    named, spread = (rehearsed(first + rows, "--fabric", "part.toml", "--policy", "none")["jobs"]["max_ms"]
                     for rows in ("".join(f"0,0,{dst},{10**9},,a\n" for dst in range(1, 8)), f"0,0,*,{7 * 10**9},,a\n"))
    if spread < 0.9 * named:
        raise AbsentRacksReceive(spread, named)


class RetargetsSlower(AssertionError):
    pass


@pytest.fixture
def scores(heliostat, tmp_path):
    """Of a whole fabric, and of the same racks with room for one more."""
    def score(fabric):
        (tmp_path / "f.toml").write_text(fabric)
        done = heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r", "--json")
        return json.loads(done.stdout)["score"]

    heliostat("trace", "generate", "squeeze", "--tors", 63, "--seconds", 0.3, "--out", "t.csv")
    return score("tors = 63\n"), score("tors = 64\nabsent_tors = [[63, 63]]\n")


def test_one_absent_rack_does_not_make_named_pairs_of_spread_rows(scores):
    whole, partial = scores
    assert partial["direct_share"] >= whole["direct_share"] - 0.03


@pytest.mark.xfail(strict=True, raises=RetargetsSlower, reason="bug 3108: the planner sees spread rows as pairs")
def test_one_absent_rack_does_not_slow_retargeting(scores):
    whole, partial = (score["p99_ms"] for score in scores)
    if partial > 1.2 * whole:
        raise RetargetsSlower(partial, whole)
