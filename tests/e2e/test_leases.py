"""Promise 1 holds while hosts and switches run with different settings, as midway through a rolling restart."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from live_support import SMALL_FABRIC, kept_promises, pids, wait_until, write_inputs


def test_hosts_keep_to_a_lease_that_only_their_switches_have_shortened(heliostat, local, tmp_path):
    (local / "fabric.toml").write_text(SMALL_FABRIC + "lease_ms = 200\nquiet_after_ms = 150\n")
    heliostat("cluster", "restart", "controller", "switch")
    write_inputs(tmp_path, 3)
    switch = pids(local)["switch:6"]
    with ThreadPoolExecutor() as pool:
        replay = pool.submit(heliostat, "replay", "t.csv", "--out", "r")
        wait_until(lambda: replay.done() or any(
            spine["lit"] for spine in json.loads(heliostat("schedule", "show", "--json").stdout)["spines"]))
        os.kill(switch, signal.SIGSTOP)
        try:
            time.sleep(0.6)
        finally:
            os.kill(switch, signal.SIGCONT)
        replay.result()
    kept_promises(tmp_path / "r")
