"""Reservations through each interface. tests/sim/reservations_test.cpp has their rules."""

import socket
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from live_support import wait_until

PAIRS = "src,dst,gbps\n0,1,200\n"
EXAMPLE = Path(__file__).parents[2] / "examples" / "reserve_job.py"


def granted(ask):
    """A starved switch may be out of service for a moment, and a job that needs it is then rightly refused."""
    return wait_until(lambda: (reply := ask()).code != 503 and reply)


def test_a_reserver_changes_only_its_own_reservations(rig, heliostat, tmp_path):
    for name in ["ana", "bo"]:
        heliostat("credential", "issue", name, "--kind", "reserver", "--out", rig.folder / f"credentials/{name}.token")
    made = granted(lambda: rig.post("/v1/reservations?job=a&ttl=600", PAIRS, holder="ana"))
    assert made.body["reservation"]["pairs"] == [{"src": 0, "dst": 1, "gbps": 200, "spines": [6, 7]}]
    assert rig.circuits("committed") == {(6, 0, 1), (7, 0, 1)}
    status = rig.status_when(lambda now: now["reservations"])
    assert [(each["job"], each["owner"], each["circuits"]) for each in status["reservations"]] == [("a", "ana", 2)]

    for holder in ["viewer", "scheduler"]:
        assert rig.post("/v1/reservations?job=b&ttl=600", PAIRS, holder=holder).code == 403
    assert rig.post("/v1/pause", holder="ana").code == 403
    assert rig.post("/v1/reservations/release?job=a", holder="bo").body["reason"] == "credential"
    (tmp_path / "pairs.csv").write_text(PAIRS)
    as_bo = ["--token-file", rig.folder / "credentials/bo.token"]
    assert rig.json("reservation", "release", "a", *as_bo, status=2)["reason"] == "credential"
    assert rig.json("reservation", "make", "b", "pairs.csv", "--ttl", 600, *as_bo, status=1)["reason"] == "no_port"
    assert granted(lambda: rig.post("/v1/reservations?job=b&ttl=600&priority=1", PAIRS, holder="bo")).code == 200
    heliostat("reservation", "make", "b", "pairs.csv", "--ttl", 900, "--priority", 1, *as_bo)
    assert "ended, as job b, of priority 1, took its place" in heliostat("reservation", "list").stdout
    heliostat("reservation", "release", "b")
    assert rig.curl("/v1/reservations", holder="bo").body["reservations"][-1]["ended"] == "operator released it"


def test_bad_input_is_named_and_reserves_nothing(rig):
    for query, body, words in [
        ("job=a", PAIRS, "ttl is missing"),
        ("job=a&ttl=0", PAIRS, "ttl must be"),
        ("job=a&ttl=9&priority=-1", PAIRS, "priority must be"),
        ("job=%3Cb%3E&ttl=9", PAIRS, "no name for a job"),
        ("job=a&ttl=9", "src,dst,gbps\n", "lists no pair"),
        ("job=a&ttl=9", PAIRS + "0,1,50\n", "body:3: an earlier row"),
        ("job=a&ttl=9", PAIRS + "2,2,50\n", "to itself"),
        ("job=a&ttl=9", PAIRS + "2,9999,50\n", "body:3: dst"),
        ("job=a&ttl=9", PAIRS + "2,3,0\n", "above 0"),
    ]:
        reply = rig.post("/v1/reservations?" + query, body)
        assert reply.code == 400 and words in reply.body["error"], reply
    assert rig.json("reservation", "list") == {"reservations": []}


def test_the_example_holds_circuits_while_its_command_runs(rig, heliostat, tmp_path):
    heliostat("credential", "issue", "slurm", "--kind", "reserver", "--out", "slurm.token")
    command = [sys.executable, EXAMPLE, "--url", rig.url(), "--token-file", "slurm.token", "--job", "ring", "--tors",
               "0", "1", "2", "--", rig.binary, "reservation", "list"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True)
    assert done.stdout.splitlines()[1].split()[:4] == ["ring", "slurm", "0", "3"]
    assert rig.json("reservation", "list")["reservations"][0]["ended"] == "slurm released it"


def test_the_example_passes_over_a_silent_replica_and_releases_only_what_it_made(rig, tmp_path):
    def ended():
        return rig.json("reservation", "list")["reservations"][0]["ended"]

    step = [sys.executable, EXAMPLE, "--token-file", rig.folder / "credentials/operator.token", "--job", "ring",
            "--ttl", "30", "--tors", "0", "1", "2"]
    with socket.create_server(("127.0.0.1", 0)) as silent:
        urls = ["--url", f"http://127.0.0.1:{silent.getsockname()[1]}", "--url", rig.url(), "--url", rig.url()]
        with subprocess.Popen([*step, *urls, "--", "sh", "-c", "touch began; exec sleep 600"], cwd=tmp_path) as first:
            try:
                wait_until((tmp_path / "began").exists)
                second = subprocess.run([*step, "--url", rig.url(), "--gbps", "900", "--", "true"], check=False)
                assert second.returncode == 1 and not ended()
                subprocess.run([*step, "--url", rig.url(), "--ttl", "3", "--", "true"], check=True)
                assert rig.json("reservation", "list")["reservations"][0]["ttl_s"] > 3
            finally:
                first.terminate()
    assert first.returncode == 143 and ended() == "operator released it"


def test_the_example_releases_what_it_made_though_it_began_in_an_outage(tmp_path):
    paths = []

    class Replica(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(200 if paths else 503)
            self.end_headers()
            self.wfile.write(b'{"outcome": "done", "reservations": []}' if paths else b'{"outcome": "refused"}')
            paths.append(self.path.partition("?")[0])

        do_POST = do_GET

    (tmp_path / "token").write_text("token")
    with HTTPServer(("127.0.0.1", 0), Replica) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        subprocess.run([sys.executable, EXAMPLE, "--url", f"http://127.0.0.1:{server.server_port}", "--token-file",
                        tmp_path / "token", "--job", "ring", "--tors", "0", "1", "--", "true"], timeout=60, check=True)
        server.shutdown()
    assert paths[-1] == "/v1/reservations/release"
