"""Draws a small fabric, and a mix of traffic for it, from a seed."""

import itertools
import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

ALL_TORS = -1
ROTOR_DUTY = 0.888  # What whole packets fill of a default slot.
MOST_FLAP_ROWS = 40_000
Pair = tuple[int, int]


class Row(NamedTuple):
    start_us: int
    src: int
    dst: int
    bytes: int
    duration_us: int  # 0 for a flow.


@dataclass(frozen=True)
class Fabric:
    tors: int
    link_gbps: int
    buffer_mib: int
    static: int
    rotor: int
    demand_aware: int
    dark_us: int

    @property
    def link_bytes_per_us(self) -> float:
        return self.link_gbps * 125

    @property
    def links(self) -> float:
        """About what one ToR can send to a few peers: relaying takes two rotor hops, or three static ones."""
        return self.demand_aware + self.rotor * ROTOR_DUTY / 2 + self.static / 3

    def settings(self) -> dict[str, object]:
        return {
            "tors": self.tors,
            "link_gbps": self.link_gbps,
            "buffer_mib": self.buffer_mib,
            "servers_gbps": self.link_gbps * (self.static + self.rotor + self.demand_aware),
            "static.spines": self.static,
            "rotor.spines": self.rotor,
            "demand_aware.spines": self.demand_aware,
            "demand_aware.reconfiguration_us": self.dark_us,
        }


@dataclass
class Mix:
    """Traffic of one or more kinds, on one fabric."""

    rng: random.Random
    fabric: Fabric
    length_us: int
    skew: float  # The standard deviation of the logarithm of pairs' rates.
    rows: list[Row] = field(default_factory=list)
    parts: list[str] = field(default_factory=list)

    def describe(self) -> str:
        fabric = self.fabric
        return (f"{fabric.tors} ToRs, {fabric.static}/{fabric.rotor}/{fabric.demand_aware} spines of "
                f"{fabric.link_gbps} Gb/s, dark {fabric.dark_us / 1000:g} ms, {self.length_us // 1000} ms long, "
                f"skew {self.skew:.1f}: {'; '.join(self.parts)}")

    def never_changes(self) -> bool:
        return all(row.start_us == 0 and row.duration_us == self.length_us for row in self.rows)

    def to_csv(self) -> str:
        lines = (f"{row.start_us},{row.src},{'*' if row.dst == ALL_TORS else row.dst},{row.bytes},{row.duration_us}\n"
                 for row in sorted(self.rows))
        return "start_us,src,dst,bytes,duration_us\n" + "".join(lines)

    def stream(self, pair: Pair, links: float, start_us: int = 0, end_us: int | None = None) -> None:
        duration = min(self.length_us, end_us or self.length_us) - start_us
        self.rows.append(Row(start_us, *pair, round(links * self.fabric.link_bytes_per_us * duration), duration))

    def skewed(self, mean: float) -> float:
        return mean * self.rng.lognormvariate(-self.skew**2 / 2, self.skew)

    def width(self, least: int, most: int) -> int:
        return min(most, round(log_uniform(self.rng, least, max(least, most))))

    def shuffled_tors(self) -> list[int]:
        return self.rng.sample(range(self.fabric.tors), self.fabric.tors)

    def groups(self, size: int) -> Iterator[Pair]:
        tors = self.shuffled_tors()
        for first in range(0, len(tors), size):
            yield from itertools.permutations(tors[first:first + size], 2)

    def permutations(self, count: int) -> list[list[Pair]]:
        """Each gives every ToR one peer to send to, and no two share a pair."""
        tors = self.shuffled_tors()
        shifts = self.rng.sample(range(1, len(tors)), count)
        return [list(zip(tors, tors[shift:] + tors[:shift])) for shift in shifts]


def log_uniform(rng: random.Random, least: float, most: float) -> float:
    return math.exp(rng.uniform(math.log(least), math.log(most)))


# Each kind of traffic adds about `links` to the ToRs that take part, and returns what it drew.


def all_to_all(mix: Mix, links: float) -> str:
    size = mix.width(4, mix.fabric.tors)
    for pair in mix.groups(size):
        mix.stream(pair, mix.skewed(links / (size - 1)))
    return f"groups of {size}, {links / (size - 1):.2f} links a pair"


