"""The HTTP API through curl, and what it turns away."""

import signal
import socket
import stat
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from live_support import wait_until
from operator_support import Rig, connect, schedule


def outcome(reply):
    return reply.code, reply.body["outcome"]


def test_every_replica_serves_the_whole_api(rig):
    for index in range(3):
        here = {"node": f"controller:{index}"}
        assert outcome(rig.post("/v1/schedule", schedule(connect(6, [index, 9])), **here)) == (200, "done")
        assert outcome(rig.post(f"/v1/pin?spine=7&src={index}&dst=8", **here)) == (200, "done")
        wiring = rig.curl("/v1/schedule", holder="viewer", **here).body
        assert wiring == rig.json("schedule", "show")
        assert [spine["lit"] for spine in wiring["spines"]] == [[[index, 9]], [[index, 8]]]
        assert "pinned" in rig.curl(f"/v1/explain?src={index}&dst=8", holder="viewer", **here).body["text"]
        assert rig.post(f"/v1/unpin?spine=7&src={index}&dst=8", **here).code == 200
        for path, paused in [("/v1/resume", False), ("/v1/pause", True), ("/v1/resume", False)]:
            assert rig.post(path, **here).code == 200
            status = wait_until(lambda: (seen := rig.curl("/v1/status", **here).body)["healthy"] and seen)
            assert (status["planning_paused"], status["pins"]) == (paused, 0)
    assert list(status) == list(rig.json("status"))


def test_a_schedule_is_read_as_the_command_reads_it(rig):
    saved = "\ufeff" + schedule(connect(6, [0, 1])).replace("\n", "\r\n") + " " * 100_000
    assert outcome(rig.post("/v1/schedule?keep_planning=true", saved)) == (200, "done")
    assert not rig.healthy()["planning_paused"]
    assert rig.curl("/v1/schedule", "-H", "Transfer-Encoding: chunked", "--data-binary", "@body").code == 200
    assert rig.circuits("lit") == {(6, 0, 1)}


def test_outcomes_have_status_codes_and_a_repeat_takes_effect_once(rig):
    plan = schedule(connect(6, [0, 1]))
    rig.signal("switch:6", signal.SIGSTOP)
    assert outcome(rig.post("/v1/schedule?timeout=3&request_id=41", plan)) == (202, "committed")
    rig.signal("switch:6", signal.SIGCONT)
    assert outcome(rig.post("/v1/schedule?request_id=41", plan, node="controller:1")) == (200, "done")

    with ThreadPoolExecutor() as pool:
        slow = pool.submit(rig.post, "/v1/schedule", schedule(connect(6, [0, 5], at_us=100_000_000)))
        rig.status_when(lambda status: status["schedule_steps_left"] == 1)
        rig.post("/v1/schedule", schedule(connect(6, [0, 2])))
        assert outcome(slow.result()) == (409, "replaced")
    assert outcome(rig.post("/v1/schedule?request_id=41", plan)) == (200, "done")
    rig.post("/v1/pin?spine=6&src=0&dst=2")
    assert outcome(rig.post("/v1/schedule", plan)) == (400, "invalid")

    rig.kill("controller:1", "controller:2")
    rig.status_when(lambda status: status["leader"] is None)
    assert outcome(rig.post("/v1/schedule", schedule())) == (503, "refused")
    code, wiring = rig.curl("/v1/schedule")
    assert (code, wiring["spines"][0]["lit"]) == (503, [[0, 2]])
    wait_until(lambda: rig.curl("/v1/status").body["missing"] == ["controller:1", "controller:2"])


def test_calls_share_connections_which_outlast_a_restart_of_the_others(rig):
    def connections_ended():
        lines = rig.curl("/metrics", node="controller:1").body.splitlines()
        return next(line for line in lines if line.startswith("heliostat_net_broken_total"))

    def two_calls_end_no_connection():
        before = connections_ended()
        assert [rig.post(path).code for path in ("/v1/pause", "/v1/resume")] == [200, 200]
        return connections_ended() == before

    wait_until(two_calls_end_no_connection)
    rig.kill("controller:1", "controller:2")
    wait_until(lambda: outcome(rig.post("/v1/pause?timeout=2")) == (503, "refused"))
    rig.start("controller:1")
    rig.start("controller:2")
    rig.healthy()
    assert outcome(rig.post("/v1/pause")) == (200, "done")


def test_a_request_in_hand_does_not_hold_up_a_restart(heliostat, local, binary):
    rig = Rig(heliostat, binary, local)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(rig.post, "/v1/schedule", schedule(connect(6, [0, 5], at_us=3_600_000_000)))
        rig.status_when(lambda status: status["schedule_steps_left"] == 1)
        heliostat("cluster", "restart", "controller:0")
        assert waiting.result().code == 0
    wait_until(lambda: rig.curl("/v1/status").body["schedule_steps_left"] == 1)  # Only a leader knows.


