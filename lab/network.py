"""The lab's racks and cables. The namespace that the lab starts in holds the switches and the controller."""

import ctypes
import json
import os
import socket
import subprocess
import sys
from collections.abc import Iterable
from typing import Any

CIRCUIT_SPINES = 4
CIRCUIT_MBPS = 1000
STATIC_MBPS = 200
LONGEST_PAUSE_S = 0.5  # A flow that sends after a longer one has begun anew.
CONTROL_HOSTS = ["10.254.1.1", "10.254.1.2", "10.254.1.3", "10.254.1.4"]
# Nothing but traffic may enter a circuit, and a packet's source says nothing of the link that it came by.
SETTINGS = ["net.ipv6.conf.default.disable_ipv6=1", "net.ipv4.conf.all.rp_filter=0",
            "net.ipv4.conf.default.rp_filter=0"]


class LabError(Exception):
    """The lab cannot go on."""


def inside(rack: int | None) -> list[str]:
    """What to put before a command, to run it in a rack."""
    return [] if rack is None else ["nsenter", f"--net=/run/netns/rack{rack}"]


def run(*command: str, rack: int | None = None, given: str = "") -> str:
    done = subprocess.run([*inside(rack), *command], input=given, capture_output=True, text=True, timeout=60)
    if done.returncode != 0:
        raise LabError(f"{' '.join(command)}: {done.stderr.strip()}")
    return done.stdout


def server_address(rack: int) -> str:
    return f"10.{rack}.0.1"


def server_prefix(rack: int) -> str:
    return f"10.{rack}.0.0/16"


def server_address6(rack: int) -> str:
    return f"fd00:{rack}::1"


def server_prefix6(rack: int) -> str:
    return f"fd00:{rack}::/32"


def agent_address(rack: int) -> str:
    return f"10.254.0.{rack + 1}"


def port_prefix(spine: int) -> str:
    return f"ocs{spine}p"


def device_port(device: int, port: str) -> str:
    return f"d{device}p{port}"


def lay_fibres(fibres: Iterable[dict[str, str]], first_spine: int) -> list[int]:
    """Gives each device's port an interface, by the rows of `heliostat fabric cabling`. Returns the devices.

    A rack's cable to a spine holds both of its fibres, so its far end gets two more names.
    """
    devices, lines = set(), []
    for fibre in fibres:
        racks, ports = [], []
        for end, side in [("from", "B"), ("to", "A")]:
            kind, _, number = fibre[end].partition(":")
            if kind == "tor":
                racks.append(f"{port_prefix(int(fibre['spine']) - first_spine)}{int(number) + 1}")
            else:
                devices.add(int(number))
                ports.append(device_port(int(number), fibre[f"{end}_port"] + side))
        if racks:
            lines.append(f"link property add dev {racks[0]} altname {ports[0]}")
        else:
            lines += [f"link add name {ports[0]} up type veth peer name {ports[1]}", f"link set {ports[1]} up"]
    run("ip", "-batch", "-", given="\n".join(lines))
    return sorted(devices)


def build(racks: int) -> None:
    if os.getpid() != 1 or run("ip", "-brief", "link", "show", "up"):
        raise LabError("start the lab with scripts/lab, which gives it namespaces of its own")
    for folder in ["/run", "/dev/shm"]:
        run("mount", "-t", "tmpfs", "lab", folder)
    run("sysctl", "-qew", *SETTINGS)
    lines = ["link set lo up", "link add name control up type bridge", "link add name static up type bridge",
             *(f"address add {host}/16 dev control" for host in CONTROL_HOSTS)]
    run("ip", "-batch", "-", given="\n".join(lines))
    for rack in range(racks):
        build_rack(rack, racks)


