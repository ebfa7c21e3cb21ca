"""What `up` and `cluster serve` start, and what they leave alone."""

import os
import shutil
import signal
import subprocess

import pytest
from live_support import pids, wait_until, write_inputs


@pytest.fixture
def stopped(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    heliostat("up", "--fabric", "f.toml")
    heliostat("down")
    yield tmp_path / "heliostat-cluster"
    heliostat("down")


def test_processes_start_whatever_token_file_the_operators_shell_names(heliostat, stopped, monkeypatch):
    with monkeypatch.context() as shell:
        shell.setenv("HELIOSTAT_TOKEN_FILE", "deleted.token")
        heliostat("up")
        assert "deleted.token" in heliostat("status", status=1).stderr
    first = pids(stopped)["controller:0"]
    os.kill(first, signal.SIGKILL)
    wait_until(lambda: pids(stopped).get("controller:0", first) != first)
    heliostat("cluster", "wait")


@pytest.mark.parametrize("frozen", [False, True])
def test_up_starts_no_second_cluster_beside_a_service(heliostat, binary, stopped, tmp_path, monkeypatch, frozen):
    data = tmp_path / "var"
    shutil.copytree(stopped / "data", data / "data")
    ports = (stopped / "cluster.toml").read_text()
    service = subprocess.Popen([binary, "cluster", "serve", "--cluster", stopped, "--data", data])
    try:
        heliostat("cluster", "wait")
        for pid in pids(data).values() if frozen else []:
            os.kill(pid, signal.SIGSTOP)
        assert "nothing was started" in heliostat("up", status=1).stderr
        assert (stopped / "cluster.toml").read_text() == ports
        if not frozen:
            monkeypatch.setenv("HELIOSTAT_TOKEN_FILE", "deleted.token")
            assert "nothing was stopped" in heliostat("down", status=1).stderr
    finally:
        service.terminate()
        service.wait(60)
