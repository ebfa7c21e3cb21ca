"""Print where the time went, from the machines' results folders."""

import argparse
import json
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

from machines.plan import FAULT_AT_S, Plan, Program, Turn
from machines.records import load_needs
from machines.usage import STATES
from needs import PHASES, Need, find_bursts, finishes, marks, print_bursts, rank

CALM = 0.05  # A machine that loses less of its time than this.
LOSS_BANDS = ((0, CALM), (CALM, 0.2), (0.2, 0.4), (0.4, math.inf))
COUNTER_READS_MS = 0.5
AFTER_FAULT_MS = (0, 300, 1500, math.inf)
LAST_HOSTS_NAMED = 5
WAIT_COLUMNS = ["Needs", "p50, ms", "p90", "p99", "Never met"]
Json = dict[str, Any]


@dataclass
class Outcome:
    turn: Turn
    program: Program
    needs: list[Need]  # But for those with an end on a machine that the fault hit.
    summary: Json
    machines: dict[str, Json]

    def __post_init__(self) -> None:
        self.hosts = self.program.machines_of("tor")
        self.place = dict(self.program.places)
        gone = {host for host, machine in enumerate(self.hosts) if self.machines.get(machine, {}).get("hit")}
        self.needs = [need for need in self.needs if need.host not in gone and need.receiver not in gone]

    def share(self, machine: str, state: str) -> float:
        """Not a number if the machine left no results."""
        return float(self.machines.get(machine, {}).get("shares", {}).get(state, math.nan))

    def steady(self) -> list[Need]:
        return [need for need in self.needs if not self.turn.fault or need.onset < FAULT_AT_S * 1000]

    def between_calm_hosts(self, needs: list[Need]) -> list[Need]:
        calm = [self.share(machine, "lost") < CALM for machine in self.hosts]
        return [need for need in needs if calm[need.host] and calm[need.receiver]]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("pack", type=Path, help="the folder that `prepare` made")
    parser.add_argument("fetched", type=Path, nargs="+", help="folders with the results folders anywhere in them")
    parser.add_argument("--brief", action="store_true", help="only the table with a row for each turn")


def ms(time: float) -> str:
    return "never" if math.isinf(time) else "" if math.isnan(time) else f"{time:.1f}"


def percent(share: float) -> str:
    return "" if math.isnan(share) else f"{share:.0%}"


def print_table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print()
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(map(str, row)), "|")


def waits(needs: list[Need]) -> list[str]:
    if not (times := sorted(need.lit for need in needs)):
        return ["0", "", "", "", ""]
    unmet = times.count(math.inf) / len(times)
    return [str(len(times)), *(ms(rank(times, share)) for share in (0.5, 0.9, 0.99)), f"{unmet:.3%}"]


def notes_on(outcome: Outcome, recorder: str) -> Iterable[str]:
    used = set(outcome.place.values())
    if absent := [each for each in used if "shares" not in outcome.machines.get(each, {})]:
        yield f"{len(absent)} machines were late or left no results, such as {min(absent)}"
    if not outcome.needs:
        yield "NO RECORD"
    if outcome.turn.fault:
        yield f"the fault hit {sum(bool(facts.get('hit')) for facts in outcome.machines.values())}"
    if not outcome.program.bare:
        ready_s = outcome.machines.get(recorder, {}).get("ready_s")
        yield f"ready in {ready_s} s" if ready_s else "not ready in time"
    if summary := outcome.summary:
        yield from (f"promise {number} BROKEN" for number in {each["promise"] for each in summary["broken_promises"]})
        if not summary["complete"]:
            yield "the record is incomplete"
        if not summary["setup"].get("control_only"):
            yield f"{sum(summary['bytes']['dropped'].values()) / 1e9:.3g} GB dropped"
        yield f"{summary['control']['term_changes']} term changes"


def overview(outcome: Outcome, recorder: str) -> list[str]:
    needs = outcome.steady()
    losses = [facts["shares"]["lost"] for facts in outcome.machines.values() if "shares" in facts] or [math.nan]
    return [outcome.turn.name, *waits(needs), *waits(outcome.between_calm_hosts(needs))[3:],
            " / ".join(map(percent, marks(losses))), "; ".join(notes_on(outcome, recorder))]


def print_limit(summary: Json) -> None:
    hop, dark = summary["round_trip_us"] / 2000, summary["setup"]["dark_ms"]
    hops = summary.get("partial_hops", summary["retarget_hops"])
    plan, sync = hops["plan"]["p50_ms"] or 0, summary["log_sync"]["p50_ms"] or 0
    least = dark + COUNTER_READS_MS + plan + 4 * hop
    print(f"\nThe limit is {least:.1f} ms: {dark:g} dark, {COUNTER_READS_MS} for two reads of counters, {plan:g} to "
          f"plan, and four hops of {hop:.2f}. With two more hops and a sync of {sync:g}, a need that evicts takes "
          f"{least + 2 * hop + sync:.1f}.")
    if not summary["complete"]:
        print("The record is incomplete, so the hops are of the circuits that it holds.")
    print_table(["What a need waits for, ms", *hops],
                ([label, *("" if hop[key] is None else hop[key] for hop in hops.values())]
                 for label, key in (("p50", "p50_ms"), ("p99", "p99_ms"), ("Of the need at p99", "of_p99_ms"))))