def build_rack(rack: int, racks: int) -> None:
    run("ip", "netns", "add", f"rack{rack}")
    run("sysctl", "-qew", *SETTINGS, rack=rack)
    circuits = {f"ocs{spine}": f"{port_prefix(spine)}{rack + 1}" for spine in range(CIRCUIT_SPINES)}
    cables = {"control0": f"control{rack + 1}", "static0": f"static{rack + 1}", "tap0": f"tap{rack + 1}", **circuits}
    lines = [f"link add name {far} up type veth peer name {near} netns rack{rack}" for near, far in cables.items()]
    lines += [f"link set {bridge}{rack + 1} master {bridge}" for bridge in ["control", "static"]]
    run("ip", "-batch", "-", given="\n".join(lines))

    # The usual 64 KiB that TCP hands over at once would be half of what a circuit carries between two reads.
    lines = [f"link set {name} up gso_max_size 16384" for name in cables]
    lines += ["link set lo up", f"address add {server_address(rack)}/32 dev lo",
              f"address add {agent_address(rack)}/16 dev control0", f"address add 10.253.0.{rack + 1}/16 dev static0"]
    lines += [f"route add {server_prefix(other)} via 10.253.0.{other + 1} src {server_address(rack)}"
              for other in range(racks) if other != rack]
    lines += [f"address add {server_address6(rack)}/128 dev lo", f"address add fd99::{rack + 1}/64 dev static0 nodad"]
    lines += [f"route add {server_prefix6(other)} via fd99::{other + 1}" for other in range(racks) if other != rack]
    run("sysctl", "-qw", *(f"net.ipv6.conf.{name}.disable_ipv6=0" for name in ["lo", "static0"]), rack=rack)
    run("ip", "-batch", "-", rack=rack, given="\n".join(lines))
    speeds = {"static0": STATIC_MBPS, **dict.fromkeys(circuits, CIRCUIT_MBPS)}
    lines = [f"qdisc add dev {name} root tbf rate {mbps}mbit burst 32k limit 1m" for name, mbps in speeds.items()]
    run("tc", "-batch", "-", rack=rack, given="\n".join(lines))

    run("nft", "-f", "-", rack=rack, given=watching_rules(rack, list(circuits)))


def watching_rules(rack: int, circuits: list[str]) -> str:
    """Rules that count what circuits bring, and copy to the tap the first packet that a flow sends after a pause."""

    def first_packet(peer: str) -> str:
        return (f"ip length > 1000 ip {peer} != @{peer}s dup to tap0\n"
                f"ip length > 1000 update @{peer}s {{ ip {peer} }}\n")

    text = "counter astray {}\nchain astray { counter name astray drop; }\n"
    for peer in ["saddr", "daddr"]:
        text += f"set {peer}s {{ type ipv4_addr; flags dynamic; timeout {int(LONGEST_PAUSE_S * 1000)}ms; }}\n"
    text += f"chain sent {{ type filter hook egress device static0 priority -10;\n{first_packet('daddr')}}}\n"
    for name in circuits:
        text += (f"counter {name} {{}}\nchain {name} {{ type filter hook ingress device {name} priority -10;\n"
                 f"ip daddr != {server_prefix(rack)} goto astray\n"
                 f"ip6 daddr != {server_prefix6(rack)} goto astray\n"
                 f"counter name {name}\n{first_packet('saddr')}}}\n")
    # The servers stand behind the ToR, which would not forward a broadcast frame to them.
    servers = "chain input { type filter hook input priority 0; meta pkttype broadcast drop; }"
    return f"table netdev lab {{\n{text}}}\ntable inet servers {{\n{servers}\n}}\n"


def allow_transit(rack: int) -> None:
    """From now on, the rack forwards what a circuit brings for another, which is then not astray."""
    run("sysctl", "-qw", "net.ipv4.conf.all.forwarding=1", rack=rack)
    run("nft", "flush", "chain", "netdev", "lab", "astray", rack=rack)


def counters(rack: int | None = None) -> list[dict[str, Any]]:
    listed = json.loads(run("nft", "--json", "list", "counters", rack=rack))["nftables"]
    return [entry["counter"] for entry in listed if "counter" in entry]


def dark_packets() -> int:
    """What the switches have discarded."""
    return sum(counter["packets"] for counter in counters() if counter["name"] == "dark")


def stray_packets(racks: int) -> int:
    """What circuits have brought to a rack that it was not for."""
    return sum(each["packets"] for rack in range(racks) for each in counters(rack) if each["name"] == "astray")


def circuit_bytes(racks: int) -> dict[tuple[int, str], int]:
    """What each rack has received by each circuit interface."""
    return {(rack, each["name"]): each["bytes"]
            for rack in range(racks) for each in counters(rack) if each["name"].startswith("ocs")}


def datagram_socket(rack: int, family: socket.AddressFamily) -> socket.socket:
    setns = ctypes.CDLL(None).setns
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/rack{rack}") as there:
        if setns(there.fileno(), 0) != 0:
            raise LabError(f"cannot enter rack {rack}")
        try:
            return socket.socket(family, socket.SOCK_DGRAM)
        finally:
            setns(home.fileno(), 0)


def send_frame(rack: int, interface: str) -> None:
    """Sends one frame of the EtherType for local experiments."""
    program = ("import socket; socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)"
               f".sendto(bytes(46), ('{interface}', 0x88b5, 0, 0, bytes(6)))")
    run(sys.executable, "-c", program, rack=rack)
