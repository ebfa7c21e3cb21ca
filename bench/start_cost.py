#!/usr/bin/python3
"""What each role costs to start, and at rest, when the layout for many machines runs as processes on one.

    bench/start_cost.py build/heliostat 250              the layout for 250 machines
    bench/start_cost.py build/heliostat 1000 --rest-s 10

Other options go to `cluster init`. It needs root, for a loopback network of its own.
It fails unless the cluster becomes ready, and is still so after the rest.
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

Processes = dict[str, subprocess.Popen[bytes]]
Usage = dict[str, Counter[str]]


def usage_of(pid: int) -> Counter[str]:
    """Nanoseconds on a core and waiting for one, and turns on a core, of all threads."""
    usage: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has ended.
            counts = map(int, (thread / "schedstat").read_text().split())
            usage.update(dict(zip(("ran", "waited", "turns"), counts)))
    return usage


def usage_by_role(processes: Processes) -> Usage:
    roles: Usage = defaultdict(Counter)
    for name, process in processes.items():
        roles[name.split(":")[0]].update(usage_of(process.pid), processes=1)
    return roles


def packets_sent() -> int:
    loopback = next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
    return int(loopback.split(":")[1].split()[1])


def traffic_by_roles(processes: Processes) -> Usage:
    """The connections from each role to each other, and what has been sent on them."""
    owners = {}
    for name, process in processes.items():
        for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                owners[os.readlink(descriptor)] = name.split(":")[0]
    ends = {}
    for line in subprocess.check_output(["ss", "-tineOH", "state", "established"], text=True).splitlines():
        counts = {key: int(count) for key, count in re.findall(r" (ino|(?:data_)?segs_out|bytes_sent):(\d+)", line)}
        ends[tuple(line.split()[2:4])] = owners.get(f"socket:[{counts.pop('ino')}]"), counts
    kinds: Usage = defaultdict(Counter)
    for (local, peer), (role, counts) in ends.items():
        if role and (far_role := ends.get((peer, local), [None])[0]):
            kinds[f"{role} to {far_role}"].update(counts, connections=1)
    return kinds


def print_traffic(processes: Processes, span_s: float) -> None:
    since, before = time.monotonic(), traffic_by_roles(processes)
    time.sleep(span_s)
    span, after = time.monotonic() - since, traffic_by_roles(processes)
    print("| At rest | Connections | Packets a second | Of those, with data | kB a second |\n|---|---|---|---|---|")
    for kind, counts in sorted(after.items()):
        grown = counts - before[kind]
        print(f"| {kind} | {counts['connections']} | {grown['segs_out'] / span:,.0f} "
              f"| {grown['data_segs_out'] / span:,.0f} | {grown['bytes_sent'] / span / 1000:,.0f} |")


def is_ready(binary: Path, folder: Path, patience_s: int) -> bool:
    try:
        wait = subprocess.run([binary, "cluster", "wait", "--timeout-s", str(patience_s)], cwd=folder,
                              capture_output=True, text=True, timeout=patience_s + 5)
    except subprocess.TimeoutExpired:
        print("`cluster wait` did not end")
        return False
    print(wait.stderr[:300], end="\n" if wait.stderr else "")
    return wait.returncode == 0


def measure(binary: Path, folder: Path, processes: Processes, began: float, args: argparse.Namespace) -> bool:
    print(f"{len(processes)} processes were launched in {time.monotonic() - began:.1f} s", flush=True)
    ready = is_ready(binary, folder, args.patience_s)
    verdict = "Ready" if ready else "Not ready"
    print(f"{verdict} after {time.monotonic() - began:.1f} s and {packets_sent():,} packets", flush=True)
    start = usage_by_role(processes)
    time.sleep(args.rest_s / 2)
    before, packets, since = usage_by_role(processes), packets_sent(), time.monotonic()
    if args.perf:
        pids = ",".join(str(process.pid) for name, process in processes.items() if name in args.perf_of)
        subprocess.run(["perf", "record", "-q", "-g", "-F", "1999", "-o", args.perf, "-p", pids,
                        "--", "sleep", str(args.rest_s / 2)])
    else:
        time.sleep(args.rest_s / 2)
    after, packets, span = usage_by_role(processes), packets_sent() - packets, time.monotonic() - since

    print("| Role | Processes | Processor seconds to start | Cores at rest "
          "| Each ran, ms a second | Each waited, ms a second | Each woke, a second |")
    print("|---|---|---|---|---|---|---|")
    for role, usage in after.items():
        count, grown = usage["processes"], usage - before[role]
        each = [grown[key] / count / span for key in ("ran", "waited", "turns")]
        print(f"| {role} | {count} | {start[role]['ran'] / 1e9:.1f} | {grown['ran'] / 1e9 / span:.2f} "
              f"| {each[0] / 1e6:.1f} | {each[1] / 1e6:.1f} | {each[2]:.0f} |")
    print_traffic(processes, args.rest_s / 2)
    stays = ready and is_ready(binary, folder, 5)
    print(f"{packets / span:,.0f} packets a second at rest. It is {'still' if stays else 'not'} ready", flush=True)
    return stays


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("machines", type=int)
    parser.add_argument("--tors", type=int, default=4096)
    parser.add_argument("--patience-s", type=int, default=30)
    parser.add_argument("--rest-s", type=float, default=6)
    parser.add_argument("--log", type=Path, help="keep the nodes' log here")
    parser.add_argument("--perf", type=Path, help="profile the rest into this file")
    parser.add_argument("--perf-of", nargs="+", default=[f"tor:{n}" for n in range(8)], metavar="NODE")
    args, init_options = parser.parse_known_args()
    if not os.environ.get("OWN_NETWORK"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "machines").write_text("".join(f"127.1.{n // 250}.{n % 250 + 1}\n" for n in range(args.machines)))
        subprocess.run([args.binary, "cluster", "init", "machines", "--tors", str(args.tors), *init_options],
                       cwd=folder, check=True, stdout=subprocess.DEVNULL)
        nodes = tomllib.loads((folder / "heliostat-cluster/cluster.toml").read_text())["nodes"]
        processes: Processes = {}
        began = time.monotonic()
        try:
            with (args.log or folder / "log").open("w") as log:
                for node in (node["name"] for node in nodes if not node.get("spare")):
                    role, number = node.split(":")
                    processes[node] = subprocess.Popen([args.binary, role, "--id", number],
                                                       cwd=folder, stdout=log, stderr=log)
            stays = measure(args.binary, folder, processes, began, args)
        finally:
            for process in processes.values():
                process.kill()
            for process in processes.values():
                process.wait()
    sys.exit(not stays)


if __name__ == "__main__":
    main()
