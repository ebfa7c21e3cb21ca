"""`cluster restart` after an edit that leaves old and new processes unable to work together."""

import shutil
import signal
import subprocess

import pytest
from live_support import SMALL_FABRIC, pids, wait_until

DUPLEX = SMALL_FABRIC.replace("spines = 2", "spines = 2\nduplex = true")
EDITS = {
    "quiet": (SMALL_FABRIC + "lease_ms = 3000\nquiet_after_ms = 2500\n", {"quiet_after_ms": 250}),
    "reports": (SMALL_FABRIC.replace("= 400", "= 2000") + "report_period_us = 500000\n",
                {"report_period_us": 10000, "stale_after_ms": 400}),
    "duplex": (DUPLEX, {"duplex": False}),
}


def play_traffic(rig, tmp_path):
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,duration_us\n0,0,5,{10**11},{100 * 10**6}\n")
    replay = subprocess.Popen([rig.binary, "replay", "t.csv"], cwd=tmp_path)
    rig.started[replay.pid] = replay
    wait_until(lambda: any(rig.curl("/v1/live").body["bytes"]["delivered"].values()))


@pytest.mark.parametrize("name", EDITS)
def test_under_traffic_nothing_restarts_until_it_is_forced(heliostat, start, tmp_path, name):
    fabric, edit = EDITS[name]
    rig = start(fabric)
    play_traffic(rig, tmp_path)
    rig.edit_fabric(**edit)
    error = heliostat("cluster", "restart", "--timeout-s", 5, status=1).stderr
    assert next(iter(edit)) in error and "--force" in error and pids(rig.folder) == rig.pids
    heliostat("cluster", "restart", "--force")
    assert not set(pids(rig.folder).values()) & set(rig.pids.values())
    heliostat("schedule", "pin", 6, 1, 2)


def test_an_idle_cluster_restarts_all_at_once(heliostat, start):
    fabric, edit = EDITS["reports"]
    rig = start(fabric)
    rig.edit_fabric(**edit)
    assert "at once" in heliostat("cluster", "restart").stdout
    rig.healthy()


def test_status_names_a_process_that_cannot_work_with_the_leader(start):
    rig = start(DUPLEX)
    rig.edit_fabric(duplex=False)
    for replica in range(3):
        rig.signal(f"controller:{replica}", signal.SIGKILL)
    rig.status_when(lambda status: any("duplex" in each and "collector:0" in each for each in status["troubles"]))


def test_duplex_removes_circuits_under_traffic_only_when_forced(heliostat, start, tmp_path):
    rig = start(SMALL_FABRIC)
    heliostat("schedule", "pause")
    heliostat("schedule", "pin", 6, 0, 5)
    play_traffic(rig, tmp_path)
    rig.edit_fabric(duplex=True)
    error = heliostat("cluster", "restart", "controller", status=1).stderr
    assert "ToR 0 to ToR 5" in error and "--force" in error and pids(rig.folder) == rig.pids
    heliostat("schedule", "pin", 6, 5, 0)
    heliostat("cluster", "restart", "controller")
    assert (6, 0, 5) in rig.circuits("lit")


def test_the_files_that_the_processes_read_decide_how_they_restart(heliostat, start):
    rig = start(SMALL_FABRIC + "quiet_after_ms = 900\n")
    shutil.copytree(rig.folder, rig.folder.parent / "desk", ignore=shutil.ignore_patterns("data", "nodes.*"))
    rig.edit_fabric(quiet_after_ms=250)
    assert "at once" in heliostat("cluster", "restart", "--cluster", "desk").stdout
    assert not heliostat("cluster", "restart", "collector:0", "--cluster", "desk").stderr


