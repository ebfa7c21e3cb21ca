"""Metrics and alert rules, judged by Prometheus's own programs."""

import contextlib
import json
import math
import os
import re
import signal
import socket
import subprocess
from urllib.error import URLError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener

import pytest
from conftest import ROOT
from live_support import wait_until, write_inputs
from test_finding_faults import flooding

ALERTS = ROOT / "packaging" / "alerts.yml"
DASHBOARD = ROOT / "packaging" / "dashboard.json"


def promtool(*args, text=None):
    done = subprocess.run(["promtool", *args], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def fetch(request):
    """None until the server is up."""
    try:
        with build_opener(ProxyHandler({})).open(request) as reply:
            return reply.read().decode()
    except URLError:
        return None


@pytest.fixture
def query(heliostat, rig, tmp_path):
    """Asks a Prometheus that scrapes the cluster. Gives the values, or None until it is up."""
    (tmp_path / "p.yml").write_text(heliostat("cluster", "prometheus", "--interval", 1, "--rules", ALERTS).stdout)
    promtool("check", "config", tmp_path / "p.yml")

    def ask(expression):
        reply = fetch(f"http://{address}/api/v1/query?{urlencode({'query': expression})}")
        return reply and [float(series["value"][1]) for series in json.loads(reply)["data"]["result"]]

    with socket.socket() as holder:  # Keeps the port from others, but lets Prometheus listen on it.
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        address = "{}:{}".format(*holder.getsockname())
        command = ["prometheus", "--config.file=p.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"]
        with subprocess.Popen(command, cwd=tmp_path) as server:
            yield ask
            server.kill()


def test_every_role_passes_promtool_and_the_manual_and_alerts_name_its_metrics(rig):
    served = set()
    for node in ["controller:0", "collector:0", "switch:0", "switch:3", "switch:6", "tor:0"]:
        code, text = rig.curl("/metrics", node=node, holder="viewer")
        assert code == 200 and f"heliostat_{node.split(':')[0]}_" in text
        promtool("check", "metrics", text=text)
        served |= set(re.findall(r"# TYPE heliostat_(\w+)", text))
    assert set(re.findall(r"(?<!:)heliostat_(\w+?)(?:_bucket)?\b", ALERTS.read_text())) <= served
    assert served <= set(re.findall(r"`(\w+)", (ROOT / "docs" / "monitoring.md").read_text()))


def test_prometheus_scrapes_every_process_and_its_figures_are_the_runs(heliostat, rig, query, tmp_path):
    wait_until(lambda: query("sum(up)") == [len(rig.pids)])
    total = write_inputs(tmp_path, 1)
    heliostat("replay", "t.csv")
    settled = "sum(heliostat_delivered_bytes_total) + sum(heliostat_dropped_bytes_total)"
    wait_until(lambda: query("sum(heliostat_accepted_bytes_total)") == query(settled) == [total])
    wait_until(lambda: query("sum(heliostat_controller_leading)") == [1])
    assert 0 < query("sum(heliostat_tor_retarget_seconds_count)")[0] <= 4 * 16  # The trace's needs.
    assert query("histogram_quantile(0.5, sum by (le) (heliostat_tor_retarget_seconds_bucket))")[0] >= 0.01

    rig.kill("collector:1")
    wait_until(lambda: query('ALERTS{alertname="HeliostatNodeDown", instance="collector:1"}'))


def test_every_query_of_the_dashboard_gives_figures(rig, query):
    dashboard = json.loads(DASHBOARD.read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel.get("targets", [])]
    (job,) = [variable for variable in dashboard["templating"]["list"] if variable["name"] == "job"]
    queries.append(re.fullmatch(r"label_values\((\w+), job\)", job["query"])[1])
    waiting = {text.replace("$job", "heliostat").replace("$__rate_interval", "5m") for text in queries}
    assert len(waiting) > 20
    wait_until(lambda: query("sum(up)") == [len(rig.pids)])
    # A query that Prometheus refuses gives None, and one with a wrong name or label no series.
    with flooding(rig), contextlib.suppress(AssertionError):
        def answered():
            waiting.difference_update([text for text in waiting if any(map(math.isfinite, query(text) or []))])
            return not waiting

        wait_until(answered)
    assert waiting == set()


def test_each_alert_links_to_a_task_in_the_installed_manual():
    for alert in ALERTS.read_text().split("- alert: ")[1:]:
        page, anchor = re.search(r"runbook_url: file:///usr/share/doc/heliostat/(\S+)#(\S+)", alert).groups()
        headings = re.findall(r"(?m)^#+ (.*)", (ROOT / page).read_text())
        assert anchor in [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings], alert


def test_a_drained_spine_that_is_silent_fails_no_scrape_of_a_controller(heliostat, rig, query):
    heliostat("drain", "--spine", 7)
    rig.signal("switch:7", signal.SIGSTOP)
    wait_until(lambda: query('max_over_time(up{instance="switch:7"}[5s])') == [0])
    wait_until(lambda: query('min_over_time(up{role="controller"}[4s])') == [1] * 3
               and query("min_over_time(heliostat_cluster_healthy[4s])") == [1] * 3)
    rig.signal("switch:6", signal.SIGSTOP)
    wait_until(lambda: query("heliostat_cluster_healthy") == [0] * 3)


def test_a_voter_that_is_added_later_is_scraped(heliostat, rig, query):
    wait_until(lambda: query("sum(up)") == [len(rig.pids)])
    rig.start("controller:3")
    heliostat("replica", "add", 3)
    wait_until(lambda: query('heliostat_controller_trusted{instance="controller:3"}') == [1])
    assert query('ALERTS{alertname="HeliostatNodeDown", instance="controller:4"}') == []


def hosts_sum(rig, name):
    return sum(rig.metric(node, name) for node in rig.nodes if node.startswith("tor:"))


def test_held_bytes_are_what_the_buffers_hold(rig, binary, tmp_path):
    """Each sender is offered more than its buffer in every frame. Bytes on their way do not count."""
    rows = "".join(f"0,{src},0,{120 * 10**11},120000000\n" for src in range(1, 16))
    (tmp_path / "flood.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    with subprocess.Popen([binary, "replay", "flood.csv"], cwd=tmp_path) as replay:
        try:
            wait_until(lambda: hosts_sum(rig, "dropped_bytes_total") > 0)
            held = [hosts_sum(rig, "tor_held_bytes") for _ in range(10)]
        finally:
            replay.kill()
    assert 0 < max(held) <= 16 * 128 * 2**20
    wait_until(lambda: hosts_sum(rig, "tor_held_bytes") == 0)


def test_a_second_circuit_for_a_pair_that_needs_one_is_no_retarget(heliostat, rig, binary, tmp_path):
    heliostat("schedule", "pause")
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,duration_us\n0,0,1,{120 * 10**10},120000000\n")
    with subprocess.Popen([binary, "replay", "t.csv"], cwd=tmp_path) as replay:
        try:
            wait_until(lambda: hosts_sum(rig, "accepted_bytes_total") > 10**9)
            for circuits, spine in enumerate([6, 7], 1):
                heliostat("schedule", "pin", spine, 0, 1)
                wait_until(lambda: hosts_sum(rig, "tor_circuits") == circuits)
            assert hosts_sum(rig, "tor_retarget_seconds_count") <= 1
        finally:
            replay.kill()


def test_a_gateway_serves_metrics_where_the_targets_say(heliostat, binary, tmp_path):
    write_inputs(tmp_path, 1)
    (tmp_path / "hosts").write_text("\n".join(f"127.99.{os.getpid() % 256}.{number}" for number in range(1, 5)))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--gateways", 2)
    targets = json.loads(heliostat("cluster", "prometheus", "--targets").stdout)
    (address,) = next(group["targets"] for group in targets if group["labels"]["instance"] == "gateway:0")
    token = (tmp_path / "heliostat-cluster" / "credentials" / "viewer.token").read_text().strip()
    request = Request(f"http://{address}/metrics", headers={"Authorization": f"Bearer {token}"})
    with subprocess.Popen([binary, "gateway", "--id", "0"], cwd=tmp_path) as gateway:
        try:
            text = wait_until(lambda: fetch(request))
        finally:
            gateway.kill()
    assert "heliostat_net_unreached_peers 8" in text
    promtool("check", "metrics", text=text)


def test_the_alert_rules_fire_when_they_should():
    promtool("check", "rules", ALERTS)
    promtool("test", "rules", ROOT / "tests" / "e2e" / "alerts_test.yml")
