"""Notices from a file, from the command line and over HTTP, and the job schedulers' credential."""

import csv
import json
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from conftest import ROOT
from live_support import SMALL_FABRIC, kept_promises, wait_until
from test_credentials import keep_only
from test_http_api import open_request

HEADER = "start_us,src,dst,bytes,duration_us\n"
LINK_BYTES_PER_US = 12_000
HOUR_US = 3_600_000_000
# A circuit is lit only shortly before its traffic, so a long dark time leaves a busy machine time to see it.
# Without relays, the only circuits are those that the notices earn.
SLOW_OPTICS = SMALL_FABRIC.replace("[demand_aware]\n", "[data_plane]\nrelay_over_circuits = false\n"
                                   "[demand_aware]\nreconfiguration_us = 500000\n")


def row(start_us, src, dst, duration_us=100_000):
    return f"{start_us},{src},{dst},{LINK_BYTES_PER_US * duration_us},{duration_us}\n"


def write_phases(folder, starts_us, early_us):
    """In each phase every ToR sends to a new partner, so that only a notice can tell which."""
    rows = [(start, row(start, src, (src + 1 + phase) % 16)) for phase, start in enumerate(starts_us)
            for src in range(16)]
    (folder / "f.toml").write_text(SMALL_FABRIC)
    (folder / "t.csv").write_text(HEADER + "".join(text for _, text in rows))
    (folder / "n.csv").write_text("notice_us," + HEADER + "".join(f"{at - early_us},{text}" for at, text in rows))


def rehearsed(heliostat, *args, out="r"):
    return json.loads(heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", out, "--json",
                                *args).stdout)


def test_a_rehearsal_with_notices_is_ready_and_the_same_on_any_threads(heliostat, tmp_path):
    write_phases(tmp_path, [200_000, 400_000, 600_000], 50_000)
    one, four = (rehearsed(heliostat, "--notices", "n.csv", "--threads", threads) for threads in [1, 4])
    assert one["digest"] == four["digest"]
    assert one["notices"] == {"told": 48, "lost": 0}
    assert one["score"]["ready_share"] == 1
    assert rehearsed(heliostat)["score"]["ready_share"] == 0


def test_notices_in_the_log_do_not_shift_a_recorded_schedule(heliostat, tmp_path):
    heliostat("trace", "generate", "training", "--tors", 32, "--seconds", 2, "--notices", "n.csv", "--out", "t.csv")
    heliostat("trace", "generate", "training", "--tors", 32, "--seconds", 2, "--notices", "other.csv", "--seed", 7,
              "--out", "unused.csv")

    def lit_at(out, *args):
        heliostat("rehearse", "--trace", "t.csv", "--tors", 32, "--out", out, *args)
        with open(tmp_path / out / "circuits.csv") as file:
            return sorted([each[key] for key in ("spine", "src", "dst", "up_us", "down_us")]
                          for each in csv.DictReader(file))

    recorded = lit_at("r", "--notices", "n.csv")
    assert len(recorded) > 1000
    assert lit_at("plain", "--schedule", "r/schedule.jsonl") == recorded
    assert lit_at("told", "--schedule", "r/schedule.jsonl", "--notices", "other.csv") == recorded


@pytest.mark.parametrize("replicas", [1, 5])
@pytest.mark.parametrize("seed", range(1, 11))
def test_dense_notices_do_not_shift_a_recorded_schedule(heliostat, tmp_path, seed, replicas):
    """Bug 345."""
    heliostat("trace", "generate", "squeeze", "--tors", 32, "--seconds", 1, "--seed", seed, "--out", "t.csv")
    header, *rows = (tmp_path / "t.csv").read_text().splitlines()
    told = [f"{int(row.split(',')[0]) - 60_000},{row}" for row in rows[1::2]
            if int(row.split(",")[0]) > 60_000 and "*" not in row]
    (tmp_path / "n.csv").write_text("\n".join([f"notice_us,{header}", *told, ""]))
    (tmp_path / "f.toml").write_text(f"tors = 32\nconsensus.replicas = {replicas}\n")
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--notices", "n.csv", "--out", "r")
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--schedule", "r/schedule.jsonl", "--out", "again")
    first, again = (sorted((tmp_path / out / "circuits.csv").read_text().splitlines()) for out in ("r", "again"))
    assert first == again


