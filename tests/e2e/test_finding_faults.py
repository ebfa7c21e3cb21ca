"""What an operator is shown of a dead machine, of racks that drop, and of a slow step."""

import json
import re
import subprocess
import time
from contextlib import contextmanager

import pytest
from live_support import SMALL_FABRIC, wait_until
from operator_support import Rig
from test_http_page import shows
from test_outside_agent import start_agent  # noqa: F401

# It drops 8 Gb/s, and takes 50 ms to give up a port.
SLOW_AND_DROPPING = """
import sys, time
from tor_agent import Agent, PretendTor
class Tor(PretendTor):
    def stop(self, port):
        time.sleep(0.05)
class Dropping(Agent):
    def send(self, **body):
        if "demand" in body:
            body["demand"].dropped_bytes = body["demand"].pairs[0].bytes // 50
        super().send(**body)
Dropping(sys.argv[1]).run(Tor([1, 2], 1000, 400000))
"""


@contextmanager
def flooding(rig):
    """ToR 5 sends ToR 9 8 Tb/s over links that carry 3.2, and ToR 1 sends ToR 2 what fits."""
    rows = f"0,5,9,{300 * 10**12},300000000\n0,1,2,{300 * 10**10},300000000\n"
    (rig.folder.parent / "flood.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    with subprocess.Popen([rig.binary, "replay", "flood.csv"], cwd=rig.folder.parent) as replay:
        try:
            wait_until(lambda: rig.json("demand", "--drops")["drops"]["racks"])
            yield
        finally:
            replay.kill()


def test_status_names_a_machine_only_once_none_of_its_processes_answers(heliostat, machines):
    machines.start()
    heliostat("cluster", "wait")
    dead = machines.host_of("tor:1")
    assert machines.serving()["missing_machines"] == []
    machines.stop(dead)
    status = machines.status_when(lambda status: status["accepting_schedules"] and status["missing"])
    assert status["missing_machines"] == [dead]
    assert f"No process answers on {dead}" in heliostat("status").stdout

    with subprocess.Popen([machines.binary, "tor", "--id", "1", "--cluster", machines.share(dead), "--data",
                           machines.data(dead) / "data" / "tor-1"]) as alone:
        try:
            assert machines.status_when(lambda status: not status["missing_machines"])["missing"]
        finally:
            alone.kill()


def test_the_rack_that_drops_is_named_at_the_time_and_afterwards(heliostat, rig, browser):
    assert "Dropped in all: 0 Gb/s" in heliostat("demand", "--drops").stdout
    assert "dropped" not in heliostat("explain", 5, 9).stdout
    with flooding(rig):
        assert rig.json("demand", "--drops", "--top", 1)["drops"]["racks"][0]["tor"] == 5
        assert re.search(r"dropped Gb/s.*\n +5 ", heliostat("demand").stdout)
        assert "Sent by this ToR: 0.0 Gb/s" in heliostat("demand", "--tor", 9).stdout
        assert "ToR 5 dropped" in heliostat("explain", 5, 9).stdout
        assert rig.curl("/v1/explain?src=5&dst=9").body["drops"]["racks"][0]["tor"] == 5
        assert rig.curl("/v1/demand?drops=true&tor=5").body["drops"]["tors"] == 1
        assert "ToR 5 dropped most" in heliostat("status").stdout
        assert 'tor_recently_dropped_bytes{tor="5"}' in rig.curl("/metrics", node="tor:1").body
        browser.get((rig.folder / "live.html").as_uri())
        shows(browser, "#dropping", r"\n5\s+[\d.,]+ [GT]b/s")
        then = time.time()
    wait_until(lambda: not rig.json("demand", "--drops")["drops"]["racks"])
    hosts = [node for node in rig.nodes if node.startswith("tor:")]
    assert (sum(rig.metric(host, "tor_dropped_bytes_total") for host in hosts)
            == sum(rig.metric(host, "dropped_bytes_total") for host in hosts))
    assert rig.json("demand", "--drops", "--at", then)["drops"]["racks"][0]["tor"] == 5
    assert "ToR 5 dropped" in heliostat("explain", 5, 9, "--at", then).stdout

    rig.kill("tor:1")
    assert "The drops of 4 ToRs are unknown" in heliostat("demand", "--drops", "--at", then).stdout
    assert "forgets its drops" in heliostat("demand", "--drops", "--at", "-1d", status=1).stderr
    assert "needs `drops`" in heliostat("demand", "--at", "-1m", status=2).stderr
    assert "span before now" in heliostat("demand", "--drops", "--at", "soon", status=2).stderr
    assert rig.curl("/v1/demand?drops=maybe").code == 400


def step_sums(rig, node):
    found = re.findall(r'tor_retarget_step_seconds_sum{step="(\w+)"} (\S+)', rig.curl("/metrics", node=node).body)
    return {step: float(seconds) for step, seconds in found}


def test_a_real_tors_drops_and_slow_releases_are_shown(start_agent, heliostat, binary, tmp_path, browser):  # noqa: F811
    rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
    agent, _ = start_agent(0, program=("-c", SLOW_AND_DROPPING))
    browser.get("about:blank")
    browser.get_log("browser")  # That of an earlier test's page, whose cluster has gone.
    browser.get((rig.folder / "live.html").as_uri())
    wait_until(lambda: (rig.curl("/v1/live").body["retargets"]["steps_ms"]["release"] or 0) >= 40)
    plotted = "return Chart.getChart(document.querySelector('#steps-chart canvas') ?? '')?.data.datasets ?? []"
    wait_until(lambda: any(point["y"] for line in browser.execute_script(plotted) if line["label"] == "release"
                           for point in line["data"]))
    assert browser.get_log("browser") == []

    wait_until(lambda: rig.json("demand", "--drops")["drops"]["gbps"] == pytest.approx(8, rel=0.15))
    shows(browser, "#tiles", r"dropped\s+[\d.]+ Gb/s")
    assert any("ToR 0 dropped most" in note for note in json.loads(heliostat("status", "--json").stdout)["notes"])
    agent.kill()
    wait_until(lambda: sum(step_sums(rig, "tor:0").values())
               == pytest.approx(rig.metric("tor:0", "tor_retarget_seconds_sum")))


def test_a_slow_device_shows_in_its_own_step(heliostat, start, tmp_path):
    # Without relays no filler is lit, so the pin has to move a mirror.
    slow = "[data_plane]\nrelay_over_circuits = false\n[demand_aware]\nreconfiguration_us = 60000"
    rig = start(SMALL_FABRIC.replace("[demand_aware]", slow))
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,duration_us\n0,0,9,{3 * 10**11},6000000\n")
    heliostat("schedule", "pause")
    with subprocess.Popen([rig.binary, "replay", "t.csv"], cwd=tmp_path) as replay:
        wait_until(lambda: rig.json("demand")["pairs"])
        heliostat("schedule", "pin", 6, 0, 9)
        replay.kill()
    needs = wait_until(lambda: rig.metric("tor:0", 'tor_retarget_step_seconds_count{step="device"}'))
    assert step_sums(rig, "tor:0")["device"] / needs >= 0.06
