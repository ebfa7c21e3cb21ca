"""Makes traces, replays them, and puts what the ToRs and switches recorded into the history."""

import csv
import json
import subprocess
import time
from concurrent.futures import wait

from .cluster import COMMAND_LIMIT_S, wait_until

BLOCK = 8  # Schedules and pins rewire ToRs within blocks of this many.
BYTES_PER_GBPS_US = 125
COLUMNS = ("start_us", "src", "dst", "bytes", "duration_us")
NOTICE_US = 50_000
LEADS_S = (1.5, 3, 6, 12, 24)
# What a replay says if the cluster, or its own process, was not ready by the start. It has then sent nothing.
NOT_READY = ("did not come up", "recording must begin before it")
REHEARSED_FAULTS = "".join(
    f'[[fault]]\nat_ms = {at_ms}\naction = "{action}"\ntarget = "{target}"\n'
    for at_ms, action, target in [(200, "kill", "leader"), (400, "kill", "tor:9"), (600, "restart-old", "leader")]
)


def others_and_mates(tors, src):
    others = [tor for tor in range(tors) if tor != src]
    return others, [tor for tor in others if tor // BLOCK == src // BLOCK]


def hot_spot(rng, tors, src):
    """Its length in microseconds, its destination and its Gb/s."""
    others, mates = others_and_mates(tors, src)
    return rng.randrange(100_000, 500_000), rng.choice(rng.choice([mates, others])), rng.randrange(60, 180)


def rows_of(rng, tors, length_us, src):
    """Steady traffic to every ToR that a schedule could join `src` to, hot spots that move, and some flows."""
    others, mates = others_and_mates(tors, src)
    for dst in ["*", *mates]:
        yield 0, src, dst, 4 * BYTES_PER_GBPS_US * length_us, length_us
    start_us = rng.randrange(200_000)
    while start_us < length_us - 500_000:
        span_us, dst, gbps = hot_spot(rng, tors, src)
        yield start_us, src, dst, gbps * BYTES_PER_GBPS_US * span_us, span_us
        if rng.random() < 0.1:
            yield start_us, src, rng.choice(others), rng.randrange(1, 10**8), 0
        start_us += span_us


def write_csv(path, columns, rows):
    with path.open("w") as file:
        csv.writer(file).writerows([columns, *rows])


def write_trace(path, rng, tors, seconds):
    """Returns the trace's rows."""
    rows = [row for src in range(tors) for row in rows_of(rng, tors, seconds * 10**6, src)]
    write_csv(path, COLUMNS, rows)
    return rows


def read_results(folder):
    if not (folder / "summary.json").exists():
        return {"circuits": [], "stages": []}
    with (folder / "circuits.csv").open() as file:
        circuits = [{key: int(value) for key, value in row.items()} for row in csv.DictReader(file)]
    stages = [json.loads(line) for line in (folder / "schedule.jsonl").read_text().splitlines()[1:]]
    return {"circuits": circuits, "stages": stages}


def accepted_bytes(cluster):
    """The first host's line of metrics about them, or None if it does not answer."""
    lines = cluster.fetch("tor:0", "GET", "/metrics", parse=str.splitlines)["reply"] or []
    return next((line for line in lines if line.startswith("heliostat_accepted_bytes_total")), None)


def start_replay(pool, cluster, log, folder, rng, seconds):
    """Returns a replay's future and its end, once bytes flow. One that is not ready in time gets a longer lead."""
    folder.mkdir()
    trace = folder / "trace.csv"
    rows = write_trace(trace, rng, cluster.fabric["tors"], seconds)
    hot = [row for row in rows if 0 < row[4] < seconds * 10**6]
    offered = {"offered_bytes": sum(row[3] for row in rows), "hot": hot}
    # A quarter of the ToRs announce their hot spots.
    notices = [(max(0, row[0] - NOTICE_US), *row) for row in hot if row[1] % 4 == 0]
    write_csv(folder / "notices.csv", ("notice_us", *COLUMNS), notices)

    def replay(start, lead_s):
        words = ["--notices", folder / "notices.csv", "--out", folder, "--at", start]
        answer = cluster.run("replay", trace, *words, limit_s=seconds + COMMAND_LIMIT_S)
        if not any(text in answer["error"] for text in NOT_READY):
            log.add("replay", start, seconds=seconds, lead_s=lead_s, **offered, **answer, **read_results(folder))

    for lead_s in LEADS_S:
        before = wait_until(lambda: accepted_bytes(cluster))
        start = time.time() + lead_s
        future = pool.submit(replay, start, lead_s)
        while not wait([future], timeout=0.2).done:
            if time.time() > start and accepted_bytes(cluster) not in (None, before):
                return future, start + seconds
    raise RuntimeError(f"no replay would start in {folder}")


def rehearse_twice(cluster, log, folder, rng):
    """Rehearses one trace and seed on different numbers of threads."""
    start = time.time()
    folder.mkdir()
    write_trace(folder / "trace.csv", rng, cluster.fabric["tors"], 1)
    (folder / "faults.toml").write_text(REHEARSED_FAULTS)
    command = [cluster.binary, "rehearse", "--fabric", cluster.folder / "fabric.toml"]
    command += f"--trace trace.csv --faults faults.toml --seed {rng.randrange(10**6)}".split()
    summaries = []
    for threads in "12":
        subprocess.run([*command, "--threads", threads, "--out", threads], cwd=folder, stdout=subprocess.DEVNULL)
        summaries.append(json.loads((folder / threads / "summary.json").read_text()))
    log.add("rehearsals", start, summaries=summaries)