def test_nothing_moves_before_the_notice_is_told(heliostat, tmp_path):
    write_phases(tmp_path, [200_000], 6_000)
    rehearsed(heliostat, "--notices", "n.csv")
    with open(tmp_path / "r" / "circuits.csv") as file:
        first = min(float(circuit["up_us"]) for circuit in csv.DictReader(file))
    assert 194_000 + 10_000 <= first < 200_000 + 10_000


def test_idle_time_is_skipped_around_notices(heliostat, tmp_path):
    write_phases(tmp_path, [HOUR_US, 2 * HOUR_US], HOUR_US)
    with open(tmp_path / "n.csv", "a") as file:
        file.write(f"0,{row(HOUR_US // 2, 0, 9)}{HOUR_US * 3 // 2},{row(HOUR_US // 4, 0, 9)}")
    summary = rehearsed(heliostat, "--notices", "n.csv")
    assert summary["idle_ms_skipped"] > 7_000_000
    assert (summary["notices"]["told"], summary["score"]["ready_share"]) == (34, 1)
    with open(tmp_path / "r" / "circuits.csv") as file:
        (lit,) = [float(each["up_us"]) for each in csv.DictReader(file) if (each["src"], each["dst"]) == ("0", "9")]
    assert HOUR_US // 2 - 100_000 < lit < HOUR_US // 2


def test_compare_and_capacity_take_notices(heliostat, tmp_path):
    write_phases(tmp_path, [100_000, 230_000], 50_000)
    common = ["--trace", "t.csv", "--fabric", "f.toml", "--policy", "adaptive"]
    heliostat("compare", *common, "none", "--notices", "n.csv", "--out", "c")
    assert json.loads((tmp_path / "c" / "1" / "summary.json").read_text())["score"]["ready_share"] == 1
    # Unscaled, these notices would be too small for any circuit.
    for name in ["t.csv", "n.csv"]:
        (tmp_path / name).write_text((tmp_path / name).read_text().replace("1200000000", "12000000"))
    (tmp_path / "f.toml").write_text("buffer_mib = 16\n" + SMALL_FABRIC)
    plain, told = (json.loads(heliostat("capacity", *common, *more, "--json").stdout)["candidates"][0]["scale"]
                   for more in [[], ["--notices", "n.csv"]])
    assert told > 1.1 * plain


@pytest.mark.parametrize("command", ["run --trace t.csv --fabric f.toml --out r", "replay t.csv --out r",
                                     "replay t.csv"])
def test_live_runs_send_their_notices(heliostat, request, tmp_path, command):
    if command.startswith("replay"):
        request.getfixturevalue("local")
    write_phases(tmp_path, [500_000], 400_000)
    (tmp_path / "t.csv").write_text(HEADER + row(0, 1, 9, 2_000_000))
    summary = json.loads(heliostat(*command.split(), "--notices", "n.csv", "--json").stdout)
    assert summary["notices"] == {"told": 16, "lost": 0}
    if "--out" in command:
        kept_promises(tmp_path / "r")
    if command.startswith("replay"):
        job = json.loads(heliostat("notices", "ready", "--job", "trace", "--json", status=1).stdout)
        assert job["wrong"] + job["late"] == 16


@pytest.fixture
def slow_rig(request, monkeypatch):
    monkeypatch.setattr("live_support.SMALL_FABRIC", SLOW_OPTICS)
    return request.getfixturevalue("rig")


def ask(rig, job, **options):
    return rig.curl(f"/v1/notices/ready?job={job}", holder="scheduler", **options)


