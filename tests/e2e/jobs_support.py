"""Rehearses jobs, mostly on a fabric whose times can be worked out on paper."""

import csv
import json
from types import SimpleNamespace

# Each ToR sends and receives 1,000 bytes a microsecond.
ELECTRICAL = "tors = 16\n[static]\nspines = 0\n[rotor]\nspines = 0\n[demand_aware]\nspines = 0\n[packet]\ngbps = 8\n"


def rows_of(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def play(heliostat, folder, *options, trace="t.csv", fabric=ELECTRICAL, out="r"):
    (folder / "f.toml").write_text(fabric)
    done = heliostat("rehearse", "--trace", trace, "--fabric", "f.toml", "--out", out, "--json", *options)
    summary = json.loads(done.stdout)
    assert summary["complete"] and summary["warnings"] == []
    assert summary["bytes"]["accepted"] == summary["setup"]["trace_bytes"]
    flows = [SimpleNamespace(line=int(row["line"]), pair=(row["src"], row["dst"]), bytes=int(row["bytes"]),
                             start=int(row["start_us"]), end=int(row["start_us"]) + int(row["completion_us"]))
             for row in rows_of(folder / out / "flows.csv")]
    jobs = {row["job"]: (int(row["start_us"]), int(row["end_us"])) for row in rows_of(folder / out / "jobs.csv")}
    return SimpleNamespace(summary=summary, flows=flows, jobs=jobs)


def sent_by_pair(flows):
    sent = {}
    for flow in flows:
        pair = tuple(map(int, flow.pair))
        sent[pair] = sent.get(pair, 0) + flow.bytes
    return sent
