"""What `cluster wait` and `cluster restart` ask of a gateway."""

import os
import signal
import subprocess

from live_support import alive, pids, wait_until, write_inputs


def test_a_gateway_need_not_reach_a_switch_that_is_drained(heliostat, binary, tmp_path):
    write_inputs(tmp_path, 1)
    names = [f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}.{number}" for number in range(1, 5)]
    (tmp_path / "hosts").write_text("\n".join(names))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--gateways", 2, "--collectors", 2)
    serve = [binary, "cluster", "serve", "--no-restart"]
    supervisors = [subprocess.Popen([*serve, "--host", name, "--data", name], cwd=tmp_path) for name in names]
    try:
        heliostat("cluster", "wait")
        nodes = {node: pid for name in names for node, pid in pids(tmp_path / name).items()}
        heliostat("drain", "--spine", 7)
        os.kill(nodes["switch:7"], signal.SIGKILL)
        wait_until(lambda: not alive(nodes["switch:7"]))
        heliostat("cluster", "wait", "--timeout-s", 20)
        os.kill(nodes["switch:0"], signal.SIGKILL)
        wait_until(lambda: not alive(nodes["switch:0"]))
        wait_until(lambda: "gateway:0" in heliostat("cluster", "wait", "--timeout-s", 1, status=1).stderr)
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
        for supervisor in supervisors:
            supervisor.wait(60)