def test_notices_outlive_the_leader_and_the_replica_that_took_them(slow_rig):
    rig = slow_rig
    leader = f"controller:{rig.healthy()['leader']}"
    other = next(name for name in ["controller:0", "controller:1"] if name != leader)
    for job, src in [("kept", 1), ("gone", 2)]:
        sent = rig.post(f"/v1/notices?job={job}", HEADER + row(7_000_000, src, 9 + src, 20_000_000), node=leader,
                        holder="scheduler")
        assert (sent.code, sent.body["accepted"], sent.body["replicas"]) == (200, 1, 2)
    assert rig.json("notices", "withdraw", "--job", "gone")["withdrawn"] == 1
    rig.kill(leader)
    ready = rig.json("notices", "ready", "--job", "kept", "--wait", 60)
    assert (ready["state"], ready["circuits_lit"]) == ("ready", 1)
    assert {circuit[1:] for circuit in rig.circuits("lit")} == {(1, 10)}
    assert ask(rig, "gone", node=other).body["state"] == "idle"
    assert ask(rig, "never", node=other).body["state"] == "unknown"


def test_a_circuit_that_another_job_fills_does_not_make_a_job_ready(slow_rig):
    rig = slow_rig
    rig.healthy()
    rig.heliostat("schedule", "pin", 6, 1, 5)
    for job in ["first", "second"]:
        assert rig.post(f"/v1/notices?job={job}", HEADER + row(2_000_000, 1, 10, 20_000_000)).code == 200
    wait_until(lambda: (7, 1, 10) in rig.circuits("lit"))
    answer = ask(rig, "second").body
    assert answer["state"] != "ready"
    assert answer["circuits_lit"] == 0


def test_jobs_that_need_more_circuits_than_there_are_spines_are_not_all_ready(slow_rig):
    rig, jobs = slow_rig, ["first", "second", "third"]
    rig.healthy()
    for job in jobs:
        assert rig.post(f"/v1/notices?job={job}", HEADER + row(2_000_000, 1, 10, 20_000_000)).code == 200
    wait_until(lambda: {(6, 1, 10), (7, 1, 10)} <= rig.circuits("lit"))
    wait_until(lambda: all(ask(rig, job).body["state"] != "early" for job in jobs))
    assert not all(ask(rig, job).body["state"] == "ready" for job in jobs)


def test_jobs_send_at_once_and_each_has_its_own_quota(rig, tmp_path):
    (tmp_path / "full.csv").write_text(HEADER + f"{HOUR_US},0,1,9,1\n" * 1_000_000)
    assert rig.json("notices", "send", "full.csv", "--job", "full")["accepted"] == 1_000_000
    refused = rig.post("/v1/notices?job=full", HEADER + row(HOUR_US, 0, 1) * 2000, holder="scheduler")
    assert (refused.code, refused.body["outcome"], refused.body["accepted"]) == (429, "refused", 0)
    assert "1000000" in rig.heliostat("notices", "send", "body", "--job", "full", status=1).stderr

    def send(number):
        return rig.curl(f"/v1/notices?job=j{number // 2}&request_id=7", "--data-binary", "@body", holder="scheduler",
                        node=f"controller:{number % 3}")

    with ThreadPoolExecutor(16) as pool:
        assert {(reply.code, reply.body["accepted"]) for reply in pool.map(send, range(48))} == {(200, 2000)}
    assert {ask(rig, f"j{number}").body["notices_ahead"] for number in range(24)} == {2000}
    replaced = rig.post(f"/v1/notices?job=full&replace=true&at={time.time() + 600}", HEADER + row(0, 0, 1)).body
    assert (replaced["withdrawn"], replaced["accepted"]) == (1_000_000, 1)
    assert ask(rig, "full").body["state"] == "early"


def test_a_job_whose_requests_stall_keeps_no_other_out(rig):
    def stalled(job):
        head = f"Authorization: Bearer {rig.token('scheduler')}\r\nContent-Length: 9\r\nExpect: 100-continue"
        return open_request(held, rig, f"POST /v1/notices?job={job} HTTP/1.1\r\n{head}\r\n\r\n").recv(1000)

    with ExitStack() as held:
        assert all(stalled("a").startswith(b"HTTP/1.1 100") for _ in range(8))
        assert ask(rig, "a") == (429, {"error": "this job has 8 requests in progress"})
        assert ask(rig, "b").code == 200
        for number in range(248):
            wait_until(lambda: stalled(f"j{number}").startswith(b"HTTP/1.1 100"))
        assert ask(rig, "c") == (429, {"error": "this token's jobs have 256 requests in progress"})
        assert rig.post("/v1/pause").code == 200
    wait_until(lambda: ask(rig, "a").code == 200)


