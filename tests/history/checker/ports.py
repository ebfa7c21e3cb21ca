"""A port that flaps or loses packets is set aside, and named."""

from .check import check, expect

# Three flaps take 0.8 s. A port that loses packets is tried for about 0.3 s each time that its wait ends.
TRIED_S = 2.5
LEASE_S = 1
RELIGHT_S = 2
LINK_BYTES_PER_S = 12.5e9
# Of what is sent to the port. The recorder asks for 5% of the packets, and which ones is left to chance.
MOST_LOST = {"flapping": 1, "losing packets": 0.06}


def circuits_on(history, port):
    """The receiver, start and end of each circuit that a ToR had on the port."""
    for replay in history.answered("replay"):
        for row in replay["circuits"]:
            if (row["spine"], row["src"]) == (port["spine"], port["tor"]):
                edges_us = max(0, row["up_us"]), min(row["down_us"], replay["seconds"] * 10**6)
                yield row["dst"], *(replay["start"] + edge / 1e6 for edge in edges_us)


def used_s(history, port):
    """For how long it had a circuit under traffic while it was bad."""
    circuits = circuits_on(history, port)
    return sum(max(0, min(end, port["end"]) - max(start, port["start"])) for _, start, end in circuits)


def most_lost_bytes(history, port):
    return used_s(history, port) * LINK_BYTES_PER_S * MOST_LOST[port["way"]]


def trusted_by(port):
    """The first wait is two leases at most, and each later one twice the last, which passed while the port was bad."""
    return port["end"] + (port["end"] - port["start"]) + 2 * LEASE_S


def may_be_set_aside(history, spine, circuit, read):
    """Lost packets are also held against the ports that received them."""
    by = read["end"]
    for port in (port for port in history["bad port"] if port["spine"] == spine and port["start"] < by):
        if read["start"] > trusted_by(port) + RELIGHT_S:
            continue
        receivers = [dst for dst, start, end in circuits_on(history, port) if start < by and port["start"] < end]
        if circuit[0] == port["tor"] or (port["way"] == "losing packets" and circuit[1] in receivers):
            return True
    return False


@check("Port", timed=True)
def bad_ports_set_aside(history):
    """However long a port is bad, it carries traffic for at most 2.5 s of that time."""
    for port in history["bad port"]:
        yield expect(used_s(history, port) <= TRIED_S, port, f"it was used for {used_s(history, port):.1f} s")


@check("Port", timed=True)
def bad_ports_named(history):
    """Status and a metric name a port that flaps, or that has lost packets for long enough to be set aside."""
    for port in (port for port in history["bad port"] if port["way"] == "flapping" or used_s(history, port) > 0.3):
        switch, name = f"switch:{port['spine']}", f"the port that ToR {port['tor']} transmits to"
        said = [line for status in history.answered("status") if not status["reply"]["healthy"]
                for line in status["reply"]["circuit_limits"] or []]
        sound = any(line.startswith(f"{switch}: {name}") and port["way"] in line for line in said)
        yield expect(sound, port, "no status names it")
        scrapes = [event["values"] for event in history["metrics"] if event["node"] == switch]
        yield expect(any(each.get(f'switch_bad_ports{{port="{name}"}}') for each in scrapes), port, "no metric has it")
