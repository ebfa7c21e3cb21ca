"""Sound Linux ToRs whose traffic is easy to overlook when counting or relaying."""

import json
import sys
import time

from test_unusable_circuits import TORS, racks  # noqa: F401

# Each sends about 10 Mb/s to 10.2.1.1 for two seconds, in many flows.
FROM_THE_TOR = """
import socket, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for flow in range(2000):
    sender.sendto(bytes(1400), ("10.2.1.1", 1000 + flow))
    time.sleep(0.001)
"""
FROM_A_SERVER_ON_THE_STATIC_LINK = """
import socket, struct, time
sender = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
words = [0x4500, 1428, 0, 0, 0x4011, 0, 0x0A00, 0x0102, 0x0A02, 0x0101]
words[5] = ~sum(words) & 0xFFFF
for flow in range(2000):
    packet = struct.pack("!14H", *words, 9, 1000 + flow, 1408, 0) + bytes(1400)
    sender.sendto(packet, ("far-static0", 0x0800, 0, 0, bytes.fromhex("020000000009")))
    time.sleep(0.001)
"""
SLOW_STATIC_LINK = """
sysctl -qw net.ipv4.conf.all.forwarding=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.static0.send_redirects=0
sysctl -qw net.ipv4.conf.far-ocs2.forwarding=0 net.ipv6.conf.all.disable_ipv6=1
for name in far2 far3; do ip link add $name up type veth peer name far-$name; ip link set far-$name up; done
ip link set static0 address 02:00:00:00:00:09
ip neighbour add 10.2.1.1 lladdr 02:00:00:00:00:02 dev static0
tc qdisc add dev static0 root tbf rate 1mbit burst 8k limit 50k
"""


def expect_relaying(racks, program):  # noqa: F811
    """ToR 1 is the relay, and shares ToR 0's routes."""
    racks.run("sh", "-ec", SLOW_STATIC_LINK)
    relay = 'static_interfaces = ["static0"]\ncircuit_interfaces = ["far2", "far3"]'
    tors = TORS.replace('socket = "1.sock"', relay).replace("static_interfaces", "relay = true\nstatic_interfaces")
    (racks.folder / "heliostat-cluster/tors.toml").write_text(tors)
    racks.heliostat("cluster", "restart", "tor:0", "tor:1")
    racks.heliostat("schedule", "pause")
    racks.heliostat("schedule", "pin", 2, 0, 1)
    racks.run(sys.executable, "-c", program)
    (link,) = json.loads(racks.run("ip", "-json", "-stats", "link", "show", "ocs2"))
    assert link["stats64"]["tx"]["packets"] >= 100


def test_a_drained_tor_that_sends_through_a_tc_filter_is_not_safe(racks):  # noqa: F811
    racks.run(*"tc qdisc add dev static0 clsact".split())
    racks.run(*"tc filter add dev static0 egress protocol ip u32 match ip dport 7 0xffff flowid 1:1".split())
    with racks.sending_to_tor_1():
        time.sleep(1)
        racks.heliostat("drain", "--tor", 0)
        assert "Drained, and safe to switch off" not in racks.heliostat("status")


def test_flows_that_queue_take_a_relay(racks):  # noqa: F811
    expect_relaying(racks, FROM_THE_TOR)


def test_a_relay_needs_no_route_to_the_unused_part_of_a_prefix(racks):  # noqa: F811
    racks.run("ip", "route", "add", "unreachable", "10.2.0.0/24")
    expect_relaying(racks, FROM_THE_TOR)


def test_the_flows_of_a_server_on_the_static_link_take_a_relay(racks):  # noqa: F811
    expect_relaying(racks, FROM_A_SERVER_ON_THE_STATIC_LINK)