def test_bad_requests_are_named_and_have_no_effect(rig):
    good = HEADER + row(HOUR_US, 0, 1)
    for query, body, code, cause in [
        ("", good, 400, "job is missing"),
        ("job=a/b", good, 400, "no name for a job"),
        ("job=a", good + row(0, 0, 16), 400, "body:3: dst: there is no ToR 16"),
        ("job=a", "", 400, "body"),
        ("job=a&at=5", good, 400, "Unix time"),
        ("job=a", good + " " * (8 << 20), 413, "8 MiB"),
    ]:
        reply = rig.post(f"/v1/notices?{query}", body, holder="scheduler")
        assert reply.code == code and cause in reply.body["error"], reply
    assert ask(rig, "a").body["state"] == "unknown"
    rig.kill("controller:1", "controller:2")
    assert "leads" in wait_until(lambda: (reply := ask(rig, "a")).code == 503 and reply).body["text"]
    unsure = rig.post("/v1/notices?job=a", good, holder="scheduler")
    assert (unsure.code, unsure.body["outcome"]) == (503, "unknown")
    assert f"Repeat it with request id {unsure.body['request_id']}" in unsure.body["text"]
    rig.kill("controller:0")
    assert "no controller replica answers" in rig.heliostat("notices", "send", "body", "--job", "a", status=1).stderr


def test_the_schedulers_credential_does_nothing_else(rig, heliostat, tmp_path):
    routes = re.findall(r"(GET|POST) (/[^ ,]+)", rig.curl("/none").body["error"])
    assert len(routes) > 10
    routes.remove(("GET", "/healthz"))  # It needs no token, and tells the scheduler no more than anyone.
    routes.remove(("GET", "/v1/proof"))  # Likewise.
    assert set(rig.curl("/healthz", holder="scheduler").body) == {"healthy"}
    for method, path in routes:
        notices = path.startswith("/v1/notices")
        (tmp_path / "body").write_text("" if path.endswith("withdraw") else HEADER)
        call = [path + "?job=a" * notices, *(["--data-binary", "@body"] if method == "POST" else [])]
        assert rig.curl(*call, holder="scheduler").code == (200 if notices else 403), path
        if notices:
            assert [rig.curl(*call, holder=other).code for other in ["viewer", None]] == [403, 401]

    share = keep_only(rig.folder, tmp_path / "scheduler", "scheduler.pem")
    heliostat("notices", "send", "t.csv", "--job", "a", "--cluster", share)
    for command in ["status", "schedule pause", "cluster restart tor", "ping 0 1", "replay t.csv"]:
        assert "needs permission" in heliostat(*command.split(), "--cluster", share, status=2).stderr


def test_a_folder_of_0_3_0_gets_a_token_while_it_runs(heliostat, rig):
    for key in ["scheduler.token", "scheduler.pem", "viewer.pem", "feeder.pem"]:
        (rig.folder / "credentials" / key).unlink()
    heliostat("notices", "token")
    old = rig.token("scheduler")
    assert rig.post("/v1/notices?job=a", HEADER + row(HOUR_US, 0, 1), holder="scheduler").code == 200
    assert rig.curl("/v1/status", holder="scheduler").code == 403
    heliostat("notices", "token")
    assert rig.token("scheduler") == old
    heliostat("notices", "token", "--replace")
    (rig.folder / "credentials" / "old.token").write_text(old)
    assert rig.curl("/v1/notices/ready?job=a", holder="old").code == 401
    assert ask(rig, "a").body["notices_ahead"] == 1


