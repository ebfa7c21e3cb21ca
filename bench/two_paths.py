#!/usr/bin/env python3
"""Measure whether a copy of a message by a second path would arrive before a message that is late.

Run the same command on each of three or more machines. Each sends numbered messages to the next over TCP, and copies
over a second connection, as a datagram, and as a datagram by way of a third machine. It prints the delays of what it
received, in ms beyond the quickest message of the same second, so the clocks need not agree.
"""

import argparse
import selectors
import socket
import struct
import time
from collections import defaultdict

PATHS = ["tcp", "second tcp", "datagram", "third machine"]
TCP, SECOND, DATAGRAM, RELAYED, TO_RELAY = range(5)
SHARES = [0.5, 0.9, 0.99, 0.999]
MESSAGE = struct.Struct("<Bd191x")  # Its path, and when it was sent.


def dial(address: tuple[str, int]) -> socket.socket:
    for _ in range(300):
        try:
            connection = socket.create_connection(address)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return connection
        except ConnectionRefusedError:
            time.sleep(0.1)
    raise SystemExit(f"{address[0]} is not running this")


def exchange(ring: list[str], port: int, seconds: float, rate: float) -> dict[float, dict[int, float]]:
    """Returns when each copy arrived, by the time of sending and the path. This machine is the first of `ring`."""
    own, following, third, previous = ((socket.gethostbyname(ring[index]), port) for index in (0, 1, 2, -1))
    listener = socket.create_server(own)
    datagrams = socket.socket(type=socket.SOCK_DGRAM)
    datagrams.bind(own)
    outward = [dial(following), dial(following)]
    selector = selectors.SelectSelector()  # The others round a wait up to 1 ms.
    for each in (listener.accept()[0], listener.accept()[0], datagrams):
        selector.register(each, selectors.EVENT_READ, each)
    arrivals: dict[float, dict[int, float]] = defaultdict(dict)
    due = time.time() + 1
    end = due + seconds
    while (now := time.time()) < end + 1:
        if due <= now < end:
            due = max(due + 1 / rate, now)
            for path in (TCP, SECOND):
                outward[path].sendall(MESSAGE.pack(path, now))
            datagrams.sendto(MESSAGE.pack(DATAGRAM, now), following)
            datagrams.sendto(MESSAGE.pack(TO_RELAY, now), third)
        for key, _ in selector.select(max(due - time.time(), 0) if now < end else 0.1):
            if not (data := key.data.recv(MESSAGE.size, socket.MSG_WAITALL)):
                selector.unregister(key.data)
                continue
            path, sent = MESSAGE.unpack(data)
            if path == TO_RELAY:
                datagrams.sendto(MESSAGE.pack(RELAYED, sent), previous)
            else:
                arrivals[sent][path] = time.time()
    return arrivals


def report(arrivals: dict[float, dict[int, float]]) -> None:
    arrivals = {sent: copies for sent, copies in arrivals.items() if TCP in copies}
    quickest: dict[int, float] = defaultdict(lambda: float("inf"))
    for sent, copies in arrivals.items():
        quickest[int(sent)] = min(quickest[int(sent)], copies[TCP] - sent)
    for path, name in enumerate(PATHS):
        delays = sorted(min(copies[TCP], copies.get(path, copies[TCP])) - sent - quickest[int(sent)]
                        for sent, copies in arrivals.items())
        figures = (f"p{share * 100:g} {delays[int(len(delays) * share)] * 1000:.2f}" for share in SHARES)
        print("tcp alone:" if path == TCP else f"or {name}:", *figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", nargs="+")
    parser.add_argument("--me", type=int, required=True, help="this machine's place in the list, from 0")
    parser.add_argument("--port", type=int, default=7300)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--rate", type=float, default=500, help="messages a second")
    args = parser.parse_args()
    if len(args.machines) < 3:
        parser.error("give three machines or more")
    report(exchange(args.machines[args.me:] + args.machines[:args.me], args.port, args.seconds, args.rate))


if __name__ == "__main__":
    main()
