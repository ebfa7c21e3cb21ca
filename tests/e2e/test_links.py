"""A supervisor follows the links by which it was given its program and its folder."""

import os
import shutil
import signal
import subprocess

from live_support import SMALL_FABRIC, pids, wait_until


def point(link, target):
    link.with_name("next").symlink_to(target)
    link.with_name("next").replace(link)


def test_a_restart_runs_the_program_that_the_link_now_leads_to(heliostat, binary, tmp_path):
    for release in ["old", "new"]:
        (tmp_path / release).mkdir()
        shutil.copy(binary, tmp_path / release / "heliostat")
    point(tmp_path / "current", "old")
    (tmp_path / "f.toml").write_text(SMALL_FABRIC)
    subprocess.run(["current/heliostat", "up", "--fabric", "f.toml"], cwd=tmp_path, check=True)
    try:
        point(tmp_path / "current", "new")
        shutil.rmtree(tmp_path / "old")
        heliostat("cluster", "restart", "collector")
        restarted = pids(tmp_path / "heliostat-cluster")["collector:0"]
        assert os.path.samefile(f"/proc/{restarted}/exe", tmp_path / "new/heliostat")
    finally:
        heliostat("down")


def test_a_node_starts_from_the_share_that_the_link_now_leads_to(machines):
    host = machines.host_of("collector:0")
    share = machines.share(host)
    first = share.rename(share.with_name("first"))
    point(share, "first")
    machines.start()
    machines.heliostat("cluster", "wait")
    shutil.copytree(first, share.with_name("second"))
    point(share, "second")
    shutil.rmtree(first)
    killed = pids(machines.data(host))["collector:0"]
    os.kill(killed, signal.SIGKILL)
    wait_until(lambda: pids(machines.data(host)).get("collector:0") != killed)
    machines.heliostat("cluster", "wait")


def test_the_data_stays_where_it_is_when_the_link_moves(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text(SMALL_FABRIC)
    (tmp_path / "first").mkdir(0o700)
    point(tmp_path / "heliostat-cluster", "first")
    heliostat("up", "--fabric", "f.toml")
    try:
        shutil.copytree(tmp_path / "first", tmp_path / "second", ignore=shutil.ignore_patterns("data"))
        point(tmp_path / "heliostat-cluster", "second")
        heliostat("cluster", "restart", "controller")
        assert not (tmp_path / "second/data").exists()
    finally:
        heliostat("down", "--cluster", "first")
