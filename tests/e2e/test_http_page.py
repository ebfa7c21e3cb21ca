"""The live page in a real browser."""

import json
import re
import signal
import socket
import ssl
import subprocess
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from live_support import SMALL_FABRIC, wait_until, write_inputs
from operator_support import connect, schedule
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

DAY = 86400


def text(browser, selector):
    """In one step, as the page may replace the element at any time."""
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
    shows(browser, "#replicas", r"controller:0\s+missing")
    assert browser.current_url in [rig.url(f"controller:{index}") + "/" for index in [1, 2]]
    assert "controller:0" not in [link.text for link in browser.find_elements(By.TAG_NAME, "a")]
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#replicas", r"controller:0\s+missing")


def test_old_figures_are_never_green(browser, rig):
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    browser.execute_script("window.seen = []; setInterval(() => seen.push(headline.innerText), 20)")
    for index in range(3):
        rig.signal(f"controller:{index}", signal.SIGSTOP)
    shows(browser, "#verdict", r"does not answer(.|\n)*heliostat status(.|\n)*figures are \d+ s old")
    assert "Waiting for this replica" in browser.execute_script("return seen")
    for index in range(3):
        rig.signal(f"controller:{index}", signal.SIGCONT)
    shows(browser, "#headline", "^Healthy$")


def test_a_redraw_keeps_focus_and_selection_and_a_fragment_keeps_the_token(browser, rig, heliostat):
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    browser.execute_script("""document.querySelector('#replicas a').focus();
                              getSelection().selectAllChildren(document.querySelector('#promises td'))""")
    heliostat("schedule", "pin", 6, 1, 2)
    shows(browser, "#rollout", "1 pin")
    kept = browser.execute_script("return [document.activeElement.innerText, `${getSelection()}`]")
    assert kept == ["controller:0", "Packets into dark links"]
    browser.get(rig.url() + "/#promises")
    browser.refresh()
    shows(browser, "#headline", "^Healthy$")


def focused(browser):
    return browser.execute_script("return document.activeElement.innerText")


@pytest.mark.parametrize("link, victim", [(2, 2), (1, 0)], ids=["the focused one", "the page's own"])
def test_focus_outlasts_a_replica(browser, rig, link, victim):
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    browser.execute_script("arguments[0].focus()", browser.find_element(By.LINK_TEXT, f"controller:{link}"))
    rig.kill(f"controller:{victim}")
    shows(browser, "#replicas", rf"controller:{victim}\s+missing")
    assert focused(browser) == f"controller:{link}"


def test_it_lists_every_drain(browser, rig, heliostat):
    for tor in range(7):
        heliostat("drain", "--spine", 7, "--tor", tor)
    browser.get((rig.folder / "live.html").as_uri())
    wait_until(lambda: len(re.findall(r"drained\s+yes", text(browser, "#drains"))) == 7)


def test_it_does_not_advise_a_token_that_was_refused(browser, rig, heliostat):
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    heliostat("credential", "revoke", "viewer")
    shows(browser, "#headline", "revoked")
    assert "viewer.token" not in text(browser, "#sign-in")
    heliostat(*text(browser, "#sign-in code").replace("NAME", "ana").split()[1:])
    sign_in(browser, (rig.folder.parent / "FILE").read_text().strip())
    shows(browser, "#headline", "^Healthy$")


def test_its_retarget_times_count_the_needs_that_a_result_counts(browser, rig, heliostat, tmp_path):
    """With planning paused, three needs find a pinned circuit and one finds none."""
    heliostat("schedule", "pause")
    for src in range(3):
        heliostat("schedule", "pin", 6, src, src + 1)
    rows = "".join(f"100000,{src},{src + 1},5000000000,400000\n" for src in range(4))
    (tmp_path / "four.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#rollout", "3 pins")
    heliostat("replay", "four.csv", "--out", "r")
    score = json.loads((tmp_path / "r/summary.json").read_text())["score"]
    assert (score["all_needs"]["p50_ms"], score["all_needs"]["p99_ms"], score["never_met"]) == (0, None, 1)
    shows(browser, "#tiles", r"retarget p50\s+0 ms\s+retarget p99\s+never(.|\n)*never met in 10 s\s+[1-9]")


