"""What scripts/lab runs inside its namespaces."""

import argparse
import math
import signal
import sys
import time
import traceback
from pathlib import Path

import network
from cluster import DARK_MS, FIRST_CIRCUIT_SPINE, LEASE_S, Cluster
from network import CIRCUIT_SPINES, LabError
from receivers import Receivers
from record import Record
from relays import Relays
from stopwatch import Stopwatch
from traffic import Traffic

LONGEST_RECOVERY_S = 60


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/lab")
    parser.add_argument("--program", type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--out", type=Path, required=True, help="folder for the cluster's files and logs (build/lab)")
    limits = {"racks": (8, 8, 16, "number of racks"), "seconds": (15, 1, 600, "how long to measure with circuits"),
              "move_ms": (300, 100, 1000, "time between two moves of a rack's flow")}
    for name, (usual, least, most, text) in limits.items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=usual,
                            help=f"{text}, from {least} to {most} ({usual})")
    parser.add_argument("--cabled", action="store_true", help="make circuits duplex, and have each cross two devices")
    parser.add_argument("--no-faults", action="store_true", help="only measure circuits and relays")
    parser.add_argument("--upgrade-to", type=Path, metavar="PROGRAM",
                        help="also count the datagrams lost in an upgrade to it, such as build/heliostat-next")
    options = parser.parse_args()
    if options.upgrade_to and (options.no_faults or not options.upgrade_to.is_file()):
        parser.error("--upgrade-to needs a program, and excludes --no-faults")
    for name, (_, least, most, _) in limits.items():
        if not least <= getattr(options, name) <= most:
            parser.error(f"--{name.replace('_', '-')} must be from {least} to {most}")
    return options


def quantile(rising: list[float], share: float) -> float:
    return rising[math.ceil(share * len(rising)) - 1]