def test_mistakes_are_named_and_change_nothing(rig):
    for reply, code, cause in [
        (rig.post("/v1/schedule", schedule(connect(6, [0, 1]), connect(7, [0, 16]))), 400, "body:3"),
        (rig.post("/v1/schedule"), 400, "body:1"),
        (rig.post("/v1/schedule?keep_planning=yes", schedule()), 400, "true or false"),
        (rig.post("/v1/pin?spine=6&src=0"), 400, "dst is missing"),
        (rig.post("/v1/pin?spine=6&src=0&dst=1&dst=2"), 400, "twice"),
        (rig.post("/v1/pin?spine=6&src=0&dst=1.5"), 400, "whole number"),
        (rig.post("/v1/pause?timeout=nan"), 400, "timeout"),
        (rig.post("/v1/pause?requestid=1"), 400, "request_id"),
        (rig.post("/v1/pause?%ff=1"), 400, "no parameter"),
        (rig.post("/v1/credentials/issue?name=x", "kind=viewer"), 400, "takes no body"),
        (rig.post("/v1/drain?spine=6", '{"tor": 3}'), 400, "takes no body"),
        (rig.post("/v1/drain?device=0&last_tor=3"), 400, "by itself"),
        (rig.post("/v1/fabric", '# Next week.tors = 16[planner]policy = "greedy"'), 400, "--data-binary"),
        (rig.curl("/v1/pause", "-H", "Transfer-Encoding: chunked", "-d", "request_id=1"), 400, "takes no body"),
        (rig.curl("/v1/history", "-X", "GET", "-d", "last=1"), 400, "takes no body"),
        (rig.curl("/v1/explain?src=0&dst=16"), 400, "no ToR 16"),
        (rig.curl("/v1/pause"), 405, "POST /v1/pause"),
        (rig.curl("/v1/status", node="tor:0"), 404, "GET /metrics"),
        (rig.curl("/v1/status", "-H", "Padding: " + "x" * 20_000), 413, "16 KiB"),
        (rig.curl("/v1/schedule", "-H", f"Content-Length: {129 << 20}", "-d", ""), 413, "128 MiB"),
    ]:
        assert reply.code == code and cause in reply.body["error"], reply
    assert rig.circuits("committed") == set()
    assert not rig.healthy()["planning_paused"]


def test_a_body_that_says_nothing_is_as_good_as_none(rig):
    assert [rig.post("/v1/pause", body).code for body in ["", "{}", "{}\n"]] == [200] * 3
    rig.healthy()
    for path, holder in [("/v1/history", "viewer"), ("/metrics", "viewer"), ("/healthz", None), ("/", None)]:
        for how in [[], ["-H", "Transfer-Encoding: chunked"], ["-H", "Expect: 100-continue"]]:
            def code(body):
                return rig.curl(path, "-X", "GET", "-d", body, *how, holder=holder).code

            assert [code(body) for body in ["{}\n", "x", "{}" + " " * 5000 + "x"]] == [200, 400, 400], (path, how)


def test_each_token_opens_only_its_own_routes(rig):
    for path in ["/v1/status", "/v1/live", "/v1/schedule", "/v1/explain?src=0&dst=1", "/metrics"]:
        assert [rig.curl(path, holder=holder).code for holder in [None, "viewer", "operator"]] == [401, 200, 200]
    for path in ["/v1/schedule", "/v1/pin", "/v1/unpin", "/v1/pause", "/v1/resume"]:
        assert [rig.post(path, holder=holder).code for holder in [None, "viewer"]] == [401, 403]
    assert rig.curl("/metrics", node="switch:0").code == 200
    for shown in ["Bearer ", "Bearer " + "0" * 64, "Basic b3A6b3A="]:
        assert rig.curl("/metrics", "-H", f"Authorization: {shown}", holder=None, node="switch:0").code == 401
    assert rig.curl("/v1/pause", "-X", "POST", "-H", "Origin: http://127.0.0.1:1").code == 403
    assert not rig.healthy()["planning_paused"]
    assert rig.curl("/v1/pause", "-X", "POST", "-H", f"Origin: {rig.url()}").code == 200


def test_tokens_stay_private(heliostat, rig):
    heliostat("down")
    printed = heliostat("up").stdout
    assert rig.url() in printed
    for name in ["credentials/viewer.token", "credentials/operator.token", "live.html"]:
        assert stat.S_IMODE((rig.folder / name).stat().st_mode) == 0o600
    public = printed + heliostat("cluster", "prometheus").stdout + rig.curl("/", holder=None).body
    public += (rig.folder / "nodes.log").read_text()
    assert rig.token("viewer") not in public and rig.token("operator") not in public


