"""The cabling of `--with duplex`, in which each demand-aware spine has one device for even ToRs, and one for odd."""

DEVICES = 2


def duplex_keys(tors, spines):
    """Each device has its ToRs on its first ports. On as many more, it is joined to the same port of the other."""
    rows = ["spine,from,from_port,to,to_port"]
    for index, spine in enumerate(spines):
        for tor in range(tors):
            own, other = (f"device:{DEVICES * index + place % DEVICES}" for place in (tor, tor + 1))
            port = tor // DEVICES + 1
            inner = port + tors // DEVICES
            rows += [f"{spine},tor:{tor},,{own},{port}", f"{spine},{own},{port},tor:{tor},",
                     f"{spine},{own},{inner},{other},{inner}"]
    return "demand_aware.duplex = true\ndemand_aware.cabling = '''\n" + "\n".join(rows) + "\n'''\n"


def follow_light(tors, devices):
    """The circuits of a spine, given for each of its devices the output that each lit input leads to."""
    count = len(devices)
    circuits = []
    for src in range(tors):
        place = src % count
        port = devices[place].get(src // count + 1)
        if port and port > tors // count:
            place = (place + 1) % count
            port = devices[place].get(port)
        if port and port <= tors // count:
            circuits.append([src, (port - 1) * count + place])
    return circuits
