"""Reservations through each interface. tests/sim/reservations_test.cpp has their rules."""

import contextlib
import socket
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from live_support import SMALL_FABRIC, wait_until

PAIRS = "src,dst,gbps\n0,1,200\n"
EXAMPLE = Path(__file__).parents[2] / "examples" / "reserve_job.py"
DONE = (200, b'{"outcome": "done", "reservations": []}')


class CircuitsLost(AssertionError):
    pass


@pytest.fixture(autouse=True)
def own_temporary_folder(monkeypatch, tmp_path):
    """The example takes all that have its job's name and its temporary folder for steps of one job."""
    monkeypatch.setenv("TMPDIR", str(tmp_path))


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


def run_example_against(answer, tmp_path):
    """`answer` gives a mock replica's status and body, from the method and path of each request so far."""
    requests = []

    class Replica(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            requests.append(f"{self.command} {self.path.partition('?')[0]}")
            status, body = answer(requests)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    (tmp_path / "token").write_text("token")
    with HTTPServer(("127.0.0.1", 0), Replica) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        subprocess.run([sys.executable, EXAMPLE, "--url", f"http://127.0.0.1:{server.server_port}", "--token-file",
                        tmp_path / "token", "--job", "ring", "--tors", "0", "1", "--", "true"], timeout=60, check=True)
        server.shutdown()
    return requests


def test_the_example_releases_what_it_made_though_it_began_in_an_outage(tmp_path):
    requests = run_example_against(lambda so_far: DONE if so_far[1:] else (503, b'{"outcome": "refused"}'), tmp_path)
    assert requests[-1] == "POST /v1/reservations/release"


@pytest.mark.parametrize("refused", range(4))
def test_the_example_repeats_whichever_request_is_told_to_slow_down(tmp_path, refused):
    """Bug 3277."""
    slow_down = (429, b'{"error": "too many requests; slow down"}')
    requests = run_example_against(lambda so_far: slow_down if len(so_far) == refused + 1 else DONE, tmp_path)
    usual = ["GET /v1/reservations", "POST /v1/reservations", "GET /v1/reservations", "POST /v1/reservations/release"]
    assert requests == usual[:refused + 1] + usual[refused:]


class Step:
    """A run of the example under the job "ring". It renews too seldom to mend what another step has done."""

    def __init__(self, rig, tors, *options):
        self.process = subprocess.Popen(
            [sys.executable, EXAMPLE, "--url", rig.url(), "--token-file", rig.folder / "credentials/operator.token",
             "--job", "ring", "--ttl", "3600", "--tors", *map(str, tors), *map(str, options), "--", "sh", "-c",
             "echo began; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def runs(self):
        return self.process.stdout.readline() == "began\n"

    def end(self):
        self.process.stdin.close()
        return self.process.wait()


@pytest.fixture
def patient(start):
    """A cluster whose switches stay in service on a starved machine, so that no request is refused by chance."""
    rig = start(SMALL_FABRIC + "quiet_after_ms = 2500\nlease_ms = 3000\n", "--no-restart")
    rig.healthy()
    return rig


@pytest.fixture
def step(patient):
    with contextlib.ExitStack() as stack:
        def begin(tors, *options):
            made = Step(patient, tors, *options)
            stack.enter_context(made.process)
            return made

        yield begin


def held(rig):
    """The priority of the job "ring" and its pairs' rates, or None."""
    [job] = rig.json("reservation", "list")["reservations"]
    return None if job["ended"] else (job["priority"], {(p["src"], p["dst"]): p["gbps"] for p in job["pairs"]})


def both_ways(one, other, gbps=100):
    return {(one, other): gbps, (other, one): gbps}


def test_a_step_adds_to_its_jobs_reservation_and_takes_back_only_that(patient, step):
    """Bug 3187."""
    first = step([0, 1], "--priority", 5, "--gbps", 33.33333)
    assert first.runs()
    alone = (5, both_ways(0, 1, 33.333))
    for tors, options, together in [
        ([2, 3], [], (5, alone[1] | both_ways(2, 3))),
        ([0, 1], ["--gbps", 10], alone),
        ([0, 1], ["--gbps", 200, "--priority", 9], (9, both_ways(0, 1, 200))),
    ]:
        second = step(tors, *options)
        assert second.runs() and held(patient) == together
        assert second.end() == 0 and held(patient) == alone
    unfitting = step([0, 2], "--gbps", 200, "--priority", 9)
    assert not unfitting.runs() and unfitting.end() == 1 and held(patient) == alone
    assert first.end() == 0 and held(patient) is None


@pytest.mark.parametrize("tors", [[0, 1], [2, 3]])
def test_a_step_keeps_its_circuits_when_an_earlier_one_ends(patient, step, tors):
    first = step([0, 1], "--priority", 5)
    assert first.runs()
    second = step(tors, "--priority", 2)
    assert second.runs()
    assert first.end() == 0 and held(patient) == (2, both_ways(*tors))
    assert second.end() == 0 and held(patient) is None


def test_a_job_that_was_killed_and_begins_again_keeps_nothing_of_its_first_run(patient, step):
    """Bug 3308."""
    killed = step([0, 1], "--priority", 9)
    assert killed.runs()
    killed.process.kill()
    killed.end()
    again = step([2, 3])
    assert again.runs() and held(patient) == (0, both_ways(2, 3))
    assert again.end() == 0 and held(patient) is None


def test_a_killed_step_takes_nothing_from_a_later_reservation(patient, step):
    """Bug 3314."""
    killed = step([0, 1], "--gbps", 200)
    assert killed.runs()
    killed.process.kill()
    killed.end()
    assert patient.post("/v1/reservations?job=ring&ttl=7200&priority=3", PAIRS).code == 200
    later = step([2, 3])
    assert later.runs() and later.end() == 0 and held(patient) == (3, {(0, 1): 200})


def test_the_last_step_to_end_takes_back_what_a_killed_one_added(patient, step):
    """Bug 3316."""
    killed = step([0, 1], "--priority", 9)
    assert killed.runs()
    last = step([2, 3], "--ttl", 7200)
    assert last.runs()
    killed.process.kill()
    killed.end()
    assert last.end() == 0 and held(patient) is None


def test_steps_that_begin_and_end_together_all_have_their_circuits(patient, step):
    steps = [step([tor, tor + 1]) for tor in range(0, 8, 2)]
    assert all(each.runs() for each in steps)
    assert held(patient) == (0, {(tor, tor ^ 1): 100 for tor in range(8)})
    for each in steps:
        each.process.stdin.close()
    assert [each.end() for each in steps] == [0] * 4 and held(patient) is None


def test_steps_leave_a_reservation_that_was_made_for_them_as_it_was(patient, step):
    assert patient.post("/v1/reservations?job=ring&ttl=600&priority=3", PAIRS).code == 200
    first = step([0, 1], "--gbps", 200)
    assert first.runs()
    second = step([2, 3])
    assert second.runs() and held(patient) == (3, both_ways(0, 1, 200) | both_ways(2, 3))
    assert first.end() == 0 and second.end() == 0 and held(patient) == (3, {(0, 1): 200})


@pytest.mark.parametrize("tors", [[2, 3], pytest.param([0, 1], marks=pytest.mark.xfail(
    strict=True, raises=CircuitsLost, reason="bug 3240: nothing shows that a step elsewhere needs the same pairs"))])
def test_a_step_keeps_its_circuits_when_one_on_another_machine_ends(patient, step, monkeypatch, tmp_path, tors):
    first = step([0, 1])
    assert first.runs()
    (tmp_path / "elsewhere").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "elsewhere"))
    assert step(tors).runs() and first.end() == 0
    if held(patient) is None:
        raise CircuitsLost
    assert held(patient)[1].items() >= both_ways(*tors).items()


def test_the_example_says_so_if_a_higher_priority_took_its_circuits_for_a_while(patient, tmp_path):
    (tmp_path / "pairs.csv").write_text(PAIRS)
    heliostat = f"{patient.binary} reservation"
    rival = f"{heliostat} make urgent pairs.csv --ttl 600 --priority 9 && {heliostat} release urgent"
    step = [sys.executable, EXAMPLE, "--url", patient.url(), "--token-file",
            patient.folder / "credentials/operator.token", "--job", "ring", "--ttl", "3600", "--tors", "0", "1",
            "--", "sh", "-c"]
    calm, evicted = (subprocess.run([*step, command], cwd=tmp_path, capture_output=True, text=True, check=True)
                     for command in ["true", rival])
    assert calm.stderr == ""
    assert "the job has lost circuits: its reservation ended, as" in evicted.stderr and "urgent" in evicted.stderr
