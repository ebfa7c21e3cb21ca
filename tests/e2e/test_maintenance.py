"""Drains, new settings and growth. Spines 0 to 2 are static, 3 to 5 are rotors, and 6 and 7 are demand-aware."""

import json
import subprocess
from contextlib import contextmanager

import pytest
from live_support import SMALL_FABRIC, kept_promises, wait_until


def write_load(folder, seconds, tors=range(16), gbps=160):
    """Hot spots that move four times a second, and need circuits, rotors and static spines."""
    rows = [
        f"{step * 250_000},{src},{tors[(index + 1 + step % (len(tors) - 1)) % len(tors)]},{gbps * 31_250_000},250000\n"
        for step in range(int(4 * seconds))
        for index, src in enumerate(tors)
        if index % 4 == step % 4
    ]
    (folder / "load.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))


@contextmanager
def load(rig):
    command = [rig.binary, "replay", "load.csv"]
    with subprocess.Popen(command, cwd=rig.folder.parent, stdout=subprocess.DEVNULL) as replay:
        try:
            wait_until(lambda: rig.circuits("lit"))
            yield
            assert replay.poll() is None, "the load ended first"
        finally:
            replay.kill()


def total(rig, name):
    return sum(rig.metric(node, name) or 0 for node in rig.nodes if node.startswith(("tor:", "switch:")))


def test_drained_spines_are_switched_off_under_load_and_nothing_is_lost(heliostat, rig, tmp_path):
    write_load(tmp_path, 120, gbps=80)
    with load(rig):
        assert "safe to switch off" in heliostat("drain", "--spine", 0).stdout
        assert rig.post("/v1/drain?spine=4").code == 200
        heliostat("drain", "--spine", 6)
        rig.kill("switch:0", "switch:4", "switch:6")
        status = rig.healthy()
        assert [(drain["spine"], drain["safe"]) for drain in status["drains"]] == [(0, True), (4, True), (6, True)]
        assert "safe to switch off: spine 0, spine 4, spine 6" in heliostat("status", "--check").stdout

        leader = f"controller:{status['leader']}"
        for name in "switch:0", "switch:4", "switch:6":
            rig.start(name)
        rig.kill(leader)
        rig.start(leader)
        rig.status_when(lambda now: now["healthy"] and now["switches"][0]["serving"])
        before = rig.circuits("committed")
        assert {spine for spine, _, _ in wait_until(lambda: rig.circuits("committed") - before)} == {7}
        assert total(rig, "delivered_bytes_total") > 0
        assert total(rig, "dropped_bytes_total") == 0

        assert rig.post("/v1/undrain?spine=6").code == 200
        heliostat("drain", "--spine", 7)
        wait_until(lambda: {spine for spine, _, _ in rig.circuits("lit")} == {6})


def test_a_replay_is_recorded_while_a_drained_spine_is_off(heliostat, rig, tmp_path):
    heliostat("drain", "--spine", 1)
    rig.kill("switch:1")
    heliostat("replay", "t.csv", "--out", "r")
    counts = kept_promises(tmp_path / "r")["bytes"]
    assert counts["delivered"] == counts["accepted"] > 0


def test_a_host_whose_tors_are_drained_may_be_off_and_bad_drains_are_refused(heliostat, rig):
    last = max(int(name[4:]) for name in rig.nodes if name.startswith("tor:"))
    for tor in range(16 * last // (last + 1), 16):
        heliostat("drain", "--tor", tor)
    rig.kill(f"tor:{last}")
    assert all(drain["safe"] for drain in rig.healthy()["drains"])
    assert "name a spine" in heliostat("drain", status=2).stderr
    assert "no spine 8" in heliostat("drain", "--spine", 8, status=2).stderr
    assert rig.post("/v1/drain?tor=16").code == 400
    assert rig.post("/v1/drain?tor=1", holder="viewer").code == 403
    replies = [rig.post(f"/v1/drain?spine={spine}") for spine in range(6)]
    assert (replies[0].code, replies[-1].code) == (200, 400)
    assert "no static or rotor path" in json.dumps(replies[-1].body)
    assert rig.healthy()["unreachable_pairs"] == 0


@pytest.fixture
def rehearse(heliostat, tmp_path):
    def run(*entries, fabric=SMALL_FABRIC):
        (tmp_path / "f.toml").write_text(fabric)
        (tmp_path / "faults.toml").write_text(
            "".join(f'[[fault]]\nat_ms = {at}\naction = "{action}"\n{what}\n' for at, action, what in entries)
        )
        heliostat("rehearse", "--trace", "load.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
        return kept_promises(tmp_path / "r")

    return run


@pytest.mark.parametrize("spine", [0, 4, 6])
def test_a_rehearsed_drain_saves_what_switching_off_would_lose(rehearse, tmp_path, spine):
    write_load(tmp_path, 1.5, gbps=320)
    off = (1100, "isolate", f'target = "switch:{spine}"')
    assert sum(rehearse(off)["bytes"]["dropped"].values()) > 0
    write_load(tmp_path, 1.5, gbps=160)
    summary = rehearse((100, "drain", f"spine = {spine}"), off)
    assert summary["drains"][0]["done_ms"] < 1100
    assert sum(summary["bytes"]["dropped"].values()) == 0


@pytest.mark.parametrize("undrain_ms", [702, 716, 730])
def test_an_undrain_does_not_overtake_its_drain_during_an_election(rehearse, tmp_path, undrain_ms):
    (tmp_path / "load.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,22000000000,2000000\n")
    summary = rehearse((700, "kill", 'target = "leader"'), (701, "drain", "spine = 48"),
                       (undrain_ms, "undrain", "spine = 48"),
                       fabric="tors = 8\nconsensus.replicas = 3\ndemand_aware.spines = 1\n")
    assert [drain["outcome"] for drain in summary["drains"]][-1] == "done"
    assert summary["score"]["direct_share"] > 0.9


@pytest.mark.parametrize("kind", ["static", "rotor"])
def test_nothing_passes_through_drained_tors_or_ports(rehearse, tmp_path, kind):
    other = "rotor" if kind == "static" else "static"
    fabric = f"tors = 16\n[{kind}]\nspines = 6\n[{other}]\nspines = 0\n[demand_aware]\nspines = 1\n"
    write_load(tmp_path, 1.5, tors=range(12), gbps=115)
    off = (1100, "isolate", 'target = "tor:15"')
    assert sum(rehearse(off, fabric=fabric)["bytes"]["dropped"].values()) > 0
    drains = [(100, "drain", f"tor = {tor}") for tor in range(12, 16)] + [(100, "drain", "spine = 1\ntor = 3")]
    summary = rehearse(*drains, off, fabric=fabric)
    assert all(drain["done_ms"] < 1100 for drain in summary["drains"])
    assert summary["bytes"]["dropped"] == rehearse(*drains, fabric=fabric)["bytes"]["dropped"]
    assert {cause for cause, lost in summary["bytes"]["dropped"].items() if lost} <= {"buffer_overflow"}
    if kind == "static":
        # Without those relays, all routes from ToR 1 to 7 share one link, which overflows until their circuit is lit.
        write_load(tmp_path, 1.5, tors=range(12), gbps=99)
        assert sum(rehearse(off, fabric=fabric)["bytes"]["dropped"].values()) > 0
        summary = rehearse(*drains, off, fabric=fabric)
    assert sum(summary["bytes"]["dropped"].values()) == 0


def test_a_new_policy_needs_no_restart_and_outlasts_one(heliostat, rig, tmp_path):
    write_load(tmp_path, 120, gbps=80)
    with load(rig):
        assert rig.post("/v1/fabric", SMALL_FABRIC + '[planner]\npolicy = "none"\n').code == 200
        frozen = rig.circuits("committed")
        leader = f"controller:{rig.healthy()['leader']}"
        rig.kill(leader)
        rig.start(leader)
        rig.status_when(lambda now: now["healthy"] and {each["policy"] for each in now["replicas"]} == {"none"})
        assert rig.circuits("committed") == frozen

        for policy in "greedy", "adaptive":
            (tmp_path / "next.toml").write_text(SMALL_FABRIC + f'[planner]\npolicy = "{policy}"\n')
            heliostat("fabric", "apply", "next.toml")
            before = rig.circuits("committed")
            wait_until(lambda: rig.circuits("committed") - before)
            status = rig.healthy()
            assert (status["policy"], status["unused_settings"]) == (policy, {})

    (tmp_path / "next.toml").write_text(SMALL_FABRIC + 'lease_ms = 2000\n[planner]\npolicy = "none"\n')
    assert "control.lease_ms from 1000 to 2000" in heliostat("fabric", "apply", "next.toml", status=2).stderr
    assert rig.post("/v1/fabric", "policy = 3").code == 400
    assert rig.healthy()["policy"] == "adaptive"


def test_a_cluster_grows_and_keeps_its_log_pins_and_credentials(heliostat, rig, tmp_path):
    heliostat("schedule", "pin", 6, 0, 15)
    heliostat("drain", "--spine", 7, "--tor", 2)
    token, epoch = rig.token("operator"), rig.healthy()["epoch"]
    (tmp_path / "next.toml").write_text(SMALL_FABRIC.replace("tors = 16", "tors = 24"))
    assert "stop the whole cluster" in rig.post("/v1/fabric", (tmp_path / "next.toml").read_text()).body["text"]
    heliostat("fabric", "apply", "next.toml")

    status = rig.healthy()
    assert (status["tors"], status["pins"], len(status["drains"])) == (24, 1, 1)
    assert status["epoch"] > epoch and rig.token("operator") == token
    assert rig.post("/v1/pin?spine=6&src=23&dst=1").code == 200
    assert rig.circuits("lit") == {(6, 0, 15), (6, 23, 1)}
    heliostat("ping", 23, 1, "--via", "direct")
    heliostat("ping", 2, 20, "--via", "static")
    assert "cannot shrink" in heliostat("fabric", "apply", "f.toml", status=2).stderr
