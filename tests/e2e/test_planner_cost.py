"""What a need costs the planner, in instructions on fixed inputs. No clock or load changes the count."""

import json
import re
import subprocess
from pathlib import Path

import pytest

# Each limit is about 7% above the count. When the planner gets faster, lower it.
# The second keeps the planner's own units honest: work that it does not count is work that no rehearsal shows.
LIMITS = {"drift": (7100, 74), "squeeze": (11450, 72), "shift": (2930, 131), "cabled": (2950, 126),
          "duplex": (15300, 85), "fillers": (29600, 71), "foreseen": (23600, 72)}
# In millions. The slowest needs are the last of a burst, and a mean over all needs hides what they wait for.
# Many pairs of this squeeze are brief, so over 3% of its needs are held down, and wait for the board to catch up.
BURST_LIMITS = {"squeeze": 9.8, "shift": 3.2, "duplex": 10.5}

pytestmark = [pytest.mark.offline,
              pytest.mark.skipif("avx2" not in Path("/proc/cpuinfo").read_text(), reason="the limits are for AVX2")]


def count(function, binary, tmp_path, shape):
    counts = tmp_path / "counts"
    output = subprocess.check_output(
        ["valgrind", "--quiet", "--tool=callgrind", f"--callgrind-out-file={counts}",
         f"--toggle-collect=*{function}*", binary.parent / "need_bench",
         f"--benchmark_filter=counted_{shape}", "--benchmark_format=json"], text=True)
    [run] = json.loads(output)["benchmarks"]
    return int(re.search(r"(?m)^totals: (\d+)", counts.read_text())[1]), run


@pytest.mark.parametrize("shape", LIMITS)
def test_a_need_takes_no_more_instructions_than_it_did(binary, tmp_path, shape):
    instructions, run = count("counted_by_callgrind", binary, tmp_path, shape)
    for_a_need, for_a_unit = LIMITS[shape]
    assert for_a_need / 2 < instructions / run["needs"] <= for_a_need
    assert instructions / run["units"] <= for_a_unit


@pytest.mark.parametrize("shape", BURST_LIMITS)
def test_a_burst_waits_for_no_more_instructions_than_it_did(binary, tmp_path, shape):
    instructions, run = count("awaited_in_a_burst", binary, tmp_path, shape)
    assert BURST_LIMITS[shape] / 2 < instructions / run["iterations"] / 1e6 <= BURST_LIMITS[shape]
