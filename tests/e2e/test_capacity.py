"""`heliostat capacity`: the largest multiple of a trace that a fabric carries."""

import json
import subprocess
import sys

import pytest
from conftest import ROOT
from test_report import plotted, show, text

pytestmark = pytest.mark.offline

SMALL = "tors = 16\n[static]\nspines = 2\n[rotor]\nspines = 4\n[demand_aware]\nspines = 4\n"
HEADER = "start_us,src,dst,bytes,duration_us\n"
# For 200 ms, each ToR sends 100 Gb/s to the next.
RING = HEADER + "".join(f"0,{tor},{(tor + 1) % 16},2500000000,200000\n" for tor in range(16))
CAPACITY = ("capacity", "--trace", "t.csv", "--fabric", "small.toml")


@pytest.fixture(autouse=True)
def inputs(tmp_path):
    (tmp_path / "small.toml").write_text(SMALL)
    (tmp_path / "t.csv").write_text(RING)


def found(heliostat, *args):
    return json.loads(heliostat(*CAPACITY, "--json", *args).stdout)


def rehearsed_at(heliostat, scale, *args):
    heliostat("trace", "import", "t.csv", "--format", "trace", "--scale", scale, "--out", "scaled.csv")
    command = ("rehearse", "--trace", "scaled.csv", "--fabric", "small.toml", "--out", "r", "--json")
    return json.loads(heliostat(*command, *args).stdout)


def dropped_share(summary):
    return sum(summary["bytes"]["dropped"].values()) / summary["setup"]["trace_bytes"]


@pytest.mark.parametrize("limit, args", [(0.0001, ()), (0, ("--max-dropped-share", 0)),
                                         (0.2, ("--max-dropped-share", 0.2))])
def test_the_scale_is_carried_and_one_within_a_hundredth_above_is_not(heliostat, limit, args):
    candidates = found(heliostat, "--policy", "none", "adaptive", *args)["candidates"]
    assert [each["name"] for each in candidates] == ["none", "adaptive"]
    for each in candidates:
        policy = ("--policy", each["name"])
        at_scale = rehearsed_at(heliostat, each["scale"], *policy)
        assert at_scale["digest"] == each["summary"]["digest"]
        assert dropped_share(at_scale) <= limit
        above = min(trial["scale"] for trial in each["trials"] if not trial["carried"])
        assert each["scale"] < above <= each["scale"] * 1.0100001
        # Drops come and go just past the limit, so other loads are tried only well beyond it.
        for scale in above, each["scale"] * 1.05:
            assert dropped_share(rehearsed_at(heliostat, scale, *policy)) > limit


def test_every_lighter_load_is_carried_too(heliostat, tmp_path):
    # `greedy` lights a circuit only for half a link or more, and two rotors cannot carry a little less.
    (tmp_path / "small.toml").write_text("tors = 16\nbuffer_mib = 512\nstatic.spines = 0\nrotor.spines = 2\n"
                                         "demand_aware.spines = 4\nplanner.policy = 'greedy'\n")
    (tmp_path / "t.csv").write_text(HEADER + "".join(
        f"0,{tor},{(tor + step) % 16},7000000000,1000000\n" for tor in range(16) for step in (1, 2, 3)))
    assert dropped_share(rehearsed_at(heliostat, 1)) <= 0.0001 < dropped_share(rehearsed_at(heliostat, 0.8))
    result = found(heliostat, "--policy", "greedy")
    scale = result["candidates"][0]["scale"]
    assert 0.3 < scale < 0.8 and "is carried too, but" in result["warnings"][0]
    for part in 1, 0.9, 0.7:
        assert dropped_share(rehearsed_at(heliostat, scale * part)) <= 0.0001


def test_a_narrow_band_of_lighter_loads_that_drop_is_found(heliostat, tmp_path):
    """Under `greedy`, 0.738 is carried, but loads from 0.635 to 0.657 are not."""
    (tmp_path / "small.toml").write_text("tors = 8\nstatic.spines = 2\nrotor.spines = 2\ndemand_aware.spines = 4\n")
    (tmp_path / "t.csv").write_text(HEADER + "\n".join("""
        131652,0,7,659588526,89679 118222,1,6,867231609,91717 135362,2,7,1907580620,173679
        163145,0,5,1447343426,118393 37824,2,3,732819598,146807 104006,0,*,473892182,36922
        180846,1,6,988963222,99794 69918,1,5,515129017,42842 109696,7,0,344004458,45799
        59632,3,2,1411507771,133966""".split()) + "\n")
    assert dropped_share(rehearsed_at(heliostat, 0.65, "--policy", "greedy")) > 0.0001
    assert found(heliostat, "--policy", "greedy")["candidates"][0]["scale"] < 0.65


