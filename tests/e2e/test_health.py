"""`status`, the API and the metrics give one verdict, and it is bad whenever something is broken."""

import json
import re
import signal
import socket
import ssl
import threading
from contextlib import suppress

import pytest
from live_support import wait_until, write_inputs

ISOLATE, HEAL = signal.SIGRTMIN + 1, signal.SIGRTMIN + 2


def kinds_in_metrics(rig, node):
    text = rig.curl("/metrics", node=node, holder="viewer").body
    kinds = set(re.findall(r'^heliostat_cluster_troubles{kind="(\w+)"} [1-9]', text, re.MULTILINE))
    assert f"\nheliostat_cluster_healthy {int(not kinds)}\n" in text
    return kinds


def all_say(rig, kind, node="controller:0"):
    status = rig.status_when(lambda status: kind in status["trouble_kinds"])
    rig.heliostat("status", "--check", status=1)
    for path in ["/v1/status", "/v1/live"]:
        wait_until(lambda: kind in rig.curl(path, node=node).body["trouble_kinds"])
    wait_until(lambda: kind in kinds_in_metrics(rig, node))
    assert rig.curl("/healthz", node=node, holder=None) == (503, {"healthy": False})
    return status


def test_every_node_that_is_cut_off_shows_everywhere(rig):
    follower = f"controller:{(rig.healthy()['leader'] + 1) % 3}"
    cases = {
        "cut_off": ["switch:0", "switch:1", "switch:3", "switch:4"],
        "not_serving": ["switch:6", "switch:7"],
        "out_of_step": [follower],
        "stale": ["tor:1"],
    }
    for kind, nodes in cases.items():
        for node in nodes:
            rig.signal(node, ISOLATE)
        all_say(rig, kind)
        rig.status_when(lambda status: all(node in " ".join(status["troubles"]) for node in nodes))
        for node in nodes:
            rig.signal(node, HEAL)
        rig.healthy()
    wait_until(lambda: kinds_in_metrics(rig, "controller:0") == set())
    wait_until(lambda: rig.curl("/healthz", holder=None).code == 200)


def test_a_dead_or_hung_tor_host_is_missing(rig):
    rig.kill("tor:2")
    rig.signal("tor:3", signal.SIGSTOP)
    assert {"tor:2 (ToRs 8-11)", "tor:3 (ToRs 12-15)"} <= set(all_say(rig, "missing")["missing"])


def test_the_first_question_after_drops_hears_of_them(rig, heliostat, tmp_path):
    rows = "".join(f"0,{src},0,50000000000,1000000\n" for src in range(1, 16))
    (tmp_path / "flood.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    heliostat("replay", "flood.csv")
    live = rig.curl("/v1/live").body
    dropped, delivered = (sum(live["bytes"][fate].values()) for fate in ["dropped", "delivered"])
    assert not live["healthy"] and live["drops"]["share"] == pytest.approx(dropped / (dropped + delivered))
    assert "drops" in rig.json("status")["trouble_kinds"]


def serve_as_0_4_0(listener, identity):
    """Makes the handshake only with a client that offers wire version 6."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(identity)
    no_application_protocol = bytes([21, 3, 3, 0, 2, 2, 120])
    with suppress(OSError):
        while True:
            with listener.accept()[0] as peer, suppress(OSError):
                if peer.recv(1, socket.MSG_PEEK) == b"?":  # 0.3.0 has no Unix sockets, and hangs up.
                    continue
                if b"heliostat/6/" in peer.recv(4096, socket.MSG_PEEK):
                    context.wrap_socket(peer, server_side=True).close()
                else:
                    peer.recv(4096)
                    peer.sendall(no_application_protocol)


def listen_on(port):
    """None while a thread of the killed process still holds it."""
    with suppress(OSError):
        return socket.create_server(("127.0.0.1", port))


def test_a_process_of_another_version_is_named_with_the_step_to_take(rig, heliostat):
    rig.kill("switch:0")
    with wait_until(lambda: listen_on(rig.nodes["switch:0"]["port"])) as listener:
        identity = rig.folder / "credentials" / "switch-0.pem"
        threading.Thread(target=serve_as_0_4_0, args=(listener, identity), daemon=True).start()
        status = rig.status_when(lambda status: status["other_version"])
        assert status["other_version"] == {"release": "Heliostat 0.4.0", "nodes": ["switch:0"]}
        assert "switch:0" not in status["missing"] and "`heliostat down`" in status["troubles"][0]
        assert "1 process runs Heliostat 0.4.0" in heliostat("cluster", "restart", status=1).stderr
        listener.shutdown(socket.SHUT_RDWR)


def test_the_steps_of_a_summary_time_only_the_needs_of_its_score(heliostat, tmp_path):
    heliostat("trace", "generate", "training", "--tors", 32, "--seconds", 10, "--seed", 3, "--out", "t.csv")
    heliostat("rehearse", "--trace", "t.csv", "--tors", 32, "--out", "r")
    summary = json.loads((tmp_path / "r" / "summary.json").read_text())
    planning = summary["retarget_steps"]["report_and_plan"]
    assert 0 < planning["count"] <= 1.02 * summary["score"]["needs_timed"]
    assert planning["p99_ms"] <= summary["score"]["max_ms"]


@pytest.mark.parametrize("command", [["up", "--tors", 8], ["cluster", "init", "hosts", "--tors", 8]])
@pytest.mark.parametrize("name", ["credentials/ca.pem", "credentials/operator.token", "fabric.toml", "machines/a"])
def test_a_new_cluster_replaces_no_file(heliostat, tmp_path, command, name):
    (tmp_path / "hosts").write_text("".join(f"127.0.0.{number}\n" for number in range(1, 9)))
    own = tmp_path / "c" / name
    own.parent.mkdir(parents=True)
    own.write_text("# Mine.\n")
    before = sorted((tmp_path / "c").rglob("*"))
    assert "a new cluster would replace this" in heliostat(*command, "--cluster", "c", status=2).stderr
    assert own.read_text() == "# Mine.\n" and sorted((tmp_path / "c").rglob("*")) == before


def test_a_new_cluster_keeps_the_fabric_file_that_it_was_given(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    text = "# Mine.\n" + (tmp_path / "f.toml").read_text()
    (tmp_path / "fabric.toml").write_text(text)
    heliostat("up", "--fabric", "fabric.toml", "--cluster", ".")
    heliostat("down", "--cluster", ".")
    assert (tmp_path / "fabric.toml").read_text() == text
