"""No client, however busy or careless, keeps another out."""

import gzip
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from live_support import alive, wait_until
from operator_support import connect, schedule
from test_access import REPLICAS, await_code, issue

pytestmark = pytest.mark.cores(4)  # A burst keeps three replicas busy, beside its sender.


def send(rig, stack, holder, line, body="", length=None, node="controller:0"):
    """Opens a connection, and sends a request without waiting for the answer."""
    link = stack.enter_context(socket.create_connection(("127.0.0.1", rig.nodes[node]["http_port"]), timeout=60))
    link.sendall(f"{line} HTTP/1.1\r\nAuthorization: Bearer {rig.token(holder)}\r\n"
                 f"Content-Length: {length or len(body)}\r\n\r\n{body}".encode())
    return link


def answer(link):
    with link.makefile("rb") as stream:
        return stream.read()


def test_calls_whose_clients_have_left_give_up_their_places(rig):
    plan = schedule(connect(6, [0, 7]))
    line = f"POST /v1/schedule?at={int(time.time()) + 3600}&request_id=41"
    threads = Path(f"/proc/{rig.pids['controller:0']}/task")
    rig.curl("/v1/status")
    before = len(list(threads.iterdir()))
    with ExitStack() as stack:
        for repeat in range(90):
            send(rig, stack, "operator", line, plan, node=REPLICAS[repeat % 3])
        wait_until(lambda: len(list(threads.iterdir())) >= before + 30)
        rig.status_when(lambda status: status["schedule_steps_left"] == 1)
        rig.heliostat("history")
        rig.heliostat("schedule", "pause")
    wait_until(lambda: len(list(threads.iterdir())) < before + 15, 60)
    assert rig.post("/v1/schedule", schedule()).code == 200


def test_a_client_that_closes_its_end_after_the_request_is_answered(rig):
    with ExitStack() as stack:
        link = send(rig, stack, "operator", "POST /v1/pause")
        link.shutdown(socket.SHUT_WR)
        assert b'"outcome"' in answer(link)


def test_one_tokens_uploads_hold_up_no_other_and_end_with_it(rig):
    issue(rig, "bot")
    with ExitStack() as stack:
        uploads = []
        while len(uploads) < 64:
            uploads.append(send(rig, stack, "bot", "POST /v1/schedule", "{", length=1000))
            time.sleep(0.1 if len(uploads) > 40 else 0)
        wait_until(lambda: rig.post("/v1/pause", holder="bot").code == 429)
        assert rig.post("/v1/credentials/revoke?name=bot").code == 200
        await_code(rig, "bot", 401)
        assert {answer(link) for link in uploads} == {b""}


def test_a_viewers_burst_within_the_limits_is_served(rig):
    with ExitStack() as stack:
        links = [send(rig, stack, "viewer", "GET /v1/history", node=node) for _ in range(48) for node in REPLICAS]
        rig.heliostat("schedule", "pause")
        assert {answer(link)[9:12] for link in links} == {b"200"}


def test_a_fabric_body_is_held_to_the_limits_of_a_file(rig, tmp_path):
    deep = ("a." * 150 + '",".') * 400 + "a = 1\n"
    assert "200 dots" in rig.post("/v1/fabric", deep).body["error"]
    assert subprocess.run([rig.binary, "fabric", "check", tmp_path / "body"]).returncode == 2
    (tmp_path / "packed").write_bytes(gzip.compress(b"#" * (17 << 20)))
    assert "16 MiB" in rig.curl("/v1/fabric", "--data-binary", "@packed").body["error"]
    assert alive(rig.pids["controller:0"])