def collective(mix: Mix, links: float) -> str:
    size = mix.width(4, mix.fabric.tors)
    mean = links / (size - 1) * mix.fabric.link_bytes_per_us * mix.length_us * mix.rng.uniform(0.4, 1)
    mix.rows += (Row(0, *pair, round(mix.skewed(mean)), 0) for pair in mix.groups(size))
    return f"groups of {size}, {mean / 1e9:.2f} GB a pair"


def warm(mix: Mix, links: float) -> str:
    peers = min(mix.fabric.tors - 1, math.ceil(links / mix.rng.uniform(0.1, 0.5)))
    for pair in itertools.chain(*mix.permutations(peers)):
        mix.stream(pair, mix.skewed(links / peers))
    return f"{peers} peers, {links / peers:.2f} links each"


def flap(mix: Mix, links: float) -> str:
    turns = mix.rng.choice([2, 2, 2, 3, 4])
    peers = mix.width(1, min(mix.fabric.demand_aware, (mix.fabric.tors - 1) // turns))
    turn_us = round(log_uniform(mix.rng, 8_000, 120_000) / turns)
    senders = max(2, MOST_FLAP_ROWS * turn_us // (mix.length_us * peers))
    each = min(3.0, links / peers)
    sets = [[(pair, mix.skewed(each)) for pair in pairs[:senders]] for pairs in mix.permutations(turns * peers)]
    for turn, start in enumerate(range(0, mix.length_us, turn_us)):
        for pair, rate in itertools.chain(*sets[turn % turns::turns]):
            mix.stream(pair, rate, start, start + turn_us)
    return f"{turns} sets of {peers} peers, {each:.2f} links each, period {turn_us * turns / 1000:.0f} ms"


def fan(mix: Mix, links: float, inward: bool) -> str:
    tors = mix.shuffled_tors()
    hubs, peers = mix.width(1, len(tors) // 4), mix.width(len(tors) // 4, len(tors) - 1)
    for hub in tors[:hubs]:
        for peer in mix.rng.sample([tor for tor in tors if tor != hub], peers):
            mix.stream((peer, hub) if inward else (hub, peer), mix.skewed(links / peers))
    return f"{hubs} ToRs with {peers} peers, {links / peers:.2f} links each"


def hot_pairs(mix: Mix, links: float) -> str:
    """Pairs of a link or more, among ToRs of skewed popularity. Each that ends is replaced by another."""
    life_us = log_uniform(mix.rng, 50_000, 2 * mix.length_us)
    together = mix.rng.random() < 0.3
    shifts = list(itertools.accumulate(round(life_us * mix.rng.uniform(0.5, 1.5)) for _ in range(100)))
    tors = range(mix.fabric.tors)
    senders, receivers = ([mix.skewed(1) for _ in tors] for _ in range(2))
    for _ in range(round(links * len(tors) / 1.3)):
        start = 0
        while start < mix.length_us:
            (src,), (dst,) = mix.rng.choices(tors, senders), mix.rng.choices(tors, receivers)
            if src == dst:
                continue
            own_end = start + round(life_us * mix.rng.uniform(0.5 if start else 0.1, 1.5))
            end = next(at for at in shifts if at > start) if together else own_end
            mix.stream((src, dst), mix.rng.choice([1, 1, 1, 2, 3]) - mix.rng.uniform(0, 0.5), start, end)
            start = end
    return f"{links:.1f} links a ToR, for {life_us / 1000:.0f} ms{', moving together' if together else ''}"


def pausing(mix: Mix, links: float) -> str:
    """Lasting pairs that stop and start at random."""
    burst_us = log_uniform(mix.rng, 30_000, 300_000)
    pause_us = burst_us * mix.rng.uniform(0.2, 2)
    peers = min(mix.fabric.tors - 1, math.ceil(links * (1 + pause_us / burst_us / 2)))
    for pair in itertools.chain(*mix.permutations(peers)):
        start, rate = 0, mix.skewed(0.9)
        while start < mix.length_us:
            end = start + round(burst_us * mix.rng.uniform(0.3, 1.7))
            mix.stream(pair, rate, start, end)
            start = end + round(pause_us * mix.rng.uniform(0.05, 1.95))
    return f"{peers} peers, {burst_us / 1000:.0f} ms on and {pause_us / 1000:.0f} off"


def repeat_ring(mix: Mix, pairs: list[Pair], links: float) -> str:
    period_us = round(log_uniform(mix.rng, 60_000, 400_000))
    on_us = round(period_us * mix.rng.uniform(0.2, 0.7))
    for start in range(mix.rng.randrange(period_us // 2), mix.length_us, period_us):
        for pair in pairs:
            mix.stream(pair, links, start, start + on_us)
    return f"{links:.1f} links for {on_us // 1000} ms in {period_us // 1000}"


def jobs(mix: Mix, links: float) -> str:
    """Rings that share their ToRs, each with its own period."""
    rings = mix.permutations(mix.rng.randint(2, 4))
    return ", ".join(repeat_ring(mix, pairs, links * 1.5 / len(rings)) for pairs in rings)


def stop_and_go(mix: Mix, links: float) -> str:
    """A heavy ring that pauses, among steady light pairs that could take all of its ports."""
    peers, each = mix.fabric.demand_aware, mix.rng.uniform(0.15, 0.5)
    ring, *light = mix.permutations(1 + peers)
    for pair in itertools.chain(*light):
        mix.stream(pair, mix.skewed(each))
    return f"{repeat_ring(mix, ring, max(1.0, links - peers * each))}, beside {peers} peers of {each:.2f}"


def exchange(mix: Mix, links: float) -> str:
    """Every ToR meets the others of its group in turn."""
    size, turn_us = mix.width(4, mix.fabric.tors), round(log_uniform(mix.rng, 10_000, 60_000))
    tors = mix.shuffled_tors()
    groups = [tors[first:first + size] for first in range(0, len(tors) - size + 1, size)]
    for turn, start in enumerate(range(0, mix.length_us, turn_us)):
        shift = 1 + turn % (size - 1)
        for group in groups:
            for pair in zip(group, group[shift:] + group[:shift]):
                mix.stream(pair, links, start, start + turn_us)
    return f"groups of {size}, {links:.1f} links, new partners every {turn_us / 1000:.0f} ms"


def incast(mix: Mix, _links: float) -> str:
    """Everyone sends to a few ToRs, about as much as their rotor downlinks take."""
    tors = mix.shuffled_tors()
    hubs, total = mix.width(1, 3), mix.fabric.rotor * ROTOR_DUTY * mix.rng.uniform(0.8, 1.4)
    for src, hub in itertools.product(tors[hubs:], tors[:hubs]):
        mix.stream((src, hub), mix.skewed(total / (len(tors) - hubs)))
    return f"{total:.1f} links into each of {hubs}"


KINDS: dict[str, Callable[[Mix, float], str]] = {
    "alltoall": all_to_all,
    "collective": collective,
    "warm": warm,
    "flap": flap,
    "fanin": lambda mix, links: fan(mix, links, inward=True),
    "fanout": lambda mix, links: fan(mix, links, inward=False),
    "hot": hot_pairs,
    "pause": pausing,
    "jobs": jobs,
    "stopgo": stop_and_go,
    "exchange": exchange,
    "incast": incast,
}


def draw_fabric(rng: random.Random) -> Fabric:
    tors = rng.choice([16, 24, 32, 48, 64, 96])
    static, rotor, demand_aware = rng.randint(3, 8), rng.randint(4, 16), rng.randint(2, min(12, tors // 4))
    if tors >= 64 and rng.random() < 0.5:
        static, rotor, demand_aware = 16, 32, 16
    link_gbps = rng.choice([100, 100, 100, 200, 400])
    buffer_mib = rng.choice([32, 64, 128]) * link_gbps // 100
    return Fabric(tors, link_gbps, buffer_mib, static, rotor, demand_aware, round(log_uniform(rng, 100, 200_000)))


def draw(seed: int, kinds: list[str]) -> Mix:
    rng = random.Random(seed)
    fabric = draw_fabric(rng)
    length_ms = max(rng.randint(400, 800), 8 * fabric.dark_us // 1000)
    mix = Mix(rng, fabric, length_ms * 1000, skew=rng.choice([0, rng.uniform(0, 1.2)]))
    spread = rng.choice([0, rng.uniform(0.3, 1)]) * fabric.rotor * ROTOR_DUTY
    # From traffic that any wiring carries to traffic that none does.
    links = rng.uniform(0.3, 1.3) * (fabric.links - spread / 2)
    shares = {kind: rng.uniform(0.2, 1) for kind in rng.sample(kinds, min(len(kinds), rng.choice([1, 1, 2, 3])))}
    for kind, share in shares.items():
        mix.parts.append(f"{kind} ({KINDS[kind](mix, links * share / sum(shares.values()))})")
    if spread:
        for src in range(fabric.tors):
            mix.stream((src, ALL_TORS), spread)
        mix.parts.append(f"background ({spread:.1f} links)")
    return mix