def test_a_busy_viewer_does_not_keep_an_operator_out(rig):
    # Requests that lack a parameter cost the server little, and their caller the full price.
    wait_until(lambda: rig.curl("/v1/explain?src=[1-100]", "-o", "#1.out", holder="viewer").code == 429)
    assert outcome(rig.post("/v1/pause")) == (200, "done")


def open_request(stack, rig, text, source="127.0.0.1"):
    """A connection that sends `text`, and then neither reads nor hangs up."""
    address = ("127.0.0.1", rig.nodes["controller:0"]["http_port"])
    connection = stack.enter_context(socket.create_connection(address, 60, (source, 0)))
    connection.sendall(text.encode())
    return connection


@pytest.mark.parametrize("text", ["", "GET / HT", "GET / HTTP/1.1\r\n\r\n", "POST /v1/pause HTTP/1.1\r\n\r\n"])
def test_connections_without_a_token_keep_nobody_out(rig, text):
    with ExitStack() as held:
        for _ in range(10):
            for _ in range(64):
                open_request(held, rig, text, source="127.0.0.2")
            assert outcome(rig.post("/v1/pause")) == (200, "done")
            assert rig.curl("/metrics", holder="viewer").code == 200
            assert rig.curl("/", holder=None).code == 200


def test_a_token_cannot_use_up_the_connections_of_another(rig):
    def stalled():
        head = f"Authorization: Bearer {rig.token('operator')}\r\nContent-Length: 9\r\nExpect: 100-continue"
        return open_request(held, rig, f"POST /v1/schedule HTTP/1.1\r\n{head}\r\n\r\n").recv(1000)

    with ExitStack() as held:
        for _ in range(64):
            wait_until(lambda: stalled().startswith(b"HTTP/1.1 100"))  # Until the rate allows it.
        wait_until(lambda: "64 requests in progress" in rig.post("/v1/pause").body["error"])
        assert rig.curl("/v1/status", holder="viewer").code == 200
    wait_until(lambda: rig.post("/v1/pause").code == 200)


def test_odd_requests_get_an_answer_and_change_nothing(rig):
    post = f"POST /v1/schedule HTTP/1.1\r\nAuthorization: Bearer {rig.token('operator')}\r\n"
    plan = schedule(connect(6, [0, 1]))
    for text, code, ending in [
        ("HEAD / HTTP/1.0\r\n\r\n", 200, "\r\n\r\n"),
        ("GET /%761/pause?%&=&&%4 HTTP/1.1\r\n\r\n", 405, "}\n"),
        ("nonsense\r\n\r\n", 400, "}\n"),
        (f"{post}Content-Length: {len(plan) + 1}\r\n\r\n{plan}", 400, "}\n"),
        (f"{post}Transfer-Encoding: chunked\r\n\r\n{len(plan):x}\r\n{plan}\r\n", 400, "}\n"),
        (f"{post}Transfer-Encoding: chunked\r\n\r\n{129 << 20:x}\r\n", 413, "}\n"),
    ]:
        with ExitStack() as held:
            connection = open_request(held, rig, text)
            connection.shutdown(socket.SHUT_WR)
            answer = held.enter_context(connection.makefile("rb")).read().decode()
        assert answer.startswith(f"HTTP/1.1 {code} ") and answer.endswith(ending), text
    assert rig.circuits("committed") == set()


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6 sockets")
def test_listening_beyond_loopback_means_https(heliostat, rig):
    heliostat("down")
    # This spelling of loopback counts as another address, so the test opens no port to the network.
    file = rig.folder / "cluster.toml"
    file.write_text('listen = "::ffff:127.0.0.1"\n' + file.read_text())
    assert rig.url(scheme="https") in heliostat("up").stdout

    trusting = ("--cacert", rig.folder / "credentials" / "ca.pem")
    assert rig.curl("/v1/status", *trusting, scheme="https").body["tors"] == 16
    assert rig.curl("/metrics", *trusting, scheme="https", node="tor:1", holder="viewer").code == 200
    assert rig.curl("/v1/status", *trusting, scheme="https", holder=None).code == 401
    # As load balancers ask.
    for options in [("--tls-max", "1.2"), ("--tls-max", "1.2", "-X", "OPTIONS", "--http1.0", "--no-alpn")]:
        wait_until(lambda: rig.curl("/healthz", *trusting, *options, scheme="https", holder=None).code == 200)
    weak = ("--tls-max", "1.2", "--ciphers", "ECDHE-ECDSA-AES128-SHA")
    assert rig.curl("/healthz", *trusting, *weak, scheme="https").code == 0
    assert rig.curl("/v1/status").code == 0
    assert rig.json("status")["tors"] == 16
