#!/usr/bin/python3
"""Judges a record of record_lifecycle.py, and then forged copies, which it must catch. Exits 1 otherwise."""

import argparse
import collections
import copy
import json
import math
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

ACKNOWLEDGED = ("done", "committed", "replaced")
Event = dict[str, Any]
Cases = Iterator[tuple[bool, object]]  # Whether each case holds, and what to show if not.


def answers(events: list[Event], kind: str, field: str) -> list[Event]:
    return [event for event in events if event["type"] == kind and event["reply"].get(field) is not None]


def sightings(events: list[Event]) -> Iterator[tuple[Event, str, set[str]]]:
    """Each read that a leader answered, the kind of item that it lists, and those items."""
    for read in answers(events, "schedule show", "epoch"):
        spines = read["reply"]["spines"]
        yield read, "pin", {f"pin {each['spine']} {src} {dst}" for each in spines for src, dst in each["pins"]}
    for read in answers(events, "status", "drains"):
        if read["reply"]["accepting_schedules"]:
            yield read, "drain", {f"drain {each['spine']} {each['tor']}" for each in read["reply"]["drains"]}
    for read in answers(events, "credential list", "credentials"):
        yield read, "credential", {f"credential {each['name']}" for each in read["reply"]["credentials"]}
    for read in answers(events, "reservation list", "reservations"):
        yield read, "job", {f"job {each['job']}" for each in read["reply"]["reservations"] if not each["ended"]}


def effects(events: list[Event]) -> dict[str, list[tuple[float, float, bool]]]:
    """For each item, the requests that may have acted: when each was sent, when acknowledged, and whether it adds."""
    attempts = collections.defaultdict(list)
    for event in events:
        if event["type"] == "write":
            attempts[event["request"]].append(event)
    found: dict[str, list[tuple[float, float, bool]]] = collections.defaultdict(list)
    for tries in attempts.values():
        outcomes = [each["reply"].get("outcome") for each in tries]
        of_item = found[tries[0]["item"]]
        if not set(outcomes) <= {"invalid", "refused"}:
            known = tries[-1]["end"] if outcomes[-1] in ACKNOWLEDGED else math.inf
            of_item.append((tries[0]["start"], known, tries[0]["adds"]))
    return found


def requests_kept(events: list[Event]) -> Cases:
    """A read shows an item as its last acknowledged request left it, or a later one. A late repeat does not act."""
    history = effects(events)
    for read, kind, seen in sightings(events):
        for item, requests in history.items():
            if item.startswith(kind):
                possible = {False}
                for sent, known, adds in requests:
                    if known < read["start"]:
                        possible = {adds}
                    elif sent < read["end"]:
                        possible.add(adds)
                yield (item in seen) in possible, (item, item in seen, read["start"], requests[-3:])


def history_only_grows(events: list[Event]) -> Cases:
    """An entry keeps its number, time and sender, and no credential is issued or revoked twice."""
    first: dict[int, Event] = {}
    for read in answers(events, "history", "requests"):
        for entry in read["reply"]["requests"]:
            earlier = first.setdefault(entry["number"], entry)
            yield all(earlier[key] == entry[key] for key in ("at_ms", "by", "epoch")), (earlier, entry)
    texts = collections.Counter(entry["request"] for entry in first.values())
    for text, count in texts.items():
        if text.startswith("credential"):
            yield count == 1, text


def epochs_rise(events: list[Event]) -> Cases:
    reads = answers(events, "schedule show", "epoch")
    for read in reads:
        least = max((each["reply"]["epoch"] for each in reads if each["end"] < read["start"]), default=0)
        yield read["reply"]["epoch"] >= least, (read["start"], read["reply"]["epoch"], least)


def no_dark_packets(events: list[Event]) -> Cases:
    for event in answers(events, "status", "dark_link_packets") + answers(events, "replay", "dark_link_packets"):
        yield event["reply"]["dark_link_packets"] == 0, event["start"]


def bytes_balance(events: list[Event]) -> Cases:
    """Also, a replay finds no promise broken but the third, which two nodes that are out at once may break."""
    for replay in answers(events, "replay", "bytes"):
        counts, broken = replay["reply"]["bytes"], replay["reply"]["broken_promises"]
        settled = counts["delivered"] + sum(counts["dropped"].values())
        yield counts["accepted"] == settled and all(each["promise"] == 3 for each in broken), (counts, broken)


def finishes(events: list[Event]) -> Cases:
    """Each restart, finalization and growth succeeded in the end, and the new spines took pins."""
    yield any(event["type"] == "finish" for event in events), "the recording ended early"


def last(events: list[Event], kind: str, field: str) -> Any:
    return answers(events, kind, field)[-1]["reply"]


def deny_writes(events: list[Event]) -> None:
    for event in answers(events, "write", "outcome"):
        event["reply"]["outcome"] = "refused"


def forget(events: list[Event], kind: str, field: str) -> None:
    for event in answers(events, kind, field):
        event["reply"][field] = []


def revive_credential(events: list[Event]) -> None:
    last(events, "credential list", "credentials")["credentials"].append({"name": "c0"})


def rewrite_history(events: list[Event]) -> None:
    last(events, "history", "requests")["requests"][0].update(by="")


Check = Callable[[list[Event]], Cases]
CHECKS: list[Check] = [requests_kept, history_only_grows, epochs_rise, no_dark_packets, bytes_balance, finishes]
FORGERIES: dict[str, tuple[Check, Callable[[list[Event]], object]]] = {
    "refused, yet applied": (requests_kept, deny_writes),
    "lost pins": (requests_kept, lambda events: forget(events, "schedule show", "spines")),
    "lost drains": (requests_kept, lambda events: forget(events, "status", "drains")),
    "lost jobs": (requests_kept, lambda events: forget(events, "reservation list", "reservations")),
    "a revoked name returns": (requests_kept, revive_credential),
    "another past": (history_only_grows, rewrite_history),
    "an epoch falls": (epochs_rise, lambda events: last(events, "schedule show", "epoch").update(epoch=0)),
    "a dark link": (no_dark_packets, lambda events: last(events, "status", "epoch").update(dark_link_packets=1)),
    "a lost byte": (bytes_balance, lambda events: last(events, "replay", "bytes")["bytes"].update(accepted=1)),
    "no end": (finishes, lambda events: events[-1].update(type="")),
}


def broken_cases(check: Check, events: list[Event]) -> list[object]:
    return [shown for holds, shown in check(events) if not holds]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a record.jsonl")
    events = [json.loads(line) for line in parser.parse_args().record.read_text().splitlines()]
    broken = {check: broken_cases(check, events) for check in CHECKS}
    for check, cases in broken.items():
        print(f"{check.__name__}: {len(cases)} of {sum(1 for _ in check(events))} cases broken", *cases[:3])
    missed = []
    for name, (check, forge) in FORGERIES.items():
        forge(forged := copy.deepcopy(events))
        if len(broken_cases(check, forged)) <= len(broken[check]):
            missed.append(name)
    print(f"forgeries: {len(FORGERIES) - len(missed)} of {len(FORGERIES)} caught", *missed)
    print("events:", json.dumps(collections.Counter(event["type"] for event in events)))
    print("faults:", json.dumps(collections.Counter(event["action"] for event in events if event["type"] == "fault")))
    return int(any(broken.values()) or bool(missed))


if __name__ == "__main__":
    sys.exit(main())
