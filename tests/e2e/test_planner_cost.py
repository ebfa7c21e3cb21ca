"""What a need costs the planner, in instructions on fixed inputs. No clock or load changes the count."""

import json
import re
import subprocess
from pathlib import Path

import pytest

# Each limit is about a tenth above the count. When the planner gets faster, lower it.
# The second keeps the planner's own units honest: work that it does not count is work that no rehearsal shows.
LIMITS = {"drift": (6200, 185), "squeeze": (9900, 180), "shift": (2200, 320), "duplex": (13500, 225)}


@pytest.mark.skipif("avx2" not in Path("/proc/cpuinfo").read_text(), reason="the limits are those of the AVX2 build")
@pytest.mark.parametrize("shape", LIMITS)
def test_a_need_takes_no_more_instructions_than_it_did(binary, tmp_path, shape):
    counts = tmp_path / "counts"
    output = subprocess.check_output(
        ["valgrind", "--quiet", "--tool=callgrind", f"--callgrind-out-file={counts}",
         "--toggle-collect=*counted_by_callgrind*", binary.parent / "need_bench",
         f"--benchmark_filter=counted_{shape}", "--benchmark_format=json"], text=True)
    [run] = json.loads(output)["benchmarks"]
    instructions = int(re.search(r"(?m)^totals: (\d+)", counts.read_text())[1])
    for_a_need, for_a_unit = LIMITS[shape]
    assert for_a_need / 2 < instructions / run["needs"] <= for_a_need
    assert instructions / run["units"] <= for_a_unit
