"""Joins a trace's needs with the stages and circuits that met them, and says when each phase ended."""

import bisect
import csv
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

SHORTEST_NEED_US = 50_000
PHASES = ("tried", "planned", "lit")
Stages = dict[tuple[int, int], list[tuple[int, int, bool]]]


class Need(NamedTuple):
    """Times are in ms: `onset` from the trace's start, and the others from `onset`.

    `planned` is of the stage that met it. `tried` is earlier if a circuit was planned before that one and never lit,
    as at a switch that stalled. They are infinite if no stage is known, and all three are for a need never met.
    """
    onset: float
    tried: float
    planned: float
    lit: float
    host: int
    receiver: int  # The host of the destination.
    switch: int
    evicts: bool


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def marks(values: Iterable[float]) -> list[float]:
    """When half had finished, when 90% had, and when the last had."""
    ordered = sorted(values)
    return [rank(ordered, share) for share in (0.5, 0.9, 1)]


def read_stages(schedule: Path) -> Stages:
    """For each pair, when each circuit was planned, on which spine, and whether another was then in its way."""
    stages: Stages = defaultdict(list)
    dst_of: dict[tuple[int, int], int] = {}
    src_of: dict[tuple[int, int], int] = {}

    def remove(spine: int, src: int | None) -> None:
        if src is not None and (dst := dst_of.pop((spine, src), None)) is not None:
            del src_of[spine, dst]

    for step in map(json.loads, schedule.read_text().splitlines()[1:]):
        spine, made = step["spine"], step.get("connect", [])
        for src, dst in made:
            stages[src, dst].append((step["at_us"], spine, (spine, src) in dst_of or (spine, dst) in src_of))
        for src, _ in step.get("disconnect", []):
            remove(spine, src)
        for src, dst in made:
            remove(spine, src)
            remove(spine, src_of.get((spine, dst)))
            dst_of[spine, src], src_of[spine, dst] = dst, src
    return stages


def read_needs(trace: Path, out: Path, first_tors: list[int], link_gbps: float) -> Iterator[Need]:
    """Those whose circuit was not lit already. `first_tors` has one for each host. A pair has one row at a time."""
    stages = read_stages(schedule) if (schedule := out / "schedule.jsonl").exists() else {}
    circuits = defaultdict(list)
    for row in csv.DictReader((out / "circuits.csv").read_text().splitlines()):
        circuits[row["src"], row["dst"]].append((int(row["up_us"]), float(row["down_us"] or "inf"), int(row["spine"])))
    for row in csv.DictReader(trace.read_text().splitlines()):
        onset, length = int(row["start_us"]), int(row["duration_us"])
        if row["dst"] == "*" or onset == 0 or length < SHORTEST_NEED_US:
            continue
        src, dst = int(row["src"]), int(row["dst"])
        host, receiver = (bisect.bisect(first_tors, tor) - 1 for tor in (src, dst))
        due = round(int(row["bytes"]) * 8 / length / 1000 / link_gbps)
        own = [each for each in sorted(circuits[row["src"], row["dst"]]) if each[1] > onset]
        for level in range(1, due + 1):
            enough = (each for each in own if sum(other[0] <= max(each[0], onset) < other[1] for other in own) >= level)
            up, _, spine = next(enough, (onset + length, 0, 0))
            if up >= onset + length:
                yield Need(onset / 1000, math.inf, math.inf, math.inf, host, receiver, -1, False)
            elif up > onset:
                spine = own[level - 1][2] if own[level - 1][0] == up else spine
                earlier = [stage for stage in stages.get((src, dst), []) if stage[0] <= up]
                at, _, evicts = max((stage for stage in earlier if stage[1] == spine), default=(math.inf, 0, False))
                lit_on = {each[2] for each in own if each[0] <= up}
                tried = min([at, *(time for time, other, _ in earlier if time >= onset and other not in lit_on)])
                tried_ms, planned_ms, lit_ms = ((time - onset) / 1000 for time in (tried, at, up))
                yield Need(onset / 1000, tried_ms, planned_ms, lit_ms, host, receiver, spine, evicts)


def even_first_tors(tors: int, hosts: int) -> list[int]:
    """As Heliostat deals ToRs to hosts."""
    return [host * tors // hosts for host in range(hosts)]


def find_bursts(needs: list[Need], tors: int) -> list[list[Need]]:
    by_onset = defaultdict(list)
    for need in needs:
        by_onset[need.onset].append(need)
    return [burst for burst in by_onset.values() if len(burst) >= tors]


def finishes(needs: Iterable[Need], phase: str, unit: str, share: float = 1) -> dict[int, float]:
    """A host or a switch has finished when this share of its needs has."""
    times = defaultdict(list)
    for index, need in enumerate(needs):
        times[index if unit == "need" else getattr(need, unit)].append(getattr(need, phase))
    return {key: rank(own, share) for key, own in times.items()}


def describe_needs(needs: list[Need]) -> str:
    return (f"{len(needs)} needs, {mean(need.evicts for need in needs):.0%} evict; mean ms until planned "
            f"{mean(need.planned for need in needs):.2f}, until lit {mean(need.lit for need in needs):.2f}")


def print_bursts(bursts: list[list[Need]]) -> None:
    print(f"{len(bursts)} bursts of {median(map(len, bursts))} needs; half, 90%, last and tail, as median (range)")
    for phase in PHASES:
        for unit in ("need", "host", "switch"):
            ends = [marks(finishes(burst, phase, unit).values()) for burst in bursts]
            columns = zip(*([*each, each[2] - each[1]] for each in ends))
            print(f"  {phase} by {unit}:", *(f"{median(c):.2f} ({min(c):.2f} to {max(c):.2f})" for c in columns))
    ordered = [sorted(burst, key=lambda need: need.lit) for burst in bursts]
    print("  first 90%:", describe_needs([need for burst in ordered for need in burst[:len(burst) * 9 // 10]]))
    print("  last 10%:", describe_needs([need for burst in ordered for need in burst[len(burst) * 9 // 10:]]))
    print("  the very last:", describe_needs([burst[-1] for burst in ordered]))
    for unit in ("host", "switch"):
        last = [getattr(burst[-1], unit) for burst in ordered]
        loads = [Counter(getattr(need, unit) for need in burst) for burst in ordered]
        share = median(load[each] / mean(load.values()) for each, load in zip(last, loads))
        print(f"  last {unit}: {Counter(last).most_common()}, with {share:.2f} times the mean's needs")