def test_the_launcher_follows_a_new_token(browser, heliostat, local):
    (local / "credentials" / "viewer.token").write_text("n3w" * 11)
    heliostat("cluster", "restart", "controller")
    browser.get((local / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6 sockets")
def test_over_https_it_shows_a_certificate_short_enough_for_safari(browser, rig, heliostat):
    heliostat("down")
    file = rig.folder / "cluster.toml"
    file.write_text('listen = "::ffff:127.0.0.1"\n' + file.read_text())  # Loopback, spelt so that it means HTTPS.
    heliostat("up")
    trusting = ssl.create_default_context(cafile=rig.folder / "credentials" / "ca.pem")
    with trusting.wrap_socket(socket.socket(), server_hostname="127.0.0.1") as connection:
        connection.connect(("127.0.0.1", rig.nodes["controller:0"]["http_port"]))
        start, end = (ssl.cert_time_to_seconds(connection.getpeercert()[key]) for key in ["notBefore", "notAfter"])
    assert end - start <= 825 * DAY and start + 100 * DAY < time.time() < end - 100 * DAY

    browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})  # It lacks our authority.
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    assert browser.current_url.startswith("https:")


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
    tokens = [("wrong", "another token"), (rig.token("scheduler"), "not view"), (rig.token("viewer"), "Healthy")]
    for token, headline in tokens:
        browser.find_element(By.ID, "token").send_keys(token + "\n")
        shows(browser, "#headline", headline)
    browser.refresh()
    shows(browser, "#headline", "Healthy")


def test_it_agrees_with_status_on_settings_and_drains(browser, rig, heliostat, tmp_path):
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    (tmp_path / "new.toml").write_text(SMALL_FABRIC + '[planner]\npolicy = "greedy"\n')
    heliostat("fabric", "apply", "new.toml")
    shows(browser, "#setup", "policy greedy")
    assert "fabric.toml" not in text(browser, "#troubles")
    heliostat("drain", "--spine", 7)
    shows(browser, "#switches", r"7\s+drained")
    rig.kill("switch:7")
    shows(browser, "#switches", r"7\s+drained\s+\d+\s+-")
    assert not browser.find_elements(By.CSS_SELECTOR, "#switches .bad")


def test_its_figures_do_not_contradict_each_other(browser, rig, heliostat):
    browser.get(rig.url())
    browser.find_element(By.ID, "token").send_keys(rig.token("viewer") + "\n")
    shows(browser, "#headline", "^Healthy$")
    assert browser.switch_to.active_element.get_attribute("id") == "headline"
    heliostat("replay", "t.csv")
    chart = browser.find_element(By.CSS_SELECTOR, "#traffic-chart canvas")
    wait_until(lambda: "circuit: from" in chart.accessible_name)
    promises, switches = browser.execute_script("""
        const view = structuredClone(views.at(-1));
        view.accepting_schedules = true;
        view.bytes.accepted = 5;  // As after a host's restart.
        // It answered after the leader.
        Object.assign(view.switches[0], { committed_epoch: 700, applied_epoch: 701, settled_epoch: 700 });
        draw(view);
        return [promises.innerText, switches.innerText];""")
    assert re.search(r"Bytes accepted\s+at least [\d.]+ GB", promises)
    assert re.search(r"rolling out\s+701\s+701", switches)


@contextmanager
def stranger_on(port, answer):
    """Another program on a replica's port. Yields the requests that it has had, as text."""
    heard = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(f"{self.path}\n{self.headers}")
            self.send_response(200)
            self.send_header("Access-Control-Allow-Origin", "*")
            self.end_headers()
            self.wfile.write(answer(self.path).encode())

        do_HEAD = do_GET

    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield heard
        finally:
            server.shutdown()


@pytest.mark.parametrize("replica", [0, 1], ids=["its own port", "another replica's"])
def test_its_token_goes_to_no_other_program_on_a_replicas_port(browser, rig, heliostat, replica):
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    heliostat("down")
    with stranger_on(rig.nodes[f"controller:{replica}"]["http_port"], lambda path: "{}") as heard:
        wait_until(lambda: len(heard) > 1 or "Something else" in text(browser, "#headline"))
        assert browser.current_url == rig.url() + "/"
        browser.get((rig.folder / "live.html").as_uri())
        wait_until(lambda: browser.current_url.startswith("http") or "No replica" in text(browser, "#state"))
        assert browser.current_url.startswith("file:") and not any(rig.token("viewer") in each for each in heard)


