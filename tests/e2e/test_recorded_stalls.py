"""A recording has no traffic that was never offered."""

import json
import signal
import subprocess
import time

from jobs_support import rows_of
from live_support import wait_until


def test_a_host_that_stalls_in_a_burst_is_recorded_with_no_more_than_was_offered(rig, tmp_path):
    """The four ToRs of a host send 1 GB/s each, and take turns, so one is always in a burst."""
    (tmp_path / "bursts.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
        f"{turn * 2000},{turn % 4},9,8000000,2000\n" for turn in range(30_000)))
    command = [rig.binary, "record", "--seconds", "3", "--out", "rec", "--json"]
    with subprocess.Popen([rig.binary, "replay", "bursts.csv"], cwd=tmp_path) as replay:
        try:
            wait_until(lambda: rig.json("demand")["pairs"])
            with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as recorder:
                assert b"Recording" in recorder.stderr.readline()
                time.sleep(0.5)
                rig.signal("tor:0", signal.SIGSTOP)
                time.sleep(1.8)
                rig.signal("tor:0", signal.SIGCONT)
                facts = json.load(recorder.stdout)
        finally:
            replay.kill()
    rows = rows_of(tmp_path / "rec/trace.csv")
    sent = [sum(int(row["bytes"]) for row in rows if int(row["src"]) == src) for src in range(4)]
    assert max(sent) <= 1.1e9 * facts["seconds"]
    assert facts["unheard_share"] > 0 or min(sent) >= 0.9e9 * facts["seconds"]
