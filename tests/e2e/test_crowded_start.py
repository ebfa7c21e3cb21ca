"""A cluster with gateways starts on a network that cannot carry what it sends at rest."""

import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.alone

SCRIPT = Path(__file__).parents[2] / "bench/crowded-start"


class NotReadyError(Exception):
    pass


def test_a_cluster_becomes_ready_on_a_network_that_is_short_of_packets(binary):
    shape = "unshare --net tc qdisc add dev lo root tbf rate 1mbit burst 1mb limit 1mb"
    if subprocess.run(shape.split(), capture_output=True).returncode:
        pytest.skip("needs the privilege to make a network namespace, and a token bucket")
    done = subprocess.run([SCRIPT, binary, "20", "6000"], capture_output=True, text=True)
    if "not ready after" in done.stderr:
        raise NotReadyError(done.stderr)
    assert done.returncode == 0, done.stderr
