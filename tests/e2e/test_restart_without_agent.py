"""Maintenance beside a ToR whose outside agent has gone."""

import json
import time

from live_support import wait_until
from test_outside_agent import start_agent  # noqa: F401

IDLE_AGENT = "import sys; from tor_agent import Agent, PretendTor; Agent(sys.argv[1]).run(PretendTor([2], 500, 0))"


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
    heliostat("cluster", "restart", "switch:0", "--timeout-s", 20)