def test_the_example_announces_its_phases_and_finds_them_ready(slow_rig):
    rig = slow_rig
    leader = rig.healthy()["leader"]
    alive, dead = f"controller:{leader}", f"controller:{(leader + 1) % 3}"
    rig.kill(dead)
    done = subprocess.run(
        [sys.executable, ROOT / "examples" / "training_loop.py", "--url", rig.url(dead), rig.url(alive),
         "--credentials", rig.folder / "credentials", "--tors", "3", "4", "5", "--compute-s", "2"],
        capture_output=True, text=True, timeout=60, check=True)
    assert done.stdout == "step 0: ready\nstep 1: ready\n", done.stderr
    assert {(3, 5), (4, 3), (5, 4)} <= {circuit[1:] for circuit in rig.circuits("lit")}
    assert ask(rig, "example", node=alive).body["state"] == "idle"


def test_the_example_repeats_a_call_elsewhere_if_a_replica_has_no_leader(tmp_path):
    posts = []

    class Replicas(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(503 if self.path.startswith("/cut-off/") else 200)
            self.end_headers()
            self.wfile.write(b'{"state": "ready"}')

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            posts.append(self.path)
            self.do_GET()

    (tmp_path / "scheduler.token").write_text("token")
    with HTTPServer(("127.0.0.1", 0), Replicas) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        urls = [f"http://127.0.0.1:{server.server_port}/{name}" for name in ["cut-off", "sound"]]
        done = subprocess.run(
            [sys.executable, ROOT / "examples" / "training_loop.py", "--url", *urls, "--credentials", tmp_path,
             "--tors", "3", "4", "--compute-s", "0"], capture_output=True, text=True, timeout=60, check=True)
        server.shutdown()
    assert done.stdout == "step 0: ready\nstep 1: ready\n", done.stderr
    assert "request_id=" in posts[0] and posts[1] == posts[0].replace("cut-off", "sound")


@pytest.mark.parametrize("fault", ["pause", "restart"])
def test_a_replica_that_missed_notices_leads_with_them(rig, tmp_path, fault):
    leader = f"controller:{rig.healthy()['leader']}"
    absent, other = (name for name in ["controller:0", "controller:1", "controller:2"] if name != leader)
    (tmp_path / "n.csv").write_text(HEADER + row(HOUR_US, 1, 9) + row(HOUR_US, 2, 9))
    rig.json("notices", "send", "n.csv", "--job", "gone")
    rig.signal(absent, signal.SIGSTOP)
    assert rig.json("notices", "send", "n.csv", "--job", "kept")["replicas"] == 2
    rig.json("notices", "withdraw", "--job", "gone")
    if fault == "restart":
        rig.kill(absent)
        rig.start(absent)
    rig.signal(absent, signal.SIGCONT)
    wait_until(lambda: 'source="job:kept"' in rig.curl("/metrics", node=absent, holder="viewer").body)
    rig.healthy()
    for name in [other, leader]:
        rig.heliostat("replica", "remove", name.removeprefix("controller:"))
    rig.status_when(lambda status: f"controller:{status['leader']}" == absent)
    assert [rig.json("notices", "withdraw", "--job", job)["withdrawn"] for job in ["kept", "gone"]] == [2, 0]


def test_notices_and_their_request_ids_outlive_restarts(rig, tmp_path):
    (tmp_path / "n.csv").write_text(HEADER + row(HOUR_US, 1, 9) * 3000)
    send = ["notices", "send", "n.csv", "--job", "a"]
    withdrawal = rig.json("notices", "withdraw", "--job", "a")["request_id"]
    replacement = rig.json(*send, "--replace")["request_id"]
    rig.json(*send)
    replicas = ["controller:0", "controller:1", "controller:2"]
    rig.kill(*replicas)
    for name in replicas:
        rig.start(name)
    rig.healthy()
    assert ask(rig, "a").body["notices_ahead"] == 6000
    assert rig.json(*send, "--replace", "--request-id", replacement)["accepted"] == 3000
    assert rig.json("notices", "withdraw", "--job", "a", "--request-id", withdrawal)["withdrawn"] == 0
    assert ask(rig, "a").body["notices_ahead"] == 6000
