"""The result files, `heliostat score`, and the HTML report in a real browser."""

import csv
import json
import shutil
from contextlib import contextmanager

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

pytestmark = pytest.mark.offline

RIGHT_EDGE = """return Math.max(...[...document.querySelectorAll(arguments[0])]
    .map((each) => each.getBoundingClientRect().right))"""
LINES_OF_FIGURES = """return [...document.querySelectorAll("td + td")].map((cell) => {
    const range = new Range();
    range.selectNodeContents(cell);
    return range.getClientRects().length;
}).filter(Boolean)"""


@pytest.fixture
def rehearse(heliostat):
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 0.4, "--out", "t.csv")

    def run(out, *args, status=0):
        command = ("rehearse", "--trace", "t.csv", "--tors", 64, "--json", "--out", out, *args)
        return json.loads(heliostat(*command, status=status).stdout)

    return run


def show(browser, page):
    browser.get(page.as_uri())
    assert browser.get_log("browser") == []


@contextmanager
def device(browser, width, media=""):
    metrics = {"width": width, "height": 990, "deviceScaleFactor": 1, "mobile": not media}
    browser.execute_cdp_cmd("Emulation.setEmulatedMedia", {"media": media})
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        yield
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
        browser.execute_cdp_cmd("Emulation.setEmulatedMedia", {"media": ""})


def text(browser, selector):
    return browser.find_element(By.CSS_SELECTOR, selector).text


def plotted(browser, chart):
    return browser.execute_script(
        "const { datasets } = Chart.getChart(document.querySelector(arguments[0])).data;"
        "return Object.fromEntries(datasets.map(({ label, data }) => [label, data]));",
        f"#{chart} canvas",
    )


def first_column(browser, table):
    return [cell.text for cell in browser.find_elements(By.CSS_SELECTOR, f"{table} td:first-child")]


def write_faults(path, *faults):
    entry = '[[fault]]\nat_ms = {}\naction = "{}"\ntarget = "{}"\n'
    path.write_text("".join(entry.format(*fault) for fault in faults))


def test_scoring_the_files_gives_what_the_run_printed(heliostat, rehearse):
    summary = rehearse("r")
    assert summary["score"]["needs_timed"] > 100
    scored = heliostat("score", "t.csv", "r/circuits.csv", "--fabric", "r/settings.toml")
    assert json.loads(scored.stdout) == summary["score"]


