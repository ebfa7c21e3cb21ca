"""A run that the machine starves says so."""

import json
import os
import subprocess

from live_support import write_inputs


def test_a_run_beside_busy_programs_names_them(binary, tmp_path):
    write_inputs(tmp_path, 2)
    # One pair is due more circuits than its ToR has ports, so some need goes unmet on any machine.
    with (tmp_path / "t.csv").open("a") as trace:
        trace.write(f"100000,0,9,{40_000 * 1_500_000},1500000\n")
    on_one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    spin = [*on_one_core, "sh", "-c", "while :; do :; done"]
    busy = [subprocess.Popen(spin, start_new_session=True) for _ in range(4)]
    try:
        run = [*on_one_core, binary, "run", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r", "--control-only"]
        done = subprocess.run(run, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    finally:
        for program in busy:
            program.kill()
            program.wait()
    assert "starved    other programs used" in done.stdout, done.stdout + done.stderr
    assert json.loads((tmp_path / "r/summary.json").read_text())["machine"]["cores"] == 1