def test_nothing_restarts_while_a_share_has_missed_an_edit_or_cannot_serve(heliostat, machines):
    machines.start()
    heliostat("cluster", "wait")
    before = (machines.folder / "fabric.toml").read_text()
    cases = [("duplex = false", "duplex = true", host, "Give every machine the same file")
             for host in map(machines.host_of, ["controller:0", "controller:1"])]
    cases += [("duplex = false", "duplex = True", None, "would not come back"),
              ("tors = 16", "tors = 24", None, "another number of ToRs")]
    for old, new, missed, error in cases:
        for host in machines.hosts:
            (machines.share(host) / "fabric.toml").write_text(before if host == missed else before.replace(old, new))
        assert error in heliostat("cluster", "restart", "--timeout-s", 5, status=1).stderr


def test_new_wiring_must_leave_a_path_beside_the_drains(heliostat, start):
    rig = start(SMALL_FABRIC.replace("spines = 3\n[rotor]\nspines = 3", "spines = 2\n[rotor]\nspines = 0"))
    heliostat("drain", "--spine", 0)
    file = rig.folder / "fabric.toml"
    before = file.read_text()
    for stride, status in [(4, 1), (3, 0)]:
        wiring = [[(tor + step) % 16 for tor in range(16)] for step in (1, stride)]
        file.write_text(before.replace("[static]\n", f"[static]\nmatchings = {wiring}\n"))
        done = heliostat("cluster", "restart", "--force", status=status)
        assert ("192 pairs" in done.stderr) == (stride == 4)
    rig.healthy()


def test_other_cabling_that_puts_a_drain_over_a_pin(heliostat, start):
    rig = start(SMALL_FABRIC.replace("tors = 16", "tors = 8").replace(
        "spines = 2", 'spines = 2\nports = 4\ncabling = "pods"'))
    heliostat("drain", "--device", 2)  # On spine 7 with pods, and on spine 6 with two stages.
    heliostat("schedule", "pin", 6, 1, 0)
    rig.edit_fabric(cabling="two_stage")
    assert "would hold the pin" in heliostat("cluster", "restart", "--force", status=1).stderr

    heliostat("down")
    heliostat("up")
    rig.status_when(lambda status: "device 2, which is drained" in str(status))
    heliostat("drain", "--device", 2)
    assert (6, 1, 0) not in rig.circuits("committed")
    heliostat("backup", "b")
    heliostat("undrain", "--device", 2)
    wait_until(lambda: (6, 1, 0) in rig.circuits("committed"))

    heliostat("down")
    shutil.rmtree(rig.folder / "data")
    heliostat("up", status=1)
    heliostat("replica", "force-resume", 3, 4)
    rig.healthy()
    assert "on the backup's drained devices" in heliostat("restore", "b").stdout
    assert rig.circuits("pins") == set()


def test_a_drain_ends_once_its_device_is_a_whole_spine_with_a_pin(heliostat, start):
    pods = '\nports = 4\ncabling = "pods"'
    rig = start(SMALL_FABRIC.replace("tors = 16", "tors = 8").replace("spines = 2", "spines = 2" + pods))
    heliostat("drain", "--device", 1)
    heliostat("schedule", "pin", 7, 1, 0)
    heliostat("down")
    file = rig.folder / "fabric.toml"
    file.write_text(file.read_text().replace(pods, ""))
    heliostat("up")
    heliostat("drain", "--spine", 7)


def test_nothing_restarts_into_another_file_that_does_not_load(heliostat, machines):
    machines.start()
    heliostat("cluster", "wait")
    for node, name, text in [("controller:1", "cluster.toml", "packet_budgt = 1"), ("tor:0", "tors.toml", "[["),
                             ("switch:6", "devices.toml", "[["), ("collector:0", "credentials/collector-0.pem", "")]:
        file = machines.share(machines.host_of(node)) / name
        sound = file.read_text() if file.exists() else None
        file.write_text(text)
        refusal = heliostat("cluster", "restart", node, "--timeout-s", 5, status=1).stderr
        assert f"nothing was restarted: {node} would not come back" in refusal and name in refusal
        file.unlink() if sound is None else file.write_text(sound)
    heliostat("cluster", "wait")