def test_score_fails_on_an_impossible_circuit_and_names_a_bad_line(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,1000,1000\n")
    circuits = "spine,src,dst,epoch,up_us,down_us\n48,0,1,1,-5,1000\n48,0,2,2,2000,{}\n"
    (tmp_path / "c.csv").write_text(circuits.format(3000))
    assert "port reused too soon" in heliostat("score", "t.csv", "c.csv", status=1).stderr
    (tmp_path / "c.csv").write_text(circuits.format("soon"))
    assert "c.csv:3: down_us" in heliostat("score", "t.csv", "c.csv", status=2).stderr


def test_the_time_series_adds_up_to_the_summary(rehearse, tmp_path):
    summary = rehearse("r")
    with open(tmp_path / "r/timeseries.csv") as file:
        rows = list(csv.DictReader(file))
    seconds = float(rows[0]["time_ms"]) / 1000
    for path, delivered in summary["bytes"]["delivered_by_path"].items():
        total = sum(float(row[f"{path}_gbps"]) for row in rows) * seconds * 1e9 / 8
        assert total == pytest.approx(delivered, abs=1e6)


def test_the_page_leads_with_the_verdict_and_draws_the_results(rehearse, browser, tmp_path):
    write_faults(tmp_path / "f.toml", (200, "kill", "tor:0"))
    summary = rehearse("r", "--faults", "f.toml")
    shutil.move(tmp_path / "r/report.html", tmp_path / "alone.html")
    show(browser, tmp_path / "alone.html")

    assert text(browser, "h1").startswith("Every promise was kept.")
    assert summary["score"]["all_needs"]["p50_ms"] in plotted(browser, "percentiles")["retarget time"]
    for chart, line in [("steps", "p99"), ("waits", "longest"), ("paths", "circuit"), ("dark", "dark"),
                        ("drops", "tor down"), ("buffers", "fullest ToR")]:
        assert any(plotted(browser, chart)[line]), chart
    assert "died with tor:0" in text(browser, "#bytes")
    assert len(first_column(browser, "#worst-pairs")) == 10

    heat = browser.find_element(By.CSS_SELECTOR, "#heat-demand canvas")
    browser.execute_script("arguments[0].scrollIntoView()", heat)
    webdriver.ActionChains(browser).move_to_element(heat).perform()
    assert "offered" in text(browser, "#heat-demand .reading")


def test_the_worst_tors_are_those_whose_bytes_were_dropped(heliostat, rehearse, browser, tmp_path):
    rehearse("calm")
    show(browser, tmp_path / "calm/report.html")
    assert text(browser, "#worst-tors-note").startswith("Nothing was dropped.")
    assert len(first_column(browser, "#worst-tors")) == 10

    write_faults(tmp_path / "f.toml", (200, "kill", "tor:20"))
    rehearse("dead", "--faults", "f.toml")
    show(browser, tmp_path / "dead/report.html")
    assert first_column(browser, "#worst-tors")[0] == "16–31, while down"

    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n0,5,9,200000000000,100000\n")
    rehearse("full")
    show(browser, tmp_path / "full/report.html")
    assert first_column(browser, "#worst-tors")[0] == "5"
    assert set(first_column(browser, "#worst-tors")) <= {"5", "9"}
    assert text(browser, "#worst-tors-note").startswith("These account for 100% of the bytes dropped.")

    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"0,{src},9,5000000000,100000\n" for src in range(16, 64)))
    rehearse("incast")
    worst = json.loads((tmp_path / "incast/charts.json").read_text())["worst_tors"]
    assert any(tor["dropped_as_receiver_bytes"] > 0 for tor in worst)


def test_a_broken_promise_comes_first(rehearse, browser, tmp_path):
    (tmp_path / "thin.toml").write_text("[static]\nspines = 2\n[rotor]\nspines = 0\n")
    write_faults(tmp_path / "f.toml", (100, "kill", "switch:0"), (100, "kill", "switch:1"))
    rehearse("r", "--fabric", "thin.toml", "--faults", "f.toml", status=1)
    show(browser, tmp_path / "r/report.html")
    assert text(browser, "header.failed h1") == "A promise was broken."
    assert "promise 3 was broken: 4032 pairs" in text(browser, "#troubles")


