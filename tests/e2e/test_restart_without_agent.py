"""A rolling restart beside a ToR whose outside agent has gone."""

import subprocess

import pytest
from live_support import wait_until
from test_outside_agent import start_agent  # noqa: F401


class RestartIsHeldUp(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=RestartIsHeldUp, reason="bug 3059: a restart waits for an unmetered ToR")
def test_a_drained_tor_with_no_agent_holds_up_no_restart(start_agent, heliostat, binary, tmp_path):  # noqa: F811
    agent, printed = start_agent(3, "--to", 4)
    wait_until(lambda: "to ToR 4" in printed())
    heliostat("drain", "--tor", 3)
    agent.kill()
    wait_until(lambda: "Drained, and safe" in heliostat("status").stdout)
    done = subprocess.run([binary, "cluster", "restart", "switch:0", "--timeout-s", "3"], cwd=tmp_path,
                          capture_output=True, text=True)
    if "was not restarted" in done.stderr:
        raise RestartIsHeldUp(done.stderr)
    assert done.returncode == 0, done.stderr
