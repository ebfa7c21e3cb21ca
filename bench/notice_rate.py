#!/usr/bin/env python3
"""Measures how many notice rows a second a running cluster takes, through each interface.

    bench/notice_rate.py build/heliostat CLUSTER_FOLDER http://127.0.0.1:PORT

The cluster must come from `heliostat up`, so that the leader's CPU time can be read.
"""

import json
import random
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROWS = 960_000
HOUR_US = 3_600_000_000


def main() -> None:
    binary, folder, url = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
    tors = tomllib.loads((folder / "fabric.toml").read_text())["tors"]
    token = (folder / "credentials" / "scheduler.token").read_text().strip()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    rng = random.Random(1)
    rows = [f"{HOUR_US + rng.randrange(HOUR_US)},{n % tors},{(n + 1) % tors},1200000000,100000\n" for n in range(ROWS)]

    def table(count: int) -> bytes:
        return ("start_us,src,dst,bytes,duration_us\n" + "".join(rows[:count])).encode()

    def command(*args: str) -> dict[str, int]:
        done = subprocess.run([binary, *args, "--cluster", folder, "--json"], stdout=subprocess.PIPE)
        return dict(json.loads(done.stdout))

    def post(path: str, body: bytes) -> int:
        with opener.open(urllib.request.Request(url + path, body, {"Authorization": f"Bearer {token}"})) as response:
            return int(json.load(response).get("accepted", 0))

    def measure(name: str, jobs: int, send: Callable[[int], int]) -> None:
        leader = ("controller", command("status")["leader"])
        nodes = json.loads((folder / "nodes.json").read_text())
        loop = Path(f"/proc/{next(node['pid'] for node in nodes if (node['role'], node['id']) == leader)}/schedstat")
        cpu_ns, began = int(loop.read_text().split()[0]), time.monotonic()
        with ThreadPoolExecutor(jobs) as pool:
            taken = sum(pool.map(send, range(jobs)))
        seconds, cpu_ns = time.monotonic() - began, int(loop.read_text().split()[0]) - cpu_ns
        assert taken == ROWS
        print(f"{name:40} {taken / seconds:10,.0f} rows/s, {cpu_ns / taken:4.0f} ns of the leader's loop a row")
        for job in range(jobs):
            post(f"/v1/notices/withdraw?job=j{job}", b"")

    def measure_http(jobs: int, each: int) -> None:
        body = table(each)
        measure(f"HTTP, {jobs} jobs, {each} rows a request", jobs,
                lambda job: sum(post(f"/v1/notices?job=j{job}", body) for _ in range(ROWS // jobs // each)))

    with tempfile.NamedTemporaryFile(suffix=".csv") as file:
        Path(file.name).write_bytes(table(ROWS))
        measure("notices send, one file", 1, lambda _: command("notices", "send", file.name, "--job", "j0")["accepted"])
    measure_http(1, 160_000)
    measure_http(1, 10_000)
    measure_http(16, 1_000)
    measure_http(32, 200)


if __name__ == "__main__":
    main()