class Lab:
    def __init__(self, options: argparse.Namespace) -> None:
        self.racks: int = options.racks
        self.upgrade: Path | None = options.upgrade_to and options.upgrade_to.resolve()
        network.build(self.racks)
        self.cluster = Cluster(options.program.resolve(), options.out.resolve(), self.racks, options.cabled)
        self.cluster.start_devices()
        self.test_frames = self.prove_that_dark_links_count()
        self.stopwatch = Stopwatch(self.racks)
        self.traffic = Traffic(self.racks, options.move_ms / 1000)
        self.round_s: float = (self.racks - 1) * options.move_ms / 1000  # Until each flow has had its turn.
        print(f"{self.racks} racks, each with a static path of {network.STATIC_MBPS} Mb/s and {CIRCUIT_SPINES} circuit "
              f"ports of {network.CIRCUIT_MBPS} Mb/s. Flows move every {options.move_ms} ms.\n")

    def prove_that_dark_links_count(self) -> int:
        deadline = time.monotonic() + 60
        while len(network.counters()) < len(self.cluster.devices) and time.monotonic() < deadline:
            self.cluster.check_alive()
            time.sleep(0.05)
        for spine in range(CIRCUIT_SPINES):
            network.send_frame(0, f"ocs{spine}")
        if network.dark_packets() != CIRCUIT_SPINES:
            raise LabError("the switches did not count frames that were sent into dark links on purpose")
        return CIRCUIT_SPINES

    def lost(self) -> tuple[int, int]:
        return network.dark_packets() - self.test_frames, network.stray_packets(self.racks)

    def measure(self, phase: str, seconds: float) -> float:
        gbps = self.traffic.gbps_over(seconds)
        self.cluster.check_alive()
        dark, stray = self.lost()
        print(f"{phase:<32}{gbps:>8.2f}{dark:>18}{stray:>18}", flush=True)
        return gbps

    def wait_for_circuits(self) -> None:
        """Until the cluster is healthy, and new circuits have brought traffic to every rack and by every spine."""
        self.cluster.wait_until_healthy()
        before = network.circuit_bytes(self.racks)
        deadline = time.monotonic() + LONGEST_RECOVERY_S
        while time.monotonic() < deadline:
            time.sleep(0.2)
            used = [port for port, count in network.circuit_bytes(self.racks).items() if count > before[port] + 1e6]
            if len({rack for rack, _ in used}) == self.racks and len({name for _, name in used}) == CIRCUIT_SPINES:
                return
        raise LabError("circuits do not carry traffic to every rack, or by every spine")

    def survive_faults(self) -> None:
        # Long enough for a lease to end, and for the flow that had the circuit to come round again.
        outage = LEASE_S + self.round_s + 0.5
        leader = f"controller:{self.cluster.wait_until_healthy()['leader']}"
        for name, words in [(leader, "leader"), (f"switch:{FIRST_CIRCUIT_SPINE}", "switch agent"),
                            ("tor:1", "ToR agent")]:
            self.cluster.kill(name)
            self.measure(f"The {words} is killed" if name == leader else f"A {words} is killed", outage)
            self.cluster.start(name)
            self.wait_for_circuits()
        self.cluster.processes["tor:2"].send_signal(signal.SIGSTOP)
        self.measure("A ToR agent is frozen", outage)
        self.cluster.processes["tor:2"].send_signal(signal.SIGCONT)
        self.wait_for_circuits()
        self.measure("All are back", self.round_s)

    def count_losses_at_receivers(self) -> int:
        print(f"\n{'':<32}{'Lost':>8}")
        total = 0
        for words, lost in Receivers(self.cluster).cases(self.upgrade):
            self.cluster.check_alive()
            print(f"{words:<32}{lost:>8}", flush=True)
            total += lost
        return total

    def measure_relays(self) -> None:
        print(f"\n{'A pair with no circuit':<32}{'Gb/s':>8}")
        for words, gbps in Relays(self.cluster).cases():
            print(f"{words:<32}{gbps:>8.2f}", flush=True)

    def run(self, seconds: int, faults: bool) -> bool:
        print(f"{'':<32}{'Gb/s':>8}{'Into dark links':>18}{'To a wrong rack':>18}")
        without = self.measure("Without circuits", self.round_s)
        for name in self.cluster.nodes:
            self.cluster.start(name)
        self.wait_for_circuits()
        start = time.time()
        gain = self.measure("With circuits", seconds) / without
        end = time.time()
        if faults:
            self.survive_faults()
        self.traffic.stop()
        self.measure_relays()
        missing = self.count_losses_at_receivers() if faults else 0

        moves = self.stopwatch.retargets_ms(start, end)
        times = [each for each in moves if each >= DARK_MS]
        if not times or quantile(times, 0.5) == math.inf:
            raise LabError("most flows got no circuit")
        (self.cluster.out / "retargets.csv").write_text("ms\n" + "".join(f"{each:.3f}\n" for each in moves))
        dark, stray = self.lost()
        print(f"\nRetarget time, of which {DARK_MS} ms is dark time: p50 {quantile(times, 0.5):.1f} ms, "
              f"p99 {quantile(times, 0.99):.1f} ms, longest {times[-1]:.1f} ms, over {len(times)} moves")
        print(f"Not counted: {len(moves) - len(times)} moves that found a circuit lit or on its way")
        print(f"Throughput with circuits: {gain:.1f} times that without")
        print(f"Counted by the kernel: {dark} packets into dark links, {stray} to a wrong rack")
        return dark == stray == missing == 0


def main() -> int:
    options = parse_arguments()
    try:
        sys.stdout = record = Record(options.out.resolve())  # type: ignore[assignment]
    except (LabError, OSError) as error:
        print(f"The lab failed: {error}", file=sys.stderr)
        return 1
    try:
        if Lab(options).run(options.seconds, not options.no_faults):
            return 0
        why = "packets went astray or were lost"
    except KeyboardInterrupt:
        return 130
    except (LabError, OSError) as error:
        why = str(error)
    except Exception:
        why = traceback.format_exc()
    kept = record.keep_failure(why, options.program.resolve(), options.racks)
    print(f"The lab failed: {why}\nIts record and logs are kept in {kept}", file=sys.stderr)
    return 1


if __name__ == "__main__":
    sys.exit(main())
