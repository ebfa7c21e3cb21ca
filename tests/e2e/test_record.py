"""A record is whole, or says that it is not."""

import csv
import json
import os
import signal
import subprocess
import time

import pytest
from live_support import kept_promises, pids, wait_until, write_inputs


@pytest.fixture
def start(local, binary, tmp_path):
    """Starts a command beside a running cluster, in the background."""
    write_inputs(tmp_path, 2)
    children = []

    def run(*words):
        children.append(subprocess.Popen([binary, *map(str, words)], cwd=tmp_path, stdout=subprocess.DEVNULL))
        return children[-1]

    yield run
    for child in children:
        child.kill()
        child.wait()


def test_replays_and_gathers_that_wait_their_turn_do_not_mix(start, tmp_path):
    total = write_inputs(tmp_path, 1)
    first = round(time.time() + 3, 3)
    commands = []
    for out, at in ("a", first), ("b", first + 4):
        commands.append(start("cluster", "gather", "t.csv", "--at", at, "--out", out))
        commands.append(start("replay", "t.csv", "--at", at))
        wait_until(lambda: time.time() > first)
    assert [command.wait() for command in commands] == [0] * 4
    for out in "ab":
        summary = kept_promises(tmp_path / out)
        assert summary["bytes"]["accepted"] == total
        assert summary["score"]["never_met"] < summary["score"]["needs_timed"] / 2


@pytest.mark.parametrize("victim, cause", [("feeder", "the feed of tor:0"), ("tor:0", "tor:0 did not run")])
def test_a_stopped_feeder_or_host_spoils_the_record(heliostat, local, start, tmp_path, victim, cause):
    at = round(time.time() + 3, 3)
    gather = start("cluster", "gather", "t.csv", "--at", at, "--out", "r")
    feeder = start("replay", "t.csv", "--at", at)
    pid = feeder.pid if victim == "feeder" else pids(local)[victim]
    wait_until(lambda: time.time() > at + 0.3)
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.8)
    os.kill(pid, signal.SIGCONT)
    assert gather.wait() == 1
    summary = kept_promises(tmp_path / "r")
    assert not summary["complete"]
    assert any(warning.startswith("the record is incomplete: " + cause) for warning in summary["warnings"])
    assert summary["score"]["never_met"] is None
    assert "The record is incomplete, so there is no score." in (tmp_path / "r/report.html").read_text()
    score = ["score", "t.csv", "r/circuits.csv", "--fabric", "f.toml"]
    assert heliostat(*score, status=1).stdout == ""
    assert json.loads(heliostat(*score, "--to-ms", 260).stdout)["needs_timed"] == 16


