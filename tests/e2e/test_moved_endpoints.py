"""A Linux ToR, after a process and a device have moved into another rack."""

import json
import re
import sys

from live_support import wait_until
from test_unusable_circuits import racks  # noqa: F401

DIAL = """
import socket, sys
for _ in range(200):
    with socket.socket() as client:
        client.setblocking(False)
        client.connect_ex(("10.1.0.1", int(sys.argv[1])))
"""


def test_connections_to_new_addresses_stay_off_circuits(racks):  # noqa: F811
    def crossed():
        return json.loads(racks.run("ip", "-s", "-j", "link", "show", "far-ocs2"))[0]["stats64"]["rx"]["packets"]

    def takes_circuit(port):
        before = crossed()
        racks.run(sys.executable, "-c", DIAL, port)
        return crossed() - before >= 100

    racks.heliostat("drain", "--spine", 3)
    racks.heliostat("schedule", "pin", 2, 0, 1)
    wait_until(lambda: takes_circuit(7400) and takes_circuit(9339))
    file = racks.folder / "heliostat-cluster/cluster.toml"
    moved = '"controller:4", host = "10.1.0.1", port = 7400'
    file.write_text(re.sub(r'"controller:4", host = "[^"]*", port = \d+', moved, file.read_text()))
    file.with_name("devices.toml").write_text(
        'version = 1\n[[device]]\nspine = 3\naddress = "10.1.0.1:9339"\nplaintext = true\n')
    wait_until(lambda: not takes_circuit(7400) and not takes_circuit(9339) and takes_circuit(80), seconds=15)
