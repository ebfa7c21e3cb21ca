#!/usr/bin/env python3
"""As changes.py, but on real processes, and for the changes that no rehearsal can ask for: pins and restarts.

The fabrics are those of changes.py, with 12 ToRs and no fault. A seed takes about half a minute, and two cores.

    bench/search/live_changes.py --other old/build/heliostat --seeds 20
"""

import argparse
import functools
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from change_case import CYCLE_MS, ChangeCase
from changes import TRACE_OF_DROPS, Results, lower_load, summary

TORS = 12
PATIENCE_S = 3
AFTERMATH_MS = 7000  # A switch is back by then.


def draw_command(case: ChangeCase, before: Results) -> list[str] | None:
    rng = case.rng
    if case.change == "restart":
        return ["cluster", "restart", f"switch:{rng.randrange(case.steered.stop)}", "--timeout-s", str(PATIENCE_S)]
    lit = sorted(before.wiring(case.change_ms).items())
    if not lit:
        return None
    (spine, src), dst = rng.choice(lit)
    if case.change == "drain":
        return ["drain", "--spine", str(spine), "--timeout", str(PATIENCE_S)]
    other = rng.choice([tor for tor in range(case.busy_tors) if tor not in (src, dst)])
    return ["schedule", "pin", str(spine), str(src), str(other), "--timeout", str(PATIENCE_S)]


def end_of(case: ChangeCase, program: Path, folder: Path, command: list[str]) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        def start(*words: str | Path) -> subprocess.Popen[bytes]:
            return subprocess.Popen([program.resolve(), *words], cwd=scratch,
                                    stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        try:
            if start("up", "--fabric", folder / "fabric.toml").wait() != 0:
                return "unfit"
            begins = time.time() + 1
            replay = start("replay", folder / "trace.csv", "--at", str(begins), "--out", "result")
            time.sleep(begins + case.change_ms / 1000 - time.time())
            status = start(*command).wait()
            returned_ms = round((time.time() - begins) * 1000)
            if replay.wait() != 0 or status == 2:  # That is a request which the cabling rules out.
                return "unfit"
            run = Results(Path(scratch) / "result")
        finally:
            start("down").wait()
    if run.lost_share(case.change_ms) > TRACE_OF_DROPS:
        return "unfit"
    # What a restart drops, it drops while the switch is away.
    ends_ms = [case.end_ms, *([min(returned_ms, case.end_ms)] if case.change == "restart" and status == 0 else [])]
    return "drops" if max(map(run.lost_share, ends_ms)) > TRACE_OF_DROPS else "done" if status == 0 else "waits"


def try_seed(options: argparse.Namespace, seed: int) -> tuple[str, str, str]:
    case = ChangeCase(seed, TORS)
    case.change = ["pin", "restart", "pin", "restart", "drain"][seed % 5]
    case.trouble = "sound"
    case.change_ms = 1000 + case.change_ms % CYCLE_MS
    case.end_ms = (case.change_ms + AFTERMATH_MS) // CYCLE_MS * CYCLE_MS
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        try:
            before = lower_load(case, options.other, folder)
        except subprocess.CalledProcessError:  # The fabric is refused.
            before = None
        command = draw_command(case, before) if before else None
        if command is None or (other := end_of(case, options.other, folder, command)) == "unfit":
            return case.change, "unfit", "unfit"
        return case.change, other, end_of(case, options.program, folder, command)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build" / "heliostat")
    parser.add_argument("--other", type=Path, required=True)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    ends: defaultdict[str, Counter[tuple[str, str]]] = defaultdict(Counter)
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, (change, other, this) in zip(seeds, pool.map(functools.partial(try_seed, options), seeds)):
            print(f"{seed} {other} -> {this}: {change}", flush=True)
            if this != "unfit":
                ends[change][other, this] += 1
    for change in sorted(ends):
        print(f"{change}: {summary(ends[change])}")
    return 1 if any(this == "drops" for each in ends.values() for _, this in each) else 0


if __name__ == "__main__":
    sys.exit(main())
