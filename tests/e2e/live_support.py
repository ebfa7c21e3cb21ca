"""Helpers for tests of real processes."""

import json
import time
from pathlib import Path

# Few processes, and timing loose enough for two busy cores.
SMALL_FABRIC = """
tors = 16
[static]
spines = 3
[rotor]
spines = 3
[demand_aware]
spines = 2
[consensus]
replicas = 3
election_timeout_ms = 150
[control]
stale_after_ms = 400
"""
HOT_SPOT_MS = 250
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def write_inputs(folder, seconds):
    """Writes f.toml and t.csv, in which each ToR has a hot spot that keeps moving. Returns the bytes."""
    (folder / "f.toml").write_text(SMALL_FABRIC)
    size = 10_000_000 * HOT_SPOT_MS
    rows = [
        f"{step * HOT_SPOT_MS * 1000},{src},{(src + 1 + step % 15) % 16},{size},{HOT_SPOT_MS * 1000}\n"
        for step in range(int(seconds * 1000 / HOT_SPOT_MS))
        for src in range(16)
    ]
    (folder / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    return size * len(rows)


def wait_until(condition, seconds=120):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.02)
    return result


def pids(folder):
    """By node name, from the folder's nodes.json, once there is one."""
    wait_until((folder / "nodes.json").exists)
    nodes = json.loads((folder / "nodes.json").read_text())
    return {f"{node['role']}:{node['id']}": node["pid"] for node in nodes}


def alive(pid):
    """A process shows as a zombie once its first thread ends, but holds its ports until the last does."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
        return "State:\tZ" not in status or "Threads:\t1\n" not in status
    except (FileNotFoundError, ProcessLookupError):
        return False


def kept_promises(folder):
    """Returns the summary, having checked it."""
    summary = json.loads((folder / "summary.json").read_text())
    counts = summary["bytes"]
    assert summary["broken_promises"] == []
    assert summary["dark_link_packets"] == 0
    assert counts["accepted"] == counts["delivered"] + sum(counts["dropped"].values())
    assert summary["score"]["circuits"] > 0
    return summary
