"""A rolling restart never takes away a gateway on which the hosts of another still depend."""

import os
import subprocess

import pytest
from live_support import wait_until, write_inputs


@pytest.fixture(params=[16, 64], ids=["one thread", "agents with threads of their own"])
def log(heliostat, binary, tmp_path, request):
    """That of four machines with two gateways, on addresses that differ between test processes."""
    names = [f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}.{number}" for number in range(1, 5)]
    (tmp_path / "hosts").write_text("\n".join(names))
    write_inputs(tmp_path, 1)
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--gateways", 2, "--tors", request.param)
    serve = [binary, "cluster", "serve"]
    with (tmp_path / "log").open("a") as file:
        supervisors = [
            subprocess.Popen([*serve, "--host", name, "--data", name], cwd=tmp_path, stderr=file) for name in names
        ]
    try:
        heliostat("cluster", "wait")
        yield tmp_path / "log"
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
        for supervisor in supervisors:
            supervisor.wait(60)


def test_a_gateway_restarts_only_once_every_host_can_use_the_last(heliostat, log):
    heliostat("cluster", "restart", "gateway")
    wait_until(lambda: "gateway:1: restarting" in log.read_text())
    in_order = "\n".join(sorted(log.read_text().splitlines()))
    between = in_order.partition("gateway:0: restarting")[2].partition("gateway:1: restarting")[0]
    for host in range(4):
        assert f"tor:{host}: reaches every switch by gateway:0 again" in between, in_order
    heliostat("ping", 1, 14, "--via", "rotor")