def print_phases(outcome: Outcome, needs: list[Need]) -> None:
    rows = []
    for phase in ("lit",) if outcome.program.bare else PHASES:
        for label, unit, share in (("needs", "need", 1), ("hosts, by their p50", "host", 0.5),
                                   ("hosts, by their p99", "host", 0.99), ("switches, by their p99", "switch", 0.99)):
            counted = (need for need in needs if unit != "switch" or need.lit < math.inf)
            if ends := finishes(counted, phase, unit, share).values():
                half, most, last = marks(ends)
                rows.append([f"{phase.capitalize()}: {label}", ms(half), ms(most), ms(last), ms(last - most)])
    print_table(["Ms from the need", "Half", "90%", "The last", "The tail"], rows)
    if again := [need.planned - need.tried for need in needs if need.tried < need.planned < math.inf]:
        print(f"\n{len(again) / len(needs):.2%} of the needs were planned again, {median(again):.1f} ms later at the "
              "median. The hop `queue` includes that time.")


def print_states(outcome: Outcome) -> None:
    by_kind = defaultdict(set)
    for process, machine in outcome.program.places:
        if "shares" in outcome.machines.get(machine, {}):
            by_kind[outcome.program.kinds[process]].add(machine)
    print_table(["The median machine", "Machines", *map(str.capitalize, STATES), "Lost, at p90", "Awaiting a core"], (
        [kind.capitalize(), len(machines),
         *(percent(median(outcome.share(each, state) for each in machines)) for state in STATES),
         percent(rank((outcome.share(each, "lost") for each in machines), 0.9)),
         percent(median(outcome.share(each, "queued") for each in machines))] for kind, machines in by_kind.items()))


def print_causes(outcome: Outcome, needs: list[Need]) -> None:
    """Parts the needs by the lost time of each machine on their way."""
    def lost_by(role: str) -> dict[int, float]:
        return {int(process.split(":")[1]): outcome.share(machine, "lost")
                for process, machine in outcome.program.places if process.startswith(f"{role}:")}

    hosts, switches, collectors = map(lost_by, ("tor", "switch", "collector"))
    calm = outcome.between_calm_hosts(needs)
    groups = {
        "Its host": [(hosts[need.host], need) for need in needs],
        "Calm ends; its first collector": [(collectors[need.host % len(collectors)], need) for need in calm],
        "Calm ends; its switch": [(switches[need.switch], need) for need in calm if need.switch in switches],
    }
    print_table(["Needs, by who lost time", *WAIT_COLUMNS], (
        [f"{who} lost {low:.0%} to {min(high, 1):.0%}", *waits(chosen)]
        for who, losses in groups.items() for low, high in LOSS_BANDS
        if (chosen := [need for lost, need in losses if low <= lost < high])))
    loads: dict[int, int] = defaultdict(int)
    for need in needs:
        loads[need.host] += 1
    ends = finishes(needs, "lit", "host", 0.99)
    print_table(["The last hosts", "p99, ms", "Needs, over the mean", "Lost", "Idle", "Shares its machine with"], (
        [f"tor:{host} on {outcome.hosts[host]}", ms(ends[host]), f"{loads[host] / mean(loads.values()):.2f}",
         *(percent(outcome.share(outcome.hosts[host], state)) for state in ("lost", "idle")),
         len(outcome.program.on(outcome.hosts[host])) - 1]
        for host in sorted(ends, key=ends.__getitem__, reverse=True)[:LAST_HOSTS_NAMED]))


def print_recovery(outcome: Outcome) -> None:
    rows = []
    for begin, end in zip(AFTER_FAULT_MS, AFTER_FAULT_MS[1:]):
        needs = [need for need in outcome.needs if begin <= need.onset - FAULT_AT_S * 1000 < end]
        rows.append([f"From {begin:g} ms", *waits(needs), *waits(outcome.between_calm_hosts(needs))[3:]])
    print_table(["After the fault", *WAIT_COLUMNS, "Calm hosts' p99", "Their never met"], rows)


def print_turn(outcome: Outcome) -> None:
    print(f"\n## {outcome.turn.name}, at {outcome.program.tors} ToRs")
    if outcome.summary:
        print_limit(outcome.summary)
    print_phases(outcome, needs := outcome.steady())
    print_states(outcome)
    print_causes(outcome, needs)
    if outcome.turn.fault:
        print_recovery(outcome)
    if bursts := find_bursts([need for need in needs if need.planned < math.inf], outcome.program.tors):
        print("\n```")
        print_bursts(bursts)
        print("```")


def main(options: argparse.Namespace) -> None:
    plan = Plan.load(options.pack)
    files = [path for folder in options.fetched for path in sorted(folder.rglob("*"))]
    by_name = {path.name: path for path in files}
    facts: dict[str, dict[str, Json]] = defaultdict(dict)
    for line in (line for path in files if path.name == "turns.jsonl" for line in path.read_text().splitlines()):
        entry = json.loads(line)
        facts[entry["turn"]][entry["machine"]] = entry
    outcomes = []
    for turn in (turn for turn in plan.turns if turn.name in facts):
        needs, summary = by_name.get(f"{turn.name}.needs.xz"), by_name.get(f"{turn.name}.summary.json")
        outcomes.append(Outcome(turn, plan.programs[turn.program], load_needs(needs) if needs else [],
                                json.loads(summary.read_text()) if summary else {}, facts[turn.name]))
    print(f"# {len(plan.machines)} machines\n\n{len(outcomes)} of {len(plan.turns)} turns were "
          f"played. A calm machine lost under {CALM:.0%} of its time. Figures are of the time before any fault.")
    print_table(["Turn", *WAIT_COLUMNS, "Calm hosts' p99", "Their never met", "Lost: half / 90% / the last", "Notes"],
                (overview(outcome, plan.machines[0]) for outcome in outcomes))
    for outcome in outcomes:
        if outcome.steady() and not options.brief:
            print_turn(outcome)
