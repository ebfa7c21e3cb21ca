"""Times how soon retargeting recovers from a fault, on real processes: python3 -m tests.history.recovery OUT [CASE...]

A new pair needs a circuit every 10 ms, and waits from its start until its ToR has one. Retargeting has recovered once
ten needs in a row wait at most 10 ms longer than the median before the fault.

The case `dropping` has the kernel drop packets, so it runs only if named, and in a network namespace of its own.
"""

import argparse
import contextlib
import math
import os
import socket
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .recorder import traffic
from .recorder.cluster import Cluster, wait_until
from .recorder.links import Links
from .recorder.log import Log
from .recorder.processes import Processes, create_folder
from .recorder.session import first_nodes

TORS = 128
NEED_EVERY_US, NEED_US = 10_000, 500_000
LEAD_S, CALM_S, FAULT_S = 4, 2, 6


class Trial:
    """Each case yields once when it is ready for traffic, and again at the moment from which recovery is timed."""

    def __init__(self, cluster, processes):
        self.cluster, self.processes, self.links = cluster, processes, processes.links

    def status(self):
        return self.cluster.run("status")["reply"]

    def leader(self):
        return f"controller:{self.status()['leader']}"

    def spoil_leader(self, peers, **harm):
        yield
        self.links.spoil([self.leader()], peers, **harm)
        yield

    def drop_packets(self):
        yield
        owner = f"pid={self.processes.pid(self.leader())},"
        ends = {line.split()[3] for line in subprocess.getoutput("ss -Htnp").splitlines() if owner in line}
        listed = ", ".join(end.replace(":", " . ") for end in ends)
        drops = "".join(f"ip {way}addr . tcp {way}port {{ {listed} }} numgen random mod 5 0 drop;" for way in "sd")
        rules = f"table ip loss {{ chain in {{ type filter hook input priority 0; {drops} }}; }}"
        subprocess.run(["nft", rules], check=True)
        yield

    def flap(self):
        yield
        leader = self.leader()
        yield
        for _ in range(FAULT_S):
            self.links.spoil([leader], self.links.switches, cut=True)
            time.sleep(0.4)
            self.links.mend()
            time.sleep(0.4)

    def move_away(self):
        yield
        self.links.spoil(self.links.replicas, [*self.links.switches, *self.links.collectors], delay_s=0.045)
        yield

    def reboot(self):
        """One voter has been down for 30 s. A minority with the leader in it then reboots, from old disks."""
        voters = [f"controller:{each['id']}" for each in self.status()["replicas"]]
        for name in voters:
            self.processes.back_up(name)
        for spare in set(self.cluster.named("controller")) - set(voters):
            self.processes.start(spare)  # There is no supervisor to do that when it is called.
        self.processes.inject("kill", voters.pop())
        time.sleep(30 - LEAD_S - CALM_S)
        yield
        leader = self.leader()
        rebooted = [leader, *(name for name in voters if name != leader)][:len(voters) // 2]
        for name in rebooted:
            self.processes.inject("kill", name)
            self.processes.forget_memo(name)
        yield
        time.sleep(1)
        for name in rebooted:
            self.processes.restart(name, "old")


CASES = {
    "none": lambda trial: trial.spoil_leader([]),
    "reboot_of_3": Trial.reboot,
    "reboot_of_5": Trial.reboot,
    "slow": lambda trial: trial.spoil_leader(trial.links.peers(), delay_s=0.025),
    "lossy": lambda trial: trial.spoil_leader(trial.links.peers(), loss=0.2),
    "cut_from_switches": lambda trial: trial.spoil_leader(trial.links.switches, cut=True),
    "cut_from_collectors": lambda trial: trial.spoil_leader(trial.links.collectors, cut=True),
    "flapping": Trial.flap,
    "distant": Trial.move_away,
    "dropping": Trial.drop_packets,
}


@contextlib.contextmanager
def running(binary, out, case):
    replicas, relayed = 3 if case == "reboot_of_3" else 5, case != "dropping"
    folder = create_folder(binary, out, TORS, True, False, settings=f"consensus.replicas = {replicas}\n")
    if not relayed:
        assert [name for _, name in socket.if_nameindex()] == ["lo"], "run this case under `unshare --net`"
        subprocess.run("ip link set lo up".split(), check=True)
        layout = folder / "cluster.toml"
        layout.write_text(layout.read_text().replace("local_sockets = true", "local_sockets = false"))
    cluster = Cluster(binary, folder)
    cluster.split()
    with contextlib.ExitStack() as stack:
        log = stack.enter_context(contextlib.closing(Log(out / "history.jsonl")))
        links = stack.enter_context(contextlib.closing(Links(cluster, log, out))) if relayed else None
        processes = stack.enter_context(contextlib.closing(Processes(cluster, log, out, None, None, None, links)))
        for name in first_nodes(cluster):
            processes.start(name)
        trial = Trial(cluster, processes)
        assert wait_until(lambda: (trial.status() or {}).get("healthy"))
        yield trial


def needs():
    for count, start_us in enumerate(range(0, (CALM_S + FAULT_S) * 10**6, NEED_EVERY_US)):
        turn, src = divmod(count, TORS)
        yield start_us, src, (src + turn + 1) % TORS, 80 * traffic.BYTES_PER_GBPS_US * NEED_US, NEED_US


def waits_ms(circuits):
    """Each need's start and wait. One that is never met waits for ever."""
    first_up = {(each["src"], each["dst"]): each["up_us"] for each in sorted(circuits, key=lambda each: -each["up_us"])}
    waits = [(start, first_up.get((src, dst), math.inf) - start) for start, src, dst, *_ in needs()]
    return [(start / 1000, max(0, wait) / 1000 if wait < NEED_US else math.inf) for start, wait in waits]


def measure(trial, case, out):
    traffic.write_csv(out / "trace.csv", traffic.COLUMNS, needs())
    steps = CASES[case](trial)
    next(steps)
    start = time.time() + LEAD_S
    with ThreadPoolExecutor(1) as pool:
        replay = pool.submit(trial.cluster.run, "replay", out / "trace.csv", "--out", out / "replay", "--at", start)
        time.sleep(LEAD_S + CALM_S)
        term = trial.status()["term"]
        next(steps)
        fault_ms = (time.time() - start) * 1000
        next(steps, None)
        assert replay.result()["code"] == 0, replay.result()["error"]
    status, waits = trial.status(), waits_ms(traffic.read_results(out / "replay")["circuits"])
    usual = statistics.median(wait for at, wait in waits if at < fault_ms)
    starts, after = zip(*((at - fault_ms, wait) for at, wait in waits if at >= fault_ms))
    recovered = next((at for n, at in enumerate(starts[:-9]) if max(after[n:n + 10]) <= usual + 10), math.inf)
    return (f"{case}: recovered after {recovered:.0f} ms; p50 {usual:.1f} ms before and {statistics.median(after):.1f}"
            f" after; longest {max(after):.0f}; {sum(wait > usual + 10 for wait in after)} of {len(after)} late and"
            f" {after.count(math.inf)} unmet; {status['term'] - term} new terms; troubles {status['trouble_kinds']};"
            f" load {os.getloadavg()[0]:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("cases", nargs="*", default=list(CASES)[:-1], help=", ".join(CASES))
    parser.add_argument("--binary", type=Path, default=Path("build/heliostat"))
    options = parser.parse_args()
    for case in options.cases:
        (out := options.out / case).mkdir(parents=True)
        with running(options.binary, out, case) as trial:
            print(measure(trial, case, out), flush=True)


if __name__ == "__main__":
    main()
