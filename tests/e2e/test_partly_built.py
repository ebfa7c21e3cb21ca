"""Rehearsals of fabrics that lack some racks. Most have 32 ToRs, of which only the first 8 are installed."""

import json

import pytest

pytestmark = pytest.mark.offline

HEADER = "start_us,src,dst,bytes,duration_us,job\n"
PART = "tors = 32\nabsent_tors = [[8, 31]]\n"
NAMED = HEADER + "".join(f"0,{src},{dst},3750000000,100000,\n" for src in range(8) for dst in range(8) if src != dst)
SPREAD = HEADER + "".join(f"0,{src},*,{7 * 3750000000},100000,\n" for src in range(8))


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


def rows_among(tors, gbps, ending, us=20000):
    """The same traffic, as named pairs and as rows to `*`."""
    each = gbps * 125 * us // (len(tors) - 1)
    return (HEADER + "".join(f"0,{src},{dst},{each}{ending}\n" for src in tors for dst in tors if src != dst),
            HEADER + "".join(f"0,{src},*,{each * (len(tors) - 1)}{ending}\n" for src in tors))


# Circuits are lit for named pairs only, so these fabrics have none. Rotors are solved by means above 128 ToRs.
@pytest.mark.parametrize("engine", ["fast", "full"])
@pytest.mark.parametrize("ending", [",20000,", ",,j"])
@pytest.mark.parametrize("fabric, installed, gbps", [
    ("tors = 33\nabsent_tors = [[8, 32]]\nstatic.spines = 0\nrotor.spines = 16\n", range(8), 2100),
    ("tors = 160\nabsent_tors = [[0, 59], [120, 159]]\nstatic.spines = 0\nrotor.spines = 16\n", range(60, 120), 2600),
    (PART + "static.spines = 0\nrotor.spines = 0\npacket.gbps = 800\n", range(8), 1000)])
def test_a_row_to_all_goes_to_the_installed_racks(rehearsed, tmp_path, engine, ending, fabric, installed, gbps):
    (tmp_path / "f.toml").write_text(fabric + "demand_aware.spines = 0\n")
    named, spread = (rehearsed(trace, "--fabric", "f.toml", "--engine", engine)
                     for trace in rows_among(installed, gbps, ending))
    if ending == ",,j":
        assert spread["flows"]["unfinished"] == 0
        assert spread["jobs"]["max_ms"] == pytest.approx(named["jobs"]["max_ms"], rel=0.05)
    else:
        assert dropped(named) > 0
        assert dropped(spread) == pytest.approx(dropped(named), abs=0.02 * named["bytes"]["accepted"])


@pytest.mark.parametrize("gbps", [560, 700])
def test_thin_pairs_that_overfill_their_own_links_lose_only_the_excess(rehearsed, tmp_path, gbps):
    """Bug 3132. Of each rack's 160 rotor slots, 59 or 60 lead to an installed one. They carry about 525 Gb/s."""
    (tmp_path / "f.toml").write_text("tors = 160\nabsent_tors = [[60, 159]]\nbuffer_mib = 8\n"
                                     "static.spines = 0\nrotor.spines = 16\ndemand_aware.spines = 0\n")
    summary = rehearsed(rows_among(range(60), gbps, ",99000,", 99000)[0], "--fabric", "f.toml", "--engine", "fast")
    counts = summary["bytes"]
    assert dropped(summary) / counts["accepted"] == pytest.approx(1 - 525 / gbps, abs=0.015)
    assert counts["delivered_by_path"]["rotor_relayed"] < 0.03 * counts["accepted"]


@pytest.mark.parametrize("engine", ["fast", "full"])
def test_a_recorded_cluster_s_rows_to_all_go_to_its_installed_racks(rehearsed, tmp_path, engine):
    record(tmp_path, PART, "".join(f"[[drain]]\ntor = {tor}\n" for tor in range(8, 32)))
    named, spread = (dropped(rehearsed(trace, "--from", "rec", "--engine", engine, "--policy", "none"))
                     for trace in (NAMED, SPREAD))
    assert named > 0 and spread == pytest.approx(named, rel=0.05)


@pytest.mark.parametrize("engine", ["fast", "full"])
def test_racks_that_are_brought_in_get_their_share_from_then_on(rehearsed, tmp_path, engine):
    (tmp_path / "in.toml").write_text("".join(
        f'[[fault]]\nat_ms = 40\naction = "undrain"\ntor = {tor}\n' for tor in range(8, 32)))
    options = ("--fabric", "part.toml", "--engine", engine, "--policy", "none")
    never = dropped(rehearsed(SPREAD, *options))
    later = rehearsed(SPREAD + "30000,0,*,3000000000,,j\n", *options, "--faults", "in.toml")
    assert 0.3 * never < dropped(later) < 0.7 * never
    assert later["flows"]["unfinished"] == 0


def test_other_commands_read_such_rows_alike(rehearsed, heliostat, tmp_path):
    def scale(trace):
        (tmp_path / "t.csv").write_text(trace)
        done = heliostat("capacity", "--trace", "t.csv", "--fabric", "part.toml", "--policy", "none", "--json")
        return json.loads(done.stdout)["candidates"][0]["scale"]

    assert scale(SPREAD) == pytest.approx(scale(NAMED), rel=0.05)
    summary = rehearsed(SPREAD, "--fabric", "part.toml")
    scored = json.loads(heliostat("score", "t.csv", "r/circuits.csv", "--fabric", "r/settings.toml").stdout)
    assert scored == summary["score"]
    rehearsed(HEADER + "0,0,*,7000000,1000,\n", "--fabric", "part.toml")
    heliostat("crosscheck", "--trace", "t.csv", "--results", "r")
    rehearsed(HEADER + "".join(f"0,{src},*,{2100 * 125 * 4000},4000,\n" for src in range(8)), "--fabric", "part.toml")
    measures = json.loads(heliostat("crosscheck", "--trace", "t.csv", "--results", "r", "--json").stdout)["measures"]
    assert measures["delivered_bytes"]["agrees"]
    (tmp_path / "whole.toml").write_text("tors = 32\n")
    compared = heliostat("compare", "--trace", "t.csv", "--fabric", "part.toml", "whole.toml", "--out", "c")
    assert "trace" not in compared.stdout


def test_a_row_to_all_that_waits_goes_to_the_installed_racks(rehearsed):
    first = "start_us,src,dst,bytes,id,after\n0,0,1,1,a,\n"
    named, spread = (rehearsed(first + rows, "--fabric", "part.toml", "--policy", "none")["jobs"]["max_ms"]
                     for rows in ("".join(f"0,0,{dst},{10**9},,a\n" for dst in range(1, 8)), f"0,0,*,{7 * 10**9},,a\n"))
    assert spread >= 0.9 * named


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


def test_one_absent_rack_does_not_slow_retargeting(scores):
    whole, partial = (score["p99_ms"] for score in scores)
    assert partial <= 1.2 * whole