def test_a_stranger_cannot_pass_on_another_replicas_proof(browser, rig):
    def relay(path):
        return json.dumps(rig.curl(path, node="controller:1", holder=None).body)

    rig.kill("controller:0")
    with stranger_on(rig.nodes["controller:0"]["http_port"], relay) as heard:
        browser.get((rig.folder / "live.html").as_uri())
        wait_until(lambda: browser.current_url.startswith("http"))
        assert heard and browser.current_url.startswith(rig.url("controller:1"))


def sign_in(browser, token):
    browser.find_element(By.ID, "token").send_keys(token + "\n")


def test_it_needs_no_viewers_token_to_tell_a_replica_from_a_stranger(browser, rig, heliostat):
    token = rig.token("operator")
    (rig.folder / "credentials" / "viewer.token").unlink()
    browser.get(rig.url())
    sign_in(browser, token)
    shows(browser, "#headline", "^Healthy$")
    rig.kill("controller:0")
    shows(browser, "#replicas", r"controller:0\s+missing")
    port = int(browser.execute_script("return location.port"))
    heliostat("down")
    with stranger_on(port, lambda path: "{}") as heard:
        wait_until(lambda: len(heard) > 2 or "Something else" in text(browser, "#headline"))
        assert heard and not any(token in each for each in heard)


@pytest.mark.parametrize("again", [False, True], ids=["first", "again"])
def test_signing_in_gives_the_token_to_no_other_program(browser, rig, heliostat, again):
    token = rig.token("viewer")
    browser.get(rig.url())
    if again:
        sign_in(browser, token)
        shows(browser, "#headline", "^Healthy$")
    heliostat("down")
    with stranger_on(rig.nodes["controller:0"]["http_port"], lambda path: "{}") as heard:
        shows(browser, "#headline", "Something else" if again else "Sign in")
        heard.clear()
        sign_in(browser, token)
        wait_until(lambda: heard)
        shows(browser, "#headline", "Something else")
        assert not any(token in each for each in heard) and browser.execute_script("return sessionStorage.length") == 0
    heliostat("up")
    sign_in(browser, token)
    shows(browser, "#headline", "^Healthy$")


def test_a_page_from_a_share_with_one_replica_still_moves_to_another(browser, rig):
    others = [rig.folder / "credentials" / f"controller-{index}.pem" for index in [1, 2]]
    hidden = [file.rename(file.with_suffix(".hidden")) for file in others]
    browser.get(rig.url())
    for file in hidden:
        file.rename(file.with_suffix(".pem"))
    sign_in(browser, rig.token("viewer"))
    shows(browser, "#headline", "^Healthy$")
    rig.kill("controller:0")
    shows(browser, "#replicas", r"controller:0\s+missing")


def press(browser, label, **fields):
    for name, value in fields.items():
        field = browser.find_element(By.ID, name.replace("_", "-"))
        field.clear()
        field.send_keys(str(value))
    # The cards above may grow at any time, so a click at a place on the screen could miss.
    wait_until(lambda: browser.execute_script("""
        const found = [...document.querySelectorAll('#cluster button')].find((each) => each.innerText === arguments[0]);
        found?.click();
        return found !== undefined""", label))


def test_it_looks_up_tors_and_pairs_and_maps_the_circuits(browser, rig, heliostat):
    heliostat("schedule", "pin", 6, 3, 9)
    browser.get((rig.folder / "live.html").as_uri())
    label = "return document.querySelector('#circuit-map canvas')?.ariaLabel ?? ''"
    wait_until(lambda: "which is for ToR 3 to 9" in browser.execute_script(label))
    press(browser, "Look up", look_src=3)
    shows(browser, "#found", r"has 1 circuit lit(.|\n)*6\s+9\s+-")
    press(browser, "Look up", look_dst=9)
    shows(browser, "#found", "pinned circuit on spine 6")
    press(browser, "Look up", look_at="-0s")
    shows(browser, "#found", "had 1 circuit to ToR 9")
    press(browser, "Look up", look_dst=16)
    shows(browser, "#found", "there is no ToR 16")


