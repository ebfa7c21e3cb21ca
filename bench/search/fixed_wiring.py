"""The wiring that never moves and carries the most bytes of a trace on circuits."""

import itertools
import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from mix import ALL_TORS, Fabric, Pair, Row

LEVELS = 100  # The matching is exact for worths rounded up to this many levels.


@dataclass
class Circuit:
    src: int
    dst: int
    worth: int
    chosen: bool = False


def rate_changes(fabric: Fabric, rows: list[Row]) -> dict[Pair, list[tuple[float, float]]]:
    """For each pair, times and changes in links. A flow lasts as long as its busier end needs for all its flows."""
    sent, received = Counter[int](), Counter[int]()
    for row in rows:
        if row.duration_us == 0:
            sent[row.src] += row.bytes
            received[row.dst] += row.bytes
    changes: dict[Pair, list[tuple[float, float]]] = defaultdict(list)
    for row in rows:
        if row.dst != ALL_TORS and row.bytes > 0:
            busier = max(sent[row.src], received[row.dst])
            duration = row.duration_us or busier / (fabric.links * fabric.link_bytes_per_us)
            links = row.bytes / duration / fabric.link_bytes_per_us
            changes[row.src, row.dst] += [(row.start_us, links), (row.start_us + duration, -links)]
    return changes


def candidates(fabric: Fabric, rows: list[Row]) -> list[Circuit]:
    """A pair's first, second and further circuits, each worth what it would carry once lit."""
    carried: dict[tuple[int, int, int], float] = defaultdict(float)
    for (src, dst), changes in rate_changes(fabric, rows).items():
        links = 0.0
        for (at, change), (until, _) in itertools.pairwise(sorted(changes)):
            links += change
            lit_us = until - max(at, fabric.dark_us)
            for nth in range(min(fabric.demand_aware, math.ceil(links - 1e-6)) if lit_us > 0 else 0):
                carried[src, dst, nth] += min(1, links - nth) * lit_us
    most = max(carried.values(), default=1)
    return [Circuit(src, dst, math.ceil(worth / most * LEVELS)) for (src, dst, _), worth in carried.items()]


class Matching:
    """The heaviest set of circuits with at most `ports` at each end, by the Hungarian method."""

    def __init__(self, circuits: list[Circuit], tors: int, ports: int) -> None:
        self.leaving: list[list[Circuit]] = [[] for _ in range(tors)]
        self.entering: list[list[Circuit]] = [[] for _ in range(tors)]
        for circuit in circuits:
            self.leaving[circuit.src].append(circuit)
            self.entering[circuit.dst].append(circuit)
        top = max((circuit.worth for circuit in circuits), default=0)
        self.src_price, self.dst_price = [top] * tors, [0] * tors
        self.src_free, self.dst_free = [ports] * tors, [ports] * tors
        self.srcs_seen: set[int] = set()
        self.dsts_seen: set[int] = set()
        for _ in range(top):
            while self.augment_all():
                pass
            for src in self.srcs_seen:
                self.src_price[src] -= 1
            for dst in self.dsts_seen:
                self.dst_price[dst] += 1
        self.chosen = [circuit for circuit in circuits if circuit.chosen]

    def augment_all(self) -> bool:
        self.srcs_seen, self.dsts_seen = set(), set()
        grown = False
        for src, free in enumerate(self.src_free):
            if free > 0 and src not in self.srcs_seen and self.augment_from(src):
                self.src_free[src] -= 1
                grown = True
        return grown

    def augment_from(self, src: int) -> bool:
        self.srcs_seen.add(src)
        price, dst_price = self.src_price[src], self.dst_price
        for circuit in self.leaving[src]:
            tight = price + dst_price[circuit.dst] == circuit.worth
            if tight and not circuit.chosen and circuit.dst not in self.dsts_seen and self.make_room(circuit.dst):
                circuit.chosen = True
                return True
        return False

    def make_room(self, dst: int) -> bool:
        if self.dst_free[dst] > 0:
            self.dst_free[dst] -= 1
            return True
        self.dsts_seen.add(dst)
        for circuit in self.entering[dst]:
            if circuit.chosen and circuit.src not in self.srcs_seen:
                tight = self.src_price[circuit.src] + self.dst_price[dst] == circuit.worth
                if tight and self.augment_from(circuit.src):
                    circuit.chosen = False
                    return True
        return False


def assign_spines(pairs: list[Pair], spines: int) -> list[dict[int, int]]:
    """Colours the edges: for each spine, the destination of each source. No ToR may have more pairs than spines."""
    dst_of: list[dict[int, int]] = [{} for _ in range(spines)]
    src_of: list[dict[int, int]] = [{} for _ in range(spines)]
    for src, dst in pairs:
        ours = next(spine for spine in range(spines) if src not in dst_of[spine])
        other = next(spine for spine in range(spines) if dst not in src_of[spine])
        # Each circuit that is in the way moves to the other spine, where it may be in the way of one more.
        while True:
            evicted_src = src_of[ours].get(dst)
            dst_of[ours][src], src_of[ours][dst] = dst, src
            if evicted_src is None:
                break
            del dst_of[ours][evicted_src]
            evicted_dst = dst_of[other].get(evicted_src)
            dst_of[other][evicted_src], src_of[other][dst] = dst, evicted_src
            if evicted_dst is None:
                break
            del src_of[other][evicted_dst]
            src, dst = evicted_src, evicted_dst
    return dst_of


def schedule(fabric: Fabric, rows: list[Row]) -> str:
    """Connects every circuit at time 0."""
    chosen = Matching(candidates(fabric, rows), fabric.tors, fabric.demand_aware).chosen
    wiring = assign_spines([(circuit.src, circuit.dst) for circuit in chosen], fabric.demand_aware)
    lines: list[object] = [{"version": 1, "staged": True}]
    lines += ({"at_us": 0, "spine": spine, "connect": list(matching.items())}
              for spine, matching in enumerate(wiring, fabric.static + fabric.rotor) if matching)
    return "".join(json.dumps(line) + "\n" for line in lines)
