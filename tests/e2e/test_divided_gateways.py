"""Of four gateways, two carry only control and two only frames."""

import os
import re
import signal
import subprocess

import pytest
from live_support import pids, wait_until, write_inputs

NAMES = [f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}.{number}" for number in range(1, 5)]


@pytest.fixture
def nodes(heliostat, binary, tmp_path):
    (tmp_path / "hosts").write_text("\n".join(NAMES))
    write_inputs(tmp_path, 1)
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--gateways", 4)
    serve = [binary, "cluster", "serve", "--no-restart"]
    with (tmp_path / "log").open("a") as file:
        supervisors = [
            subprocess.Popen([*serve, "--host", name, "--data", name], cwd=tmp_path, stderr=file) for name in NAMES
        ]
    try:
        heliostat("cluster", "wait")
        yield {node: pid for name in NAMES for node, pid in pids(tmp_path / name).items()}
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
        for supervisor in supervisors:
            supervisor.wait(60)


def test_each_half_outlives_one_of_its_gateways(heliostat, binary, nodes, tmp_path):
    def pings(via):
        done = subprocess.run([binary, "ping", "0", "9", "--via", via], cwd=tmp_path, capture_output=True)
        return done.returncode == 0

    for gateway in ("gateway:0", "gateway:2"):
        os.kill(nodes[gateway], signal.SIGKILL)
    heliostat("schedule", "pin", 6, 0, 9)
    wait_until(lambda: pings("direct"))
    wait_until(lambda: pings("rotor"))


@pytest.mark.parametrize("moved, beside, lost", [(1, 0, "control"), (3, 2, "emulated traffic")])
def test_a_half_on_one_machine_is_noted(heliostat, tmp_path, moved, beside, lost):
    (tmp_path / "hosts").write_text("\n".join(NAMES))
    write_inputs(tmp_path, 1)
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--gateways", 4)
    assert heliostat("cluster", "split").stderr == ""
    file = tmp_path / "heliostat-cluster/cluster.toml"
    host = re.search(f'"gateway:{beside}", (host = "[^"]*")', file.read_text())[1]
    file.write_text(re.sub(f'("gateway:{moved}"),.*}}', rf"\1, {host}, port = 9000 }}", file.read_text()))
    assert f"would leave no gateway for {lost}" in heliostat("cluster", "split").stderr
