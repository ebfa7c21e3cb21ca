"""The live page in a real browser."""

import re
import subprocess

from live_support import wait_until, write_inputs
from selenium.webdriver.common.by import By


def text(browser, selector):
    """In one step, as the page replaces its elements every second."""
    return browser.execute_script("return document.querySelector(arguments[0])?.innerText ?? ''", selector)


def shows(browser, selector, pattern):
    return wait_until(lambda: re.search(pattern, text(browser, selector)))


def test_it_follows_traffic_and_failures(browser, rig, binary, tmp_path):
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "Healthy")
    assert browser.current_url == rig.url() + "/"
    shows(browser, "#replicas", "leader")
    assert re.findall(r"^\d+", text(browser, "#switches"), re.MULTILINE) == ["6", "7"]

    write_inputs(tmp_path, 2)
    subprocess.run([binary, "replay", "t.csv"], cwd=tmp_path, check=True)
    shows(browser, "#promises", r"Bytes accepted\s+320 GB")
    assert float(shows(browser, "#tiles", r"retarget p50\s+([\d.,]+) ms")[1].replace(",", "")) >= 10
    plotted = "return Chart.getChart(document.querySelector('#traffic-chart canvas')).data.datasets[0].data"
    assert any(point["y"] for point in browser.execute_script(plotted))
    shows(browser, "#promises", r"Packets into dark links\s+0")
    assert browser.get_log("browser") == []

    rig.kill("tor:2", *(f"switch:{spine}" for spine in range(6)))
    shows(browser, "#nodes", r"tor:2 \(ToRs 8-11\)")
    shows(browser, "#headline", "132 pairs of ToRs with no static or rotor path")

    rig.kill("controller:0")
    shows(browser, "#headline", "does not answer")
    browser.execute_script("document.querySelector('#troubles a').click()")
    shows(browser, "#replicas", r"controller:0\s+missing")
    assert browser.current_url == rig.url("controller:1") + "/"


def verdict(browser):
    return browser.execute_script("return document.getElementById('verdict').className")


def test_it_is_green_only_while_all_is_well(browser, rig, heliostat, tmp_path):
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    assert verdict(browser) == ""
    heliostat("schedule", "pause")
    shows(browser, "#headline", "planning is paused")
    assert verdict(browser) == "wary"

    rows = "".join(f"0,{src},0,50000000000,1000000\n" for src in range(1, 16))
    (tmp_path / "flood.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    heliostat("replay", "flood.csv")
    shows(browser, "#headline", r"% of the traffic .* was dropped, mostly as buffer_overflow")
    assert verdict(browser) == "failed"

    heliostat("replica", "remove", 2)
    shows(browser, "#verdict", "Only 2 voters of the 3")
    rig.kill("controller:1")
    shows(browser, "#headline", "Schedules are refused")
    assert re.search(r"committed epoch\s+-", text(browser, "#tiles"))
    assert "pin" not in text(browser, "#rollout")


def test_it_asks_for_a_token(browser, rig):
    browser.get(rig.url("controller:2"))
    assert text(browser, "#headline") == "Sign in"
    for token, headline in [("wrong", "another token"), (rig.token("viewer"), "Healthy")]:
        browser.find_element(By.ID, "token").send_keys(token + "\n")
        shows(browser, "#headline", headline)
    browser.refresh()
    shows(browser, "#headline", "Healthy")