def test_only_an_operator_changes_anything_and_only_what_was_shown(browser, rig, heliostat):
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    press(browser, "Pause…")
    press(browser, "Pause planning")
    shows(browser, "#outcome", "needs an operator's token")
    press(browser, "Use another token")
    sign_in(browser, rig.token("operator"))
    shows(browser, "#headline", "^Healthy$")

    (rig.folder.parent / "s.jsonl").write_text(schedule(connect(7, (1, 2))))
    heliostat("schedule", "apply", "s.jsonl")
    press(browser, "Drain…", drain_spine=7)
    shows(browser, "#outcome", r"1 circuit would go dark(.|\n)*7\s+1\s+2")
    assert rig.json("status")["drains"] == []
    press(browser, "Drain spine 7", drain_spine=6)
    shows(browser, "#drains", r"spine 7\s+drained")
    press(browser, "Undrain…", drain_spine=7)
    press(browser, "Undrain spine 7")
    rig.status_when(lambda status: status["leader"] is not None and status["drains"] == [])
    for verb, paused in [("Resume", False), ("Pause", True)]:
        press(browser, f"{verb}…")
        press(browser, f"{verb} planning")
        rig.status_when(lambda status: status["planning_paused"] is paused)


def test_an_undrain_says_what_is_still_drained_and_no_confirmation_outlasts_its_token(browser, rig, heliostat):
    heliostat("drain", "--spine", 7)
    heliostat("credential", "issue", "ana", "--out", "ana.token")
    browser.get(rig.url())
    sign_in(browser, (rig.folder.parent / "ana.token").read_text().strip())
    shows(browser, "#headline", "^Healthy$")
    press(browser, "Undrain…", drain_spine=7, drain_tor=3)
    press(browser, "Undrain ToR 3 on spine 7")
    shows(browser, "#outcome", "spine 7 is still drained")
    press(browser, "Pause…")
    shows(browser, "#outcome", "Pause planning")
    heliostat("credential", "revoke", "ana")
    shows(browser, "#headline", "revoked")
    assert browser.find_elements(By.CSS_SELECTOR, "#outcome button") == []


def open_as_operator(browser, rig):
    browser.get(rig.url())
    sign_in(browser, rig.token("operator"))
    shows(browser, "#headline", "^Healthy$")


def hold_answers_to_changes(browser):
    """Until the page's `release()` is called."""
    browser.execute_script("""
        const [real, held] = [fetch, new Promise((wake) => { window.release = wake; })];
        window.fetch = async (url, options) => {
            const response = await real(url, options);
            if (`${url}`.includes("timeout=")) await held;
            return response;
        };""")


def test_a_later_control_does_not_hide_the_answer_to_a_request(browser, rig):
    open_as_operator(browser, rig)
    hold_answers_to_changes(browser)
    for last in ["Drain spine 7", "Cancel"]:
        press(browser, "Drain…", drain_spine=7)
        press(browser, last)
    browser.execute_script("release()")
    shows(browser, "#outcome", "Drained: spine 7|It is committed")
    assert "Nothing was changed" not in text(browser, "#outcome")


def test_an_open_request_is_still_shown_at_the_next_replica(browser, rig):
    open_as_operator(browser, rig)
    hold_answers_to_changes(browser)
    press(browser, "Pause…")
    press(browser, "Pause planning")
    rig.status_when(lambda status: status["planning_paused"])
    rig.kill("controller:0")
    shows(browser, "#replicas", r"controller:0\s+missing")
    assert "Pause planning: No answer came. It may have taken effect." in text(browser, "#outcome")


def test_the_map_follows_the_circuits_while_it_has_the_focus(browser, rig, heliostat):
    heliostat("schedule", "pin", 6, 0, 1)
    browser.get((rig.folder / "live.html").as_uri())
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#circuit-map canvas"))[0].send_keys(Keys.ARROW_RIGHT)
    shows(browser, "#circuit-map", "ToR 0 to 1: 1 circuit")
    heliostat("schedule", "pin", 7, 0, 1)
    shows(browser, "#circuit-map", "ToR 0 to 1: 2 circuits")
    assert browser.execute_script("return document.activeElement.tagName") == "CANVAS"


