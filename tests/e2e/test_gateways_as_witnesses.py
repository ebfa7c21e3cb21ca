"""Only the gateways remember a forced resume."""

import json
import os
import shutil
import subprocess
import time
from contextlib import contextmanager

from live_support import wait_until, write_inputs
from operator_support import delete_memos

HOSTS = [f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}.{number}" for number in range(1, 5)]


def test_gateways_stop_replicas_that_were_given_up(heliostat, binary, tmp_path):
    def run(*words):
        return subprocess.run([binary, *map(str, words)], cwd=tmp_path, capture_output=True, text=True)

    def refusal():
        return json.loads(run("status", "--json").stdout or "{}").get("refusal") or ""

    def pin(*circuit):
        run("replica", "clear-halt")
        return run("schedule", "pin", *circuit).returncode == 0

    @contextmanager
    def running(disks):
        serve = [binary, "cluster", "serve", "--host"]
        supervisors = [subprocess.Popen([*serve, host, "--data", disks / host], cwd=tmp_path) for host in HOSTS]
        try:
            yield
        finally:
            for supervisor in supervisors:
                supervisor.terminate()
            for supervisor in supervisors:
                supervisor.wait()
            delete_memos(disks)

    def gateways():
        return list(disks.glob("*/data/gateway-*/keyring"))

    write_inputs(tmp_path, 1)
    (tmp_path / "hosts").write_text("\n".join(HOSTS))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--gateways", 2, "--collectors", 2)
    disks, old = tmp_path / "disks", tmp_path / "old"
    disks.mkdir()
    with running(disks):
        wait_until(lambda: pin(6, 0, 1))
    shutil.copytree(disks, old)
    for folder in disks.glob("*/data/controller-*"):
        shutil.rmtree(folder)
    with running(disks):
        wait_until(lambda: run("replica", "force-resume", 3, 4).returncode == 0)
        wait_until(lambda: pin(6, 2, 3))
        wait_until(lambda: len(gateways()) == 2 and all(any(file.read_bytes()[-12:]) for file in gateways()))
    for file in gateways():
        shutil.copytree(file.parent, old / file.parent.relative_to(disks), dirs_exist_ok=True)
    shutil.rmtree(disks)
    old.rename(disks)

    with running(disks):
        time.sleep(3)
        wait_until(lambda: "has heard the successor" in refusal() or pin(6, 4, 5))
        assert "has heard the successor" in refusal()