def test_the_page_is_red_if_no_candidate_carries_the_trace(heliostat, browser, tmp_path):
    (tmp_path / "small.toml").write_text("servers_gbps = 50\nbuffer_mib = 1\n" + SMALL)
    found(heliostat, "--policy", "none", "--out", "c")
    show(browser, tmp_path / "c/capacity.html")
    assert text(browser, "header.failed h1").startswith("Every candidate falls short")
    assert "t.csv on small.toml, with 16 ToRs" in text(browser, "#setup")


def test_it_finds_a_limit_that_is_known_and_names_its_cause(heliostat, tmp_path):
    (tmp_path / "small.toml").write_text("servers_gbps = 50\nbuffer_mib = 1\n" + SMALL)
    result = found(heliostat, "--policy", "adaptive")
    assert result["candidates"][0]["scale"] == pytest.approx(0.5, rel=0.02)
    assert "servers_gbps = 50 limits" in result["warnings"][0]


def test_it_shows_progress_writes_nothing_unasked_and_does_not_depend_on_threads(heliostat, tmp_path):
    alone = heliostat(*CAPACITY, "--threads", 1)
    assert [line.split()[0] for line in alone.stdout.splitlines()[1:5]] == ["adaptive", "greedy", "helios", "none"]
    assert "none: 1 times is carried" in alone.stderr
    assert "core-seconds" in alone.stderr
    assert heliostat(*CAPACITY, "--threads", 4).stdout == alone.stdout
    assert sorted(path.name for path in tmp_path.iterdir()) == ["small.toml", "t.csv"]


def test_a_sweep_gives_what_the_same_fabric_files_would(heliostat, tmp_path):
    swept = found(heliostat, "--sweep", "split=4,1")["candidates"]
    assert [each["name"] for each in swept] == ["split=4", "split=1"]
    (tmp_path / "one.toml").write_text("tors = 16\nstatic.spines = 2\nrotor.spines = 7\ndemand_aware.spines = 1\n")
    files = found(heliostat, "--fabric", "one.toml")["candidates"]
    assert [each["name"] for each in files] == ["small", "one"]
    assert [each["summary"] for each in files] == [each["summary"] for each in swept]


def test_any_setting_can_be_swept(heliostat):
    slow, fast = found(heliostat, "--policy", "none", "--sweep", "link_gbps=50,100")["candidates"]
    assert slow["name"] == "none with link_gbps=50"
    assert fast["scale"] / slow["scale"] == pytest.approx(2, rel=0.1)
    by_name = found(heliostat, "--sweep", "planner.policy=greedy,none")["candidates"]
    assert [each["summary"]["setup"]["policy"] for each in by_name] == ["greedy", "none"]


@pytest.mark.parametrize("args, limit", [((), 1000), (("--max-completion-ms", 80), 80)])
def test_flows_never_drop_so_their_completion_is_the_limit(heliostat, tmp_path, args, limit):
    (tmp_path / "t.csv").write_text(RING.replace(",200000", ","))
    result = found(heliostat, "--policy", "none", *args)
    (only,) = result["candidates"]
    assert only["limited_by"] == "completion"
    assert f"every flow finishes within {limit} ms" in result["criterion"]
    assert rehearsed_at(heliostat, only["scale"], "--policy", "none")["flows"]["max_ms"] <= limit
    assert rehearsed_at(heliostat, only["scale"] * 1.0101, "--policy", "none")["flows"]["max_ms"] > limit


