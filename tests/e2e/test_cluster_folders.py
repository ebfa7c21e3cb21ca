"""What `up`, `cluster init`, `split` and `clone` make of unusual fabrics and of old data."""

import re
import shutil
import subprocess
import time

import pytest
from live_support import SMALL_FABRIC, wait_until
from operator_support import connect, delete_memos, schedule


class OldDataCloned(AssertionError):
    pass


UNSEEN = pytest.mark.xfail(strict=True, raises=OldDataCloned, reason="bug 2116: the folder has not seen the last run")


@pytest.mark.parametrize("operated_from", ["folder", pytest.param("share", marks=UNSEEN)])
def test_data_gathered_before_the_last_run_is_not_cloned(heliostat, machines, tmp_path, operated_from):
    home = machines.folder if operated_from == "folder" else machines.share(machines.host_of("controller:0"))

    def run(src):
        machines.start()
        heliostat("cluster", "wait", "--cluster", home)
        heliostat("schedule", "pin", 6, src, src + 1, "--cluster", home)
        machines.stop()
        for replica in range(3):
            shutil.copytree(machines.log_of(replica), tmp_path / f"after-{src}/data/controller-{replica}")

    def folder():
        return {file: file.read_bytes() for file in machines.folder.rglob("*") if file.is_file()}

    run(1)
    before = folder()
    run(3)
    clone = ("cluster", "clone", "new", "--replicas", "3", "--data")
    old = subprocess.run([machines.binary, *clone, "after-1"], cwd=tmp_path, capture_output=True, text=True)
    if old.returncode == 0:
        assert "last request is number 1," in old.stdout and folder() == before
        raise OldDataCloned
    assert "Gather" in old.stderr and not (tmp_path / "new").exists()
    assert "last request is number 2," in heliostat(*clone, "after-3").stdout


def test_up_names_a_size_that_does_not_fit_the_log_and_leaves_nothing_running(heliostat, local):
    heliostat("schedule", "pin", 6, 0, 15)
    heliostat("down")
    right = (local / "fabric.toml").read_text()
    for tors in 12, 20:
        (local / "fabric.toml").write_text(right.replace("tors = 16", f"tors = {tors}"))
        assert "the log is for 16 ToRs" in heliostat("up", status=1).stderr
    (local / "fabric.toml").write_text(right)
    heliostat("up")


def test_a_clone_needs_the_fabric_that_fits_the_log(heliostat, local, tmp_path):
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("down")
    right = (local / "fabric.toml").read_text()
    for tors in 12, 20:
        (local / "fabric.toml").write_text(right.replace("tors = 16", f"tors = {tors}"))
        assert "the log is for 16 ToRs" in heliostat("cluster", "clone", "new", "--replicas", 3, status=2).stderr
        assert not (tmp_path / "new").exists()


def test_a_share_has_the_fibres_that_the_fabric_file_names(heliostat, tmp_path):
    (tmp_path / "hosts").write_text("".join(f"127.0.0.{last}\n" for last in range(2, 7)))
    (tmp_path / "f.toml").write_text(SMALL_FABRIC.replace("spines = 2", "spines = 2\nports = 8"))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--cluster", "c")
    fibres = heliostat("fabric", "cabling", "f.toml").stdout
    (tmp_path / "c/floor.csv").write_text(fibres)
    (tmp_path / "c/fabric.toml").write_text(
        SMALL_FABRIC.replace("spines = 2", 'spines = 2\nports = 8\ncabling = "floor.csv"'))
    heliostat("cluster", "split", "--cluster", "c")
    assert heliostat("fabric", "cabling", "c/machines/127.0.0.2/fabric.toml").stdout == fibres


def test_absent_racks_are_no_relays_when_a_machine_is_lost(heliostat, tmp_path):
    (tmp_path / "hosts").write_text("".join(f"127.0.0.{last}\n" for last in range(1, 24)))
    fabric = "tors = 64\nstatic.spines = 0\nrotor.spines = 4\ndemand_aware.spines = 2\n"
    init = ("cluster", "init", "hosts", "--fabric", "f.toml", "--tor-hosts", 8)
    (tmp_path / "f.toml").write_text(fabric + "absent_tors = [[16, 63]]\n")
    assert "no static or rotor path" in heliostat(*init, status=2).stderr
    (tmp_path / "f.toml").write_text(fabric)
    heliostat(*init)


def test_up_starts_the_most_replicas_that_a_fabric_may_have(start):
    assert start(SMALL_FABRIC.replace("replicas = 3", "replicas = 16")).healthy()["voters"] == 16


def test_ping_takes_a_path_that_the_fabric_has(start):
    rig = start(SMALL_FABRIC.replace("[static]\nspines = 3", "[static]\nspines = 0"))
    assert rig.json("ping", 0, 9)["via"] == "rotor"


@pytest.mark.parametrize("once_called", [False, True])
def test_up_asks_for_a_resume_though_a_first_voter_no_longer_starts(heliostat, local, once_called):
    heliostat("replica", "remove", 2)
    if once_called:
        heliostat("down")
        heliostat("up")  # Now the switches have surely kept its removal.
    heliostat("down")
    if once_called:
        (local / "called-spare-2").touch()  # As after a reload of the supervisor while the replica still ran.
    delete_memos(local / "data")
    for folder in local.glob("data/controller-*"):
        shutil.rmtree(folder)
    advice = heliostat("up", status=1).stderr
    assert "left running" in advice and "force-resume" in advice
    if not once_called:  # The supervisor starts a called one if the switches answer late, and then it is not named.
        assert "force-resume 2" in advice
    heliostat(*re.search(r"`heliostat (replica force-resume[^`]*)`", advice)[1].split())
    heliostat("cluster", "wait")


@pytest.mark.parametrize("request_made", ["interrupted", "notices", "removal"])
def test_a_clone_refuses_data_that_lacks_any_request_of_its_folder(heliostat, binary, local, tmp_path, request_made):
    (tmp_path / "n.csv").write_text("start_us,src,dst,bytes,duration_us\n600000000,0,1,1200000000,100000\n")
    (tmp_path / "s.jsonl").write_text(schedule(connect(6, [0, 1])))
    heliostat("schedule", "pin", 7, 2, 3)
    heliostat("down")
    shutil.copytree(local / "data", tmp_path / "gathered/data")
    heliostat("up")
    if request_made == "removal":
        heliostat("replica", "remove", 2)
        heliostat("status")
    elif request_made == "notices":
        heliostat("notices", "send", "n.csv", "--job", "train")
        heliostat("status")
    else:
        for note in local.glob("founding/seen-*"):
            note.unlink()
        with subprocess.Popen([binary, "schedule", "apply", "s.jsonl", "--at", str(time.time() + 3600)],
                              cwd=tmp_path) as waiting:
            try:
                wait_until(lambda: [note for note in local.glob("founding/seen-*") if not note.suffix])
            finally:
                waiting.kill()
    heliostat("down")
    clone = heliostat("cluster", "clone", "new", "--replicas", 3, "--data", "gathered", status=1)
    assert "lacks entries" in clone.stderr
