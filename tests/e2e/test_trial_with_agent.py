"""Trials beside outside agents that are slow, but keep within their leases."""

import json
import subprocess
import time

import pytest
from live_support import wait_until
from test_outside_agent import start_agent  # noqa: F401

# Sends 105 Gb/s to ToR 1, of which its always-on links hold 60. As its second rest begins, it takes 0.4 s
# to give up the circuit, and meanwhile is silent or goes on reporting.
AGENT = """
import sys, time
from tor_agent import Agent, PretendTor
class Tor(PretendTor):
    rests = held_until = 0
    def stop(self, port):
        super().stop(port)
        self.rests += 1
        if self.rests == 2:
            self.held_until = time.monotonic() + 0.4
            time.sleep(0.4 if sys.argv[2] == "silent" else 0)
class Dropping(Agent):
    unsent = []
    def send(self, **body):
        held_up = time.monotonic() < tor.held_until
        if "release" in body and held_up:
            return self.unsent.append(body)
        while self.unsent and not held_up:
            super().send(**self.unsent.pop())
        if "demand" in body and not self.circuits and not held_up:
            body["demand"].dropped_bytes = body["demand"].pairs[0].bytes * 45 // 105
        super().send(**body)
tor = Tor([1], 500, 105000)
Dropping(sys.argv[1]).run(tor)
"""
SLOW_AGENT = """
import sys
from tor_agent import Agent, PretendTor
agent = Agent(sys.argv[1])
agent.welcome.demand_period_us = 450000
agent.run(PretendTor([3], 500, 0))
"""
BYSTANDER = """
import sys
from tor_agent import Agent, PretendTor
Agent(sys.argv[1]).run(PretendTor([3], 500, 1000 * int(sys.argv[2])))
"""


def await_bystander(heliostat, sends=False):
    """Returns once the agent of ToR 2 has connected, and the leader has heard of any traffic that it sends."""
    wait_until(lambda: "connected for ToR 2" not in heliostat("status", "--json").stdout)
    if sends:
        wait_until(lambda: json.loads(heliostat("demand", "--tor", 2, "--json").stdout)["sent_gbps"])


@pytest.mark.parametrize("how", ["silent", "late"])
def test_no_trial_passes_while_an_agent_is_held_up(start_agent, heliostat, binary, tmp_path, how):  # noqa: F811
    def drain():
        return json.loads(heliostat("status", "--json").stdout)["drains"][0]

    _, printed = start_agent(0, how, program=["-c", AGENT])
    wait_until(lambda: "to ToR 1" in printed())
    time.sleep(1)
    subprocess.run([binary, "drain", "--spine", "6", "--timeout", "0.1"], cwd=tmp_path, check=False)
    wait_until(lambda: drain()["safe"] or "was dropped" in drain()["waits"], seconds=8)
    assert printed().count("has stopped") >= 2
    assert not drain()["safe"]


def test_an_agent_that_reports_seldom_holds_up_no_harmless_drain(start_agent, heliostat):  # noqa: F811
    _, printed = start_agent(0, "--to", 1)
    start_agent(2, program=["-c", SLOW_AGENT])
    wait_until(lambda: "to ToR 1" in printed())
    await_bystander(heliostat)
    time.sleep(1)
    heliostat("drain", "--spine", 6, "--timeout", 20)


class HeldByMargin(AssertionError):
    pass


@pytest.mark.parametrize("gbps", [0, pytest.param(1, marks=pytest.mark.xfail(
    strict=True, raises=HeldByMargin, reason="bug 3176: with real ToRs, the margins beside a dead one hold a drain"))])
def test_a_dead_bystander_holds_up_no_drain(start_agent, heliostat, binary, tmp_path, gbps):  # noqa: F811
    _, printed = start_agent(0, "--to", 1)
    bystander, _ = start_agent(2, gbps, program=["-c", BYSTANDER])
    wait_until(lambda: "to ToR 1" in printed())
    await_bystander(heliostat, sends=gbps > 0)
    time.sleep(1)
    bystander.kill()
    time.sleep(1.5)
    drain = subprocess.run([binary, "drain", "--spine", "6", "--timeout", "15"], cwd=tmp_path, check=False,
                           capture_output=True, text=True)
    if drain.returncode != 0 and "might overfill a relay" in drain.stderr:
        raise HeldByMargin(drain.stderr)
    assert drain.returncode == 0, drain.stderr
