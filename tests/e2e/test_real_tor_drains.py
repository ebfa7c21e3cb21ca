"""Drains beside a Linux ToR, whose own queue shows what the leader's estimate cannot."""

import json
import subprocess
import sys

import pytest
from live_support import wait_until
from test_unusable_circuits import racks  # noqa: F401

# Up to 56 Mb/s, which earns a circuit. The static link holds 1 Mb/s, whatever the fabric file says.
SEND = """
import socket, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while True:
    for _ in range(10):
        sender.sendto(bytes(1400), ("10.1.0.1", 9))
    time.sleep(0.002)
"""


@pytest.mark.parametrize("has_another", [False, True], ids=["the estimate sees room", "the other MTU is small"])
def test_a_drain_keeps_a_circuit_whose_traffic_would_drop(racks, has_another):  # noqa: F811
    """The controllers started before there was a tors.toml."""
    def sent_on_circuit():
        return json.loads(racks.run(*"ip -s -j link show ocs2".split()))[0]["stats64"]["tx"]["packets"]

    def drops():
        return json.loads(racks.run(*"tc -s -json qdisc show dev static0".split()))[0]["drops"]

    racks.run(*"ip link set ocs3 mtu 1300".split())
    racks.run(*"tc qdisc add dev static0 root tbf rate 1mbit burst 16k limit 16k".split())
    racks.heliostat("drain", "--spine", 3)
    racks.heliostat("schedule", "pin", 2, 0, 1)
    with subprocess.Popen([*racks.inside, sys.executable, "-c", SEND]) as sender:
        try:
            wait_until(lambda: sent_on_circuit() > 999)
            racks.heliostat("schedule", "unpin", 2, 0, 1)
            if has_another:
                racks.heliostat("undrain", "--spine", 3)
                racks.heliostat("schedule", "pin", 3, 0, 1)
            said = racks.heliostat("drain", "--spine", 2, "--timeout", 2, check=False)
            assert "It is safe to switch off" not in said
            wait_until(lambda: drops() > 0)
            assert 2 in racks.spines_of(0, 1)
        finally:
            sender.kill()