def test_a_trace_with_no_rates_still_gets_a_page(heliostat, browser, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes\n0,0,1,1000\n")
    heliostat("rehearse", "--trace", "t.csv", "--tors", 8, "--out", "r")
    show(browser, tmp_path / "r/report.html")
    assert "p50 flow completion" in text(browser, "#tiles")


def test_runs_go_side_by_side_and_their_names_stay_text(heliostat, rehearse, browser, tmp_path):
    name = "<!--<script>a</script><b>REPORT_DATA &amp;"
    rehearse(name, "--policy", "none")
    rehearse("r")
    heliostat("report", name, "r", "--out", "both.html")
    show(browser, tmp_path / "both.html")

    tabs = browser.find_elements(By.CSS_SELECTOR, "#tabs button")
    assert [tab.text for tab in tabs] == [name, "r"]
    assert text(browser, "th.best").split() == ["r", "best"]
    assert "circuit" in plotted(browser, "paths")
    tabs[0].click()
    assert "circuit" not in plotted(browser, "paths")


def test_nine_candidates_stay_apart_on_screen_and_on_paper(heliostat, rehearse, browser, tmp_path):
    fabrics = [f"dark-for-{ms}-milliseconds.toml" for ms in (5, 10, 20)]
    for name in fabrics:
        (tmp_path / name).write_text(f"demand_aware.reconfiguration_us = {name.split('-')[2]}000\n")
    heliostat("compare", "--trace", "t.csv", "--tors", 64, "--out", "c", "--fabric", *fabrics,
              "--policy", "adaptive", "greedy", "helios")
    show(browser, tmp_path / "c/report.html")
    looks = browser.execute_script("return Chart.getChart(document.querySelector('#compared-percentiles canvas'))"
                                   ".data.datasets.map((line) => `${line.borderColor} ${line.borderDash}`)")
    assert len(set(looks)) == len(looks) == 9 + 3
    assert text(browser, "#shown") == "In detail: adaptive on dark-for-5-milliseconds"

    keys = browser.execute_script("return [...document.querySelectorAll('#compared-percentiles .legend svg')]"
                                  ".map((key) => key.outerHTML)")
    assert len(set(keys)) == len(looks)

    with device(browser, 700, "print"):
        assert browser.execute_script(RIGHT_EDGE, "canvas, table, .legend button") <= 700
        assert sorted(cell.text for cell in browser.find_elements(By.CSS_SELECTOR, ".on-paper .name small")) == sorted(
            browser.execute_script("return [...document.querySelectorAll('.on-screen th small')]"
                                   ".map((mark) => mark.textContent)"))
        assert set(browser.execute_script(LINES_OF_FIGURES)) == {1}
    with device(browser, 360):
        show(browser, tmp_path / "c/report.html")
        assert text(browser, "#compared-percentiles .legend").count("-milliseconds") == 9
        assert browser.execute_script(RIGHT_EDGE, ".legend button") <= 360


def test_any_number_of_lines_and_bars_have_keys_of_their_own(rehearse, browser, tmp_path):
    rehearse("r")
    show(browser, tmp_path / "r/report.html")
    for kind, nth in [("line", "nthLine"), ("bar", "nthFill")]:
        keys = browser.execute_script(
            f"return Array.from({{ length: 64 }}, (_, i) => legendKey('{kind}', {nth}('', [], i)).outerHTML)")
        assert len(set(keys)) == 64


def test_a_legend_hides_a_line_from_the_keyboard(rehearse, browser, tmp_path):
    rehearse("r")
    show(browser, tmp_path / "r/report.html")
    browser.find_element(By.CSS_SELECTOR, "#buffers .legend button").send_keys(Keys.ENTER)
    assert not browser.execute_script(
        "return Chart.getChart(document.querySelector('#buffers canvas')).isDatasetVisible(0)")


def tiles(browser):
    return browser.execute_script("""return Object.fromEntries([...document.querySelectorAll("#tiles div")].map(
        (tile) => [tile.querySelector("span").firstChild.textContent, tile.querySelector("dd").textContent]))""")


def test_each_name_is_one_figure_in_the_page_the_terminal_and_the_summary(heliostat, browser, tmp_path):
    """One ToR needs more circuits than it has ports, both at time zero and later."""
    rows = [f"{start},0,{dst},1250000000,100000" for start, peers in [(0, 7), (200000, 4)] for dst in range(1, peers)]
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "\n".join(rows))
    (tmp_path / "f.toml").write_text("tors = 8\ndemand_aware.spines = 2\n")
    printed = heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r").stdout
    score = json.loads((tmp_path / "r/summary.json").read_text())["score"]
    show(browser, tmp_path / "r/report.html")
    shown = tiles(browser)
    assert 0 < score["never_met"] < score["with_start"]["never_met"]
    with_start = printed.split("with start")[1]
    for figures, suffix, line in [(score, "", printed), (score["with_start"], " with start", with_start)]:
        never, missed = shown["needs never met" + suffix], shown["missed share" + suffix]
        assert (never, missed) == (str(figures["never_met"]), f"{figures['missed_share']:.2%}")
        assert f" {never} never met" in line and f"missed share {missed}" in line
    assert f"{shown['needs never met']} of 3 needs never got" in text(browser, "#headline")
    assert sum(filter(None, plotted(browser, "waits")["needs never met"])) == score["never_met"]

    heliostat("compare", "--trace", "t.csv", "--fabric", "f.toml", "--policy", "adaptive", "none", "--out", "c")
    show(browser, tmp_path / "c/report.html")
    assert f"its missed share with start is {tiles(browser)['missed share with start']}," in text(browser, "#headline")


