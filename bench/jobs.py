#!/usr/bin/env python3
"""Prints, as a Markdown table, a training job's iteration time on each kind of network.

The models are synthetic. Their workloads are worked out from their dimensions, written in AICB's format, and imported.
Each ToR has 16 ranks, and the job fills the fabric.

    bench/jobs.py
    bench/jobs.py --tors 512 --models dense --networks rotors heliostat
"""

import argparse
import csv
import json
import resource
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from benefit import heliostat

RANKS_PER_TOR = 16
FLOPS_PER_NS = 400_000
LOCAL_GBPS = 3600


@dataclass
class Model:
    hidden: int
    layers: int
    tokens: int  # In a microbatch.
    microbatches: int
    stages: int
    tensor_ranks: int = 1
    expert_ranks: int = 1
    experts: int = 0
    chosen: int = 8  # Experts for each token.
    expert_width: int = 2048

    def workload(self, ranks: int) -> str:
        """Weights and activations take two bytes each, and gradients four."""
        def line(name: str, weights: int = 0, both_ways: str = "NONE 0", gradients: str = "NONE 0") -> str:
            nanos = 2 * weights * self.tokens // FLOPS_PER_NS
            return f"{name} -1 {nanos} {both_ways} {nanos} {both_ways} {nanos} {gradients} 0"

        layers = self.layers // self.stages
        square = self.hidden**2 // self.tensor_ranks
        activations = 2 * self.tokens * self.hidden
        shared = layers * square * (4 if self.experts else 12)
        lines = [line("weights", gradients=f"ALLGATHER {2 * shared}"),
                 line("gradients", gradients=f"REDUCESCATTER {4 * shared}")]
        layer = [line("attention", 4 * square, f"ALLREDUCE {activations}")]
        if self.experts:
            expert = 3 * self.hidden * self.expert_width
            held = layers * expert * self.experts // self.expert_ranks
            lines += [line("expert_weights", gradients=f"ALLGATHER_DP_EP {2 * held}"),
                      line("expert_gradients", gradients=f"REDUCESCATTER_DP_EP {4 * held}")]
            exchange = f"ALLTOALL_EP {activations * self.chosen}"
            layer += [line("dispatch", 0, exchange), line("experts", expert * self.chosen),
                      line("combine", 0, exchange)]
        else:
            layer.append(line("feed_forward", 8 * square, f"ALLREDUCE {activations}"))
        lines += layer * layers * self.microbatches
        settings = (f"HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: {self.tensor_ranks} "
                    f"ep: {self.expert_ranks} pp: {self.stages} ga: {self.microbatches} all_gpus: {ranks} "
                    f"pp_comm: {activations // self.tensor_ranks}")
        return "\n".join([settings, str(len(lines)), *lines]) + "\n"


MODELS = {
    "dense": Model(hidden=8192, layers=80, tokens=4096, microbatches=1, stages=1, tensor_ranks=8),
    "dense-piped": Model(hidden=12288, layers=96, tokens=2048, microbatches=8, stages=8, tensor_ranks=8),
    "experts": Model(hidden=7168, layers=12, tokens=4096, microbatches=1, stages=1, expert_ranks=64, experts=256),
}
ELECTRICAL = "static.spines = 0\nrotor.spines = 0\ndemand_aware.spines = 0\npacket.gbps = 6400\n"
NETWORKS = {
    "electrical": ELECTRICAL,
    "electrical-3:1": ELECTRICAL + "packet.oversubscription = 3\n",
    "rotors": "rotor.spines = 48\ndemand_aware.spines = 0\n",
    "fixed": "",
    "heliostat": "",
    "notices": "",
    "real": 'demand_aware = {ports = 576, cabling = "two_stage", duplex = true}\n',
}


def fixed_wiring(flows: Path) -> str:
    """A schedule that gives each spine in turn to the pairs with the most bytes for each circuit."""
    sent: Counter[tuple[int, int]] = Counter()
    with flows.open() as file:
        for row in csv.DictReader(file):
            sent[int(row["src"]), int(row["dst"])] += int(row["bytes"])
    circuits: Counter[tuple[int, int]] = Counter()
    lines = ['{"version": 1, "staged": true}']
    for spine in range(48, 64):
        ports: dict[int, int] = {}
        taken: set[int] = set()
        for src, dst in sorted(sent, key=lambda pair: (-sent[pair] / (circuits[pair] + 1), pair)):
            if src not in ports and dst not in taken:
                ports[src] = dst
                taken.add(dst)
        circuits.update(ports.items())
        lines.append(json.dumps({"at_us": 0, "spine": spine, "connect": list(ports.items())}))
    return "\n".join(lines) + "\n"


def rehearse(options: argparse.Namespace, network: str, folder: Path) -> str:
    trace, fabric, schedule = folder / "trace.csv", folder / "fabric.toml", folder / "wiring.jsonl"
    if network == "fixed":
        if not (folder / "out").exists():
            rehearse(options, "electrical", folder)
        schedule.write_text(fixed_wiring(folder / "out" / "flows.csv"))
    fabric.write_text(f"tors = {options.tors}\n{NETWORKS[network]}")
    heliostat(options, "trace", "import", folder / "job.txt", "--format", "aicb", "--ranks-per-tor", RANKS_PER_TOR,
              "--local-gbps", LOCAL_GBPS, "--out", trace, *(["--announce"] if network == "notices" else []))
    began, used = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    summary = json.loads(heliostat(options, "rehearse", "--trace", trace, "--fabric", fabric, "--out", folder / "out",
                                   "--threads", options.threads, "--json",
                                   *(["--schedule", schedule] if network == "fixed" else [])))
    used = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used
    job, counts = summary["jobs"]["longest"][0], summary["bytes"]
    return (f"{job['time_ms']:,.0f} | {job['network_ms']:,.0f} | "
            f"{counts['delivered_by_path']['circuit'] / counts['delivered']:.0%} | {summary['flows']['count']:,} | "
            f"{time.monotonic() - began:.0f} | {used:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "build" / "heliostat")
    parser.add_argument("--tors", type=int, default=4096, help="a multiple of 32")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--networks", nargs="+", choices=NETWORKS, default=list(NETWORKS))
    options = parser.parse_args()
    print("| Model | Network | Iteration, ms | Network's cost, ms | On own circuits | Flows | Seconds | Core-seconds |")
    print("|---" * 8 + "|")
    for name in options.models:
        with tempfile.TemporaryDirectory() as scratch:
            (Path(scratch) / "job.txt").write_text(MODELS[name].workload(options.tors * RANKS_PER_TOR))
            for network in options.networks:
                print(f"| {name} | {network} | {rehearse(options, network, Path(scratch))} |", flush=True)


if __name__ == "__main__":
    main()