def test_the_loads_tried_for_flows_do_not_depend_on_threads(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text(RING.replace(",200000", ","))
    alone, together = (found(heliostat, "--policy", "adaptive", "--engine", "fast", "--max-completion-ms", 80,
                             "--threads", threads)["candidates"][0] for threads in (1, 16))
    assert alone == together
    assert sum(0.89 < trial["scale"] / alone["scale"] < 1 for trial in alone["trials"]) >= 9


def test_flows_left_far_behind_by_a_load_that_drops_nothing_are_a_warning(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text(RING + "0,0,5,1000000000000,\n")
    result = found(heliostat, "--policy", "none")
    assert result["candidates"][0]["limited_by"] == "drops"
    assert "flows were still waiting" in result["warnings"][0]


@pytest.mark.parametrize(
    "args, complaint",
    [
        (("--sweep", "split"), "a setting and its values"),
        (("--sweep", "split=4,9"), "split=9: the fabric has only 8"),
        (("--sweep", "dark=1,2"), "dark=1: no such setting"),
        (("--sweep", "link_gbps=100,fast"), "link_gbps=fast"),
        (("--sweep", "rotor.dark_ns=6000"), "must be shorter than slot_ns"),
        (("--sweep", "tors=16,8"), "t.csv:9"),
        (("--sweep", "tors=16,32", "--tors", 16), "no place for --tors"),
        (("--max-dropped-share", 1), "--max-dropped-share"),
        (("--out", "t.csv"), "cannot write results there"),
    ],
)
def test_bad_input_is_named_before_any_rehearsal(heliostat, args, complaint):
    refused = heliostat(*CAPACITY, *args, status=2).stderr
    assert complaint in refused
    assert " times " not in refused


def test_a_trace_with_no_traffic_is_refused(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text(HEADER + "0,3,3,1000,10\n")
    assert "nothing to scale" in heliostat(*CAPACITY, status=2).stderr


def test_the_page_charts_the_sweep_and_names_stay_text(heliostat, browser, tmp_path):
    name = "<b>REPORT_DATA &amp;"
    (tmp_path / f"{name}.toml").write_text(SMALL)
    result = found(heliostat, "--fabric", f"{name}.toml", "--sweep", "split=0,4", "--out", "c")
    assert json.loads((tmp_path / "c/capacity.json").read_text()) == result
    show(browser, tmp_path / "c/capacity.html")
    scales = [each["scale"] for each in result["candidates"]]
    assert plotted(browser, "scales") == {"small": scales[:2], name: scales[2:]}
    assert scales[0] in [point["x"] for point in plotted(browser, "trials")["small with split=0"]]
    assert f"{name} with split=4" in text(browser, "#candidates")
    assert text(browser, "h1") == result["verdict"]


def test_the_table_of_benefits_has_a_row_for_each_case(binary, tmp_path):
    command = [sys.executable, ROOT / "bench/benefit.py", "--binary", binary, "--tors", "16", "--seconds", "0.1",
               "collective,--width=4,max-completion-ms=100", tmp_path / "t.csv"]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    flows, streams = ([cell.strip() for cell in line.strip("|").split("|")] for line in lines[2:])
    assert flows[0].endswith("within 100 ms")
    assert float(flows[2]) > float(flows[3])
    assert streams[:2] + streams[5:] == ["`t.csv`", "16", "none", "none", "no flows", "no flows"]


PRICES = "[cost]\n" + "".join(f"{kind}_port_price = {price}\n{kind}_port_watts = 1\n" for kind, price in
                              {"tor": 1, "static": 1, "rotor": 1, "demand_aware": 100}.items())


def test_the_fabric_that_carries_most_need_not_be_the_best_for_the_money(heliostat, tmp_path):
    (tmp_path / "small.toml").write_text(SMALL + PRICES)
    answer = found(heliostat, "--sweep", "demand_aware.spines=0,4")
    without, circuits = answer["candidates"]
    assert [without["price"], circuits["price"]] == [16 * 12, 16 * (16 + 400)]
    assert [without["watts"], circuits["watts"]] == [16 * 12, 16 * 20]
    assert circuits["scale_per_price"] == pytest.approx(circuits["scale"] / circuits["price"])
    assert without["scale_per_watt"] == pytest.approx(without["scale"] / without["watts"])
    assert answer["verdict"].startswith("demand_aware.spines=4 carries")
    assert "The most for the money: demand_aware.spines=0, " in answer["verdict"]


def test_a_fabric_with_no_prices_is_not_taken_to_be_free(heliostat, tmp_path):
    (tmp_path / "priced.toml").write_text(SMALL + PRICES)
    shown = heliostat(*CAPACITY, "priced.toml").stdout
    assert "gives no price, so nothing is ranked for the money" in shown and "The most" not in shown
    assert "6,656" in shown


def test_a_flow_that_is_never_sent_does_not_hide_drops(heliostat, tmp_path):
    def scale(more):
        (tmp_path / "t.csv").write_text(HEADER + "0,2,3,1000000000,100000\n" + more)
        return found(heliostat, "--policy", "none")["candidates"][0]["scale"]

    assert scale("0,4,5,8000000000000,\n") <= 1.01 * scale("")