def test_a_page_says_that_circuits_were_lit_ahead(heliostat, browser, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n300000,0,1,1250000000,100000\n")
    (tmp_path / "n.csv").write_text("notice_us,start_us,src,dst,bytes,duration_us\n"
                                    "100000,300000,0,1,1250000000,100000\n")
    heliostat("rehearse", "--trace", "t.csv", "--notices", "n.csv", "--tors", 8, "--out", "r")
    show(browser, tmp_path / "r/report.html")
    assert tiles(browser)["p50 retarget"] == "0 ms" and "lit or planned ahead" in text(browser, "#steps")


def test_the_page_can_be_read_without_eyes_or_a_mouse(rehearse, browser, tmp_path):
    rehearse("r")
    show(browser, tmp_path / "r/report.html")
    labels = [canvas.accessible_name for canvas in browser.find_elements(By.CSS_SELECTOR, "canvas")]
    assert len(labels) >= 8 and all(any(letter.isdigit() for letter in label) for label in labels)
    assert any(label.startswith("By step. p50: detect ") for label in labels)
    browser.find_element(By.CSS_SELECTOR, "#heat-demand canvas").send_keys(Keys.DOWN, Keys.DOWN, Keys.RIGHT)
    assert text(browser, "#heat-demand .reading").startswith("ToR 2 to 1: ")
    assert "ended with no circuit" in text(browser, "#tiles")


def test_report_rebuilds_the_page_of_a_comparison(heliostat, rehearse, tmp_path):
    heliostat("compare", "--trace", "t.csv", "--tors", 64, "--out", "c", "--policy", "none", "adaptive")
    heliostat("report", "c", "--out", "again.html")
    assert (tmp_path / "again.html").read_bytes() == (tmp_path / "c/report.html").read_bytes()


@pytest.mark.parametrize(
    "summary, complaint",
    [
        (None, "did the run finish?"),
        ('{"version": 1,\n"kind": ', "line 2"),
        ('{"version": 2}', "reads version 1 only"),
        ('{"version": 1}', "not whole results"),
        ("[" * 1000, "nested over 32 deep"),
    ],
    ids=["missing", "cut short", "newer", "empty", "deep"],
)
def test_report_refuses_results_that_are_not_whole(heliostat, tmp_path, summary, complaint):
    (tmp_path / "r").mkdir()
    (tmp_path / "r/charts.json").write_text('{"version": 1}')
    if summary:
        (tmp_path / "r/summary.json").write_text(summary)
    assert complaint in heliostat("report", "r", status=2).stderr
    assert not (tmp_path / "r/report.html").exists()


def verdict_of(browser):
    return browser.find_element(By.ID, "verdict").get_attribute("class")


def test_a_run_that_lost_most_of_its_trace_is_not_green(heliostat, browser, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n0,8,9,100000,1000\n50000,0,9,1000000,\n")
    write_faults(tmp_path / "f.toml", (10, "kill", "tor:0"))
    heliostat("rehearse", "--trace", "t.csv", "--tors", 16, "--faults", "f.toml", "--out", "r")
    show(browser, tmp_path / "r/report.html")
    assert text(browser, "#headline").endswith("1 MB was refused and 1 flow never finished.")
    assert verdict_of(browser) == "wary"


def test_two_comparisons_keep_their_candidates_and_dark_times_apart(heliostat, rehearse, browser, tmp_path):
    for out, dark_us in [("fast", 10_000), ("slow", 40_000)]:
        (tmp_path / "f.toml").write_text(f"tors = 64\n[demand_aware]\nreconfiguration_us = {dark_us}\n")
        heliostat("compare", "--trace", "t.csv", "--fabric", "f.toml", "--policy", "adaptive", "--out", out)
    heliostat("report", "fast", "slow", "--out", "both.html")
    show(browser, tmp_path / "both.html")
    assert set(plotted(browser, "compared-percentiles")) == {
        "adaptive in fast", "adaptive in slow", "dark time of 10 ms", "dark time of 40 ms"}


def test_a_report_lists_drains_and_puts_each_death_under_its_cause(rehearse, browser, tmp_path):
    write_faults(tmp_path / "f.toml", (100, "kill", "switch:20"), (200, "kill", "tor:0"))
    with open(tmp_path / "f.toml", "a") as faults:
        faults.write('[[fault]]\nat_ms = 250\naction = "drain"\nspine = 50\n')
    rehearse("r", "--faults", "f.toml")
    show(browser, tmp_path / "r/report.html")
    rows = first_column(browser, "#bytes")
    assert rows[rows.index("of which died with switch:20") - 1] == "dropped: switch down"
    assert rows[rows.index("of which died with tor:0") - 1] == "dropped: tor down"
    assert "drain of spine 50 at 250 ms done at" in text(browser, "#control")


def test_a_phone_shows_the_whole_of_a_long_name(heliostat, browser, tmp_path):
    name = "the-fabric-that-was-proposed-for-the-second-hall-in-the-spring"
    for fabric in [name, "today"]:
        (tmp_path / f"{fabric}.toml").write_text("tors = 8\n")
    heliostat("trace", "generate", "drift", "--tors", 8, "--seconds", 0.1, "--out", "t.csv")
    heliostat("capacity", "--trace", "t.csv", "--fabric", f"{name}.toml", "today.toml", "--policy", "none",
              "--out", "c")
    with device(browser, 360):
        show(browser, tmp_path / "c/capacity.html")
        lines, widest, room = browser.execute_script("""
            const { scales: { y }, ctx } = Chart.getChart(document.querySelector("#scales canvas"));
            const lines = y.ticks.flatMap(({ label }) => label);
            return [lines, Math.max(...lines.map((line) => ctx.measureText(line).width)), y.width];""")
    assert name in "".join(lines) and widest <= room


def test_jobs_have_exact_times_that_a_long_name_does_not_cover_on_a_phone(browser, heliostat, tmp_path):
    name = "pretraining_of_the_large_model_with_a_very_long_name"
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,duration_us,job\n0,0,1,1000000,1242530,{name}\n")
    heliostat("rehearse", "--trace", "t.csv", "--tors", 16, "--out", "r")
    with device(browser, 390):
        show(browser, tmp_path / "r/report.html")
        assert text(browser, "#jobs td + td").startswith("1,242.5")
        assert browser.execute_script(RIGHT_EDGE, "#jobs td:first-child") < 390 / 2


def test_a_fault_names_its_tors_and_only_pairs_that_lost_bytes_are_said_to(browser, heliostat, tmp_path):
    rows = "".join(f"0,{src},{dst},4000000000,400000\n" for src, dst in [(5, 40), (20, 30), (21, 31)])
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    write_faults(tmp_path / "faults.toml", (200, "kill", "tor:5"))
    heliostat("rehearse", "--trace", "t.csv", "--tors", 64, "--faults", "faults.toml", "--out", "r")
    show(browser, tmp_path / "r/report.html")
    assert "(the host of ToR " in text(browser, "#control")
    lost = [cell.text for cell in browser.find_elements(By.CSS_SELECTOR, "#suffered td:nth-child(3)")]
    assert lost and "0 B" not in lost