def test_it_previews_no_undrain_of_a_part_that_does_not_exist(browser, rig):
    open_as_operator(browser, rig)
    press(browser, "Undrain…", drain_spine=999)
    assert "There is no spine 999" in shows(browser, "#outcome", ".*999.*")[0]


def test_it_says_when_a_list_has_more_than_it_shows(browser, heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text(SMALL_FABRIC.replace("tors = 16", "tors = 32"))
    rows = "".join(f"0,{src},0,{100 * 10**10},{100 * 10**6}\n" for src in range(1, 31))
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    heliostat("up", "--fabric", "f.toml")
    replay = subprocess.Popen([binary, "replay", "t.csv"], cwd=tmp_path)
    try:
        heliostat("drain", "--spine", 7, "--tor", 1, "--last-tor", 24, "--force")
        browser.get((tmp_path / "heliostat-cluster/live.html").as_uri())
        shows(browser, "#drains-card", "24 parts. Scroll")

        def look_up():
            press(browser, "Look up", look_src=0)
            return shows(browser, "#found", r"(?s)ToR 0.*|cannot be shown")[0]

        wait_until(lambda: "And 10 more" in look_up())
    finally:
        replay.kill()
        replay.wait()
        heliostat("down")


def hold_up_drains(browser):
    """Has the page's replica seem to say that every drain waits, until `held` is cleared."""
    browser.execute_script("""
        const [real, waits] = [fetch, "its traffic has no other room"];
        window.held = true;
        window.fetch = async (url, options) => {
            const response = await real(url, options);
            if (!window.held || !/v1.(drain|live)/.test(url)) return response;
            const body = await response.json();
            if (body.drains) body.drains.forEach((drain) => Object.assign(drain, { safe: false, waits }));
            else if (body.dry_run) Object.assign(body, { would_end: "blocked", waits });
            else Object.assign(body, { outcome: "committed", text: `it is not yet safe to switch off (${waits})` });
            return new Response(JSON.stringify(body));
        };""")


def test_it_says_why_a_drain_would_wait_and_when_it_no_longer_does(browser, rig):
    open_as_operator(browser, rig)
    hold_up_drains(browser)
    press(browser, "Drain…", drain_spine=7)
    shows(browser, "#preview", r"would be BLOCKED \(its traffic has no other room\)")
    assert "0 changes" not in text(browser, "#preview")
    press(browser, "Drain spine 7")
    shows(browser, "#requests", "not yet safe")
    browser.execute_script("held = false")
    shows(browser, "#requests", "has become safe to switch off")


def focused_part(browser):
    return browser.execute_script("return document.activeElement.id")


def test_focus_outlasts_the_map_and_the_list_of_drains(browser, rig, heliostat):
    heliostat("schedule", "pin", 6, 0, 1)
    browser.get((rig.folder / "live.html").as_uri())
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#circuit-map canvas"))[0].send_keys(Keys.ARROW_RIGHT)
    heliostat("schedule", "unpin", 6, 0, 1)
    heliostat("drain", "--spine", 6)
    shows(browser, "#circuit-map", "No circuit is lit")
    assert focused_part(browser) == "circuit-map"

    shows(browser, "#drains", "spine 6")
    browser.execute_script("focusPart('drains')")
    heliostat("undrain", "--spine", 6)
    wait_until(lambda: not browser.find_element(By.ID, "drains-card").is_displayed())
    assert focused_part(browser) == "nodes"


def test_a_look_up_is_still_shown_at_the_next_replica(browser, rig, heliostat):
    heliostat("schedule", "pin", 6, 3, 9)
    browser.get((rig.folder / "live.html").as_uri())
    shows(browser, "#headline", "^Healthy$")
    press(browser, "Look up", look_src=3)
    shows(browser, "#found", "has 1 circuit lit")
    rig.kill("controller:0")
    shows(browser, "#replicas", r"controller:0\s+missing")
    shows(browser, "#found", "ToR 3 .* has 1 circuit lit")
