"""Times retargets from outside Heliostat: from a flow's first packet until its first packet over a circuit.

Each rack copies those two packets to its tap, where the kernel stamps them.
"""

import math
import select
import socket
import struct
import threading

from network import LONGEST_PAUSE_S

SO_TIMESTAMPNS = 35
ETH_P_IP = 0x0800
SOURCE_RACK, DESTINATION_RACK = 13, 17  # The second bytes of an IP header's addresses.


class Stopwatch:
    def __init__(self, racks: int) -> None:
        self.taps = [socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) for _ in range(racks)]
        for rack, tap in enumerate(self.taps):
            tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            tap.bind((f"tap{rack + 1}", ETH_P_IP))
        self.seen: list[tuple[float, bool, tuple[int, int]]] = []
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        while True:
            for tap in select.select(self.taps, [], [])[0]:
                header, [(_, _, stamp)], _, _ = tap.recvmsg(20, socket.CMSG_SPACE(16))
                seconds, nanoseconds = struct.unpack("ll", stamp)
                pair = header[SOURCE_RACK], header[DESTINATION_RACK]
                self.seen.append((seconds + nanoseconds / 1e9, self.taps.index(tap) == pair[1], pair))

    def retargets_ms(self, start: float, end: float) -> list[float]:
        """Of the flows that began between two Unix times, in rising order. Infinite if no circuit came."""
        began: dict[tuple[int, int], float] = {}
        times: dict[tuple[float, tuple[int, int]], float] = {}
        for at, arrived, pair in sorted(self.seen):
            if arrived and (began.get(pair), pair) in times:
                times[began[pair], pair] = min(times[began[pair], pair], 1000 * (at - began[pair]))
            elif not arrived and at > began.get(pair, 0) + LONGEST_PAUSE_S / 2:  # Two cores may each copy one.
                began[pair] = at
                if start <= at < end:
                    times[at, pair] = math.inf
        return sorted(times.values())
