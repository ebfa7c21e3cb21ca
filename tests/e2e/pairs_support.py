"""Reading and checking pairs.csv."""

import json
from collections import Counter

from jobs_support import rows_of

GBIT_MS = 125_000  # The bytes of 1 Gb/s in a millisecond.


def write_trace(folder, rows):
    lines = ["start_us,src,dst,bytes,duration_us", *(",".join(map(str, row)) for row in rows)]
    (folder / "t.csv").write_text("\n".join(lines) + "\n")


def stream(src, dst, gbps, start_ms=0, ms=100):
    return start_ms * 1000, src, dst, gbps * ms * GBIT_MS, ms * 1000


def pairs_that_add_up(results, trace):
    counts = json.loads((results / "summary.json").read_text())["bytes"]
    pairs = {(row.pop("src"), row.pop("dst")): {name.removesuffix("_bytes"): json.loads(text or "null")
                                                for name, text in row.items()}
             for row in rows_of(results / "pairs.csv")}
    offered = Counter()
    for row in trace:
        offered[row["src"], row["dst"]] += int(row["bytes"]) * (row["src"] != row["dst"])
    assert +Counter({pair: row["offered"] for pair, row in pairs.items()}) == +offered
    totals = counts["delivered_by_path"] | {"delivered": counts["delivered"],
                                            "dropped": sum(counts["dropped"].values())}
    assert {name: sum(row[name] for row in pairs.values()) for name in totals} == totals
    for pair, row in pairs.items():
        assert sum(row[path] for path in counts["delivered_by_path"]) == row["delivered"]
        assert row["delivered"] + row["dropped"] <= row["offered"]
        assert pair == ("*", "*") or min(row[name] for name in totals) >= 0, (pair, row)
    return pairs
