"""What one machine does with its time, by the kernel's counts."""

import os
from collections import Counter
from contextlib import suppress
from pathlib import Path

STATES = ("computing", "sending", "other work", "disk", "lost", "idle")
MACHINE_COUNTS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def stat_fields(pid: int) -> list[str]:
    """Those that follow the process's name, which may have spaces."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def children_of(parent: int) -> list[int]:
    children = []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):  # It has just ended.
            if int(stat_fields(pid)[1]) == parent:
                children.append(pid)
    return children


def read_counts(pids: list[int]) -> dict[int, Counter[str]]:
    """In clock ticks: the machine's under 0, and those of each of the processes that is alive."""
    words = Path("/proc/stat").read_text().split(maxsplit=len(MACHINE_COUNTS) + 1)[1:]
    counts = {0: Counter(dict(zip(MACHINE_COUNTS, map(int, words))))}
    for pid in pids:
        with suppress(OSError):
            fields = stat_fields(pid)
            waits = (int(path.read_text().split()[1]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
            queued = sum(waits) * os.sysconf("SC_CLK_TCK") // 10**9
            counts[pid] = Counter(own_user=int(fields[11]), own_system=int(fields[12]), queued=queued)
    return counts


def shares(before: dict[int, Counter[str]], after: dict[int, Counter[str]]) -> dict[str, float]:
    """Of the machine's cores. STATES add up to 1. Beside them, `queued` is how long our threads awaited a core."""
    spent = sum((after[key] - before[key] for key in before.keys() & after.keys()), Counter[str]())
    whole = sum(spent[name] for name in MACHINE_COUNTS) or 1
    ticks = {
        "computing": spent["own_user"],
        "sending": spent["own_system"] + spent["irq"] + spent["softirq"],
        "other work": max(0, spent["user"] + spent["nice"] + spent["system"] - spent["own_user"] - spent["own_system"]),
        "disk": spent["iowait"],
        "lost": spent["steal"],
        "idle": spent["idle"],
        "queued": spent["queued"],
    }
    return {state: round(count / whole, 4) for state, count in ticks.items()}