def test_a_flood_of_flows_is_recorded_whole(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes\n" + "0,0,1,200000\n" * 200_000)
    heliostat("rehearse", "--trace", "t.csv", "--tors", 16, "--out", "r")
    summary = kept_promises(tmp_path / "r")
    assert summary["warnings"] == []
    assert summary["flows"]["unfinished"] == 0
    with (tmp_path / "r/flows.csv").open() as file:
        assert sum(row["completion_us"] != "" for row in csv.DictReader(file)) == 200_000


def test_a_burst_of_huge_rows_is_dropped_at_once(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + f"0,0,1,{10**16},1\n" * 400)
    summary = json.loads(heliostat("rehearse", "--trace", "t.csv", "--tors", 16, "--out", "r", "--json").stdout)
    counts = summary["bytes"]
    assert counts["delivered"] + counts["dropped"]["buffer_overflow"] == 400 * 10**16
    assert 0 < counts["delivered"] < 2 * summary["setup"]["buffer_bytes"]
    worst = json.loads((tmp_path / "r/charts.json").read_text())["worst_tors"][0]
    assert (worst["tor"], worst["accepted_bytes"]) == (0, 400 * 10**16)
    assert worst["dropped_bytes"] > 399 * 10**16


def one_row(folder, name, gigabytes, seconds, start_us=0):
    row = f"{start_us},1,9,{gigabytes * 10**9},{int(seconds * 1e6)}\n"
    (folder / name).write_text("start_us,src,dst,bytes,duration_us\n" + row)


def replay_beside(binary, folder, *words):
    return subprocess.Popen([binary, "replay", *map(str, words), "--json"], cwd=folder, stdout=subprocess.PIPE)


def test_two_replays_with_one_start_are_counted_apart(local, start, binary, tmp_path):
    one_row(tmp_path, "1.csv", 1, 1)
    one_row(tmp_path, "7.csv", 7, 1)
    at = round(time.time() + 3, 3)
    gather = start("cluster", "gather", "7.csv", "--at", at, "--out", "r")
    replays = [replay_beside(binary, tmp_path, name, "--at", at) for name in ["1.csv", "7.csv"]]
    told = [json.loads(replay.communicate()[0]) for replay in replays]
    assert [(each["accepted"], each["refused"]) for each in told] == [(10**9, 0), (7 * 10**9, 0)]
    assert gather.wait() == 1
    summary = json.loads((tmp_path / "r/summary.json").read_text())
    assert (summary["bytes"]["accepted"], summary["broken_promises"]) == (8 * 10**9, [])
    assert "more than one replay with this --at" in " ".join(summary["warnings"])


def test_a_replay_of_other_rows_with_the_same_bytes_spoils_the_record(start, tmp_path):
    one_row(tmp_path, "new.csv", 1, 0.1)
    (tmp_path / "old.csv").write_text((tmp_path / "new.csv").read_text().replace(",1,9,", ",1,8,"))
    at = round(time.time() + 3, 3)
    gather = start("cluster", "gather", "new.csv", "--at", at, "--out", "r")
    start("replay", "old.csv", "--at", at)
    assert gather.wait() == 1
    assert "another trace was replayed to tor:0" in " ".join(kept_promises(tmp_path / "r")["warnings"])


@pytest.mark.parametrize("record", [[], ["--out", "r"]])
def test_bytes_that_a_paused_host_takes_after_the_last_row_are_not_refused(local, binary, tmp_path, record):
    one_row(tmp_path, "6.csv", 6, 1)
    at = round(time.time() + 3, 3)
    replay = replay_beside(binary, tmp_path, "6.csv", "--at", at, *record)
    wait_until(lambda: time.time() > at + 0.2)
    os.kill(pids(local)["tor:0"], signal.SIGSTOP)
    time.sleep(1.5)
    os.kill(pids(local)["tor:0"], signal.SIGCONT)
    told = json.loads(replay.communicate()[0])
    counts = told["bytes"] if record else told
    assert (counts["accepted"], counts["refused"]) == (6 * 10**9, 0)


def test_a_recording_names_earlier_drains_and_outlives_a_replay_that_fails(heliostat, local, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n1000,0,1,2500000000,200000\n")
    heliostat("drain", "--spine", 5)
    heliostat("replay", "t.csv", "--out", "r")
    assert "drained at the start: spine 5" in kept_promises(tmp_path / "r")["warnings"]
    assert "drained" in heliostat("crosscheck", "--trace", "t.csv", "--results", "r", status=2).stderr
    earlier = {file.name: file.read_bytes() for file in (tmp_path / "r").iterdir()}
    heliostat("down")
    heliostat("replay", "t.csv", "--out", "r", status=1)
    assert {file.name: file.read_bytes() for file in (tmp_path / "r").iterdir()} == earlier


def test_each_replay_has_its_own_fullest_buffer(heliostat, local, tmp_path):
    """The first burst overflows, and the second fills the buffer in part, between two polls."""
    peaks = []
    for size in [10**10, 10**8, 0]:
        burst = f"105000,0,1,{size},100\n" if size else ""
        (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,duration_us\n0,2,3,1000,300000\n{burst}")
        heliostat("replay", "t.csv", "--out", "r")
        peaks.append(json.loads((tmp_path / "r/summary.json").read_text())["peak_buffer_bytes"])
    assert peaks[0] > peaks[1] > 10**6 > peaks[2]


def test_a_recording_names_a_pause_and_a_drain_that_come_during_it(heliostat, start, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n1000,0,1,100000000000,8000000\n")
    replay = start("replay", "t.csv", "--out", "r")
    show = ["schedule", "show", "--json"]
    wait_until(lambda: any(each["lit"] for each in json.loads(heliostat(*show).stdout)["spines"]))
    heliostat("schedule", "pause")
    heliostat("drain", "--spine", 5)
    time.sleep(0.5)
    heliostat("schedule", "resume")
    assert replay.wait() == 0
    assert {"automatic planning was paused for part of the run", "drained during the run: spine 5"} <= set(
        kept_promises(tmp_path / "r")["warnings"])
    assert "drained" in heliostat("crosscheck", "--trace", "t.csv", "--results", "r", status=2).stderr


def test_a_recording_that_was_held_up_names_the_drain_and_policy_of_that_time(heliostat, start, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n1000,0,1,50000000000,4000000\n")
    settings = heliostat("fabric", "show", "heliostat-cluster/fabric.toml").stdout
    replay = start("replay", "t.csv", "--out", "r")
    show = ["schedule", "show", "--json"]
    wait_until(lambda: any(each["lit"] for each in json.loads(heliostat(*show).stdout)["spines"]))
    replay.send_signal(signal.SIGSTOP)
    for policy in ["greedy", "adaptive"]:
        (tmp_path / "new.toml").write_text(settings.replace('policy = "adaptive"', f'policy = "{policy}"'))
        heliostat("fabric", "apply", "new.toml")
    heliostat("drain", "--spine", 5)
    heliostat("undrain", "--spine", 5)
    replay.send_signal(signal.SIGCONT)
    replay.wait()
    setup = json.loads((tmp_path / "r/summary.json").read_text())["setup"]
    assert (setup["policy"], setup["drained_later"]) == ("adaptive, greedy, adaptive", ["spine 5"])


def test_a_recording_says_how_many_changes_the_leader_no_longer_had(heliostat, start, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n1000,0,1,25000000000,2000000\n")
    settings = heliostat("fabric", "show", "heliostat-cluster/fabric.toml").stdout
    replay = start("replay", "t.csv", "--out", "r")
    show = ["schedule", "show", "--json"]
    wait_until(lambda: any(each["lit"] for each in json.loads(heliostat(*show).stdout)["spines"]))
    replay.send_signal(signal.SIGSTOP)
    for policy in ["helios", "adaptive"] + ["greedy", "adaptive"] * 32:
        (tmp_path / "new.toml").write_text(settings.replace('policy = "adaptive"', f'policy = "{policy}"'))
        heliostat("fabric", "apply", "new.toml")
    replay.send_signal(signal.SIGCONT)
    replay.wait()
    warnings = json.loads((tmp_path / "r/summary.json").read_text())["warnings"]
    assert any(each.startswith("2 changes of drains or settings were missed") for each in warnings), warnings


def test_a_recording_names_drains_and_policies_that_last_under_a_second(heliostat, start, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n1000,0,1,150000000000,12000000\n")
    settings = heliostat("fabric", "show", "heliostat-cluster/fabric.toml").stdout
    replay = start("replay", "t.csv", "--out", "r")
    show = ["schedule", "show", "--json"]
    wait_until(lambda: any(each["lit"] for each in json.loads(heliostat(*show).stdout)["spines"]))
    for policy in ["greedy", "none", "helios", "adaptive"]:
        (tmp_path / "new.toml").write_text(settings.replace('policy = "adaptive"', f'policy = "{policy}"'))
        heliostat("fabric", "apply", "new.toml")
        time.sleep(0.3)
    heliostat("drain", "--spine", 5)
    time.sleep(0.3)
    heliostat("undrain", "--spine", 5)
    assert replay.wait() == 0
    setup = kept_promises(tmp_path / "r")["setup"]
    assert (setup["policy"], setup["drained_later"]) == ("adaptive, greedy, none, helios, adaptive", ["spine 5"])
