"""Maintenance beside a ToR whose outside agent has gone."""

import json
import time

import pytest
from live_support import wait_until
from test_outside_agent import start_agent  # noqa: F401

IDLE_AGENT = "import sys; from tor_agent import Agent, PretendTor; Agent(sys.argv[1]).run(PretendTor([2], 500, 0))"
BURSTY_AGENT = """
import os, sys
from tor_agent import Agent, PretendTor
class Bursty(PretendTor):
    def read_counters(self, now):
        counts = super().read_counters(now)
        if now % 20000 > 15000 and os.path.exists("die"):
            os._exit(1)
        return counts if now % 20000 < 5000 else {}
Agent(sys.argv[1]).run(Bursty([4], 500, 100000))
"""


def test_tors_with_no_agent_hold_up_no_restart_and_an_idle_one_stays_safe(start_agent, heliostat):  # noqa: F811
    def unheard():
        return json.loads(heliostat("demand", "--json").stdout)["unheard_tors"]

    idle, _ = start_agent(1, program=["-c", IDLE_AGENT])
    busy, printed = start_agent(3, "--to", 4)
    wait_until(lambda: "to ToR 4" in printed() and "connected for ToR 1" not in heliostat("status", "--json").stdout)
    heliostat("drain", "--tor", 1)
    idle.kill()
    wait_until(lambda: unheard() == 1)
    time.sleep(0.5)
    wait_until(lambda: "Drained, and safe" in heliostat("status").stdout)
    busy.kill()
    wait_until(lambda: unheard() == 2)
    heliostat("cluster", "restart", "switch:0", "--timeout-s", 7)  # Rates count for 5 s, and a lease more.


@pytest.mark.parametrize("drained", [3, 4], ids=["sender", "receiver"])
def test_a_drained_tor_is_not_safe_once_an_agent_goes_between_bursts(
        start_agent, heliostat, tmp_path, drained):  # noqa: F811
    def drain():
        return json.loads(heliostat("status", "--json").stdout)["drains"][0]

    agent, _ = start_agent(3, program=["-c", BURSTY_AGENT])
    heliostat("drain", "--tor", drained)
    wait_until(lambda: "its own servers still" in drain()["waits"])
    (tmp_path / "die").touch()
    agent.wait()
    watch_until = time.monotonic() + 6  # Its last rates lapse after 5 s.
    while time.monotonic() < watch_until:
        assert not drain()["safe"]
        time.sleep(0.05)


def test_a_drained_tor_that_was_sending_holds_up_no_restart(start_agent, heliostat):  # noqa: F811
    agent, printed = start_agent(3, "--to", 4)
    wait_until(lambda: "to ToR 4" in printed())
    heliostat("drain", "--tor", 3)
    agent.kill()
    wait_until(lambda: "tor:3 may run but does not report" in heliostat("status", "--json").stdout)
    heliostat("cluster", "restart", "switch:0", "--timeout-s", 5)  # It may be restarting, for 3 s.
