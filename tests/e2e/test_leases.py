"""Promise 1 holds while hosts and switches run with different settings, as midway through a rolling restart."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from live_support import SMALL_FABRIC, kept_promises, pids, wait_until


def test_hosts_keep_to_a_lease_that_only_their_switches_have_shortened(heliostat, local, tmp_path):
    (local / "fabric.toml").write_text(SMALL_FABRIC + "lease_ms = 200\nquiet_after_ms = 150\n")
    heliostat("cluster", "restart", "controller", "switch")
    rows = [f"0,{src},{(src + 1) % 16},30000000000,3000000\n" for src in range(16)]
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(rows))
    switches = [pids(local)[name] for name in ("switch:6", "switch:7")]
    with ThreadPoolExecutor() as pool:
        replay = pool.submit(heliostat, "replay", "t.csv", "--out", "r")
        wait_until(lambda: replay.done() or any(
            spine["lit"] for spine in json.loads(heliostat("schedule", "show", "--json").stdout)["spines"]))
        try:
            for switch in switches:
                os.kill(switch, signal.SIGSTOP)
            time.sleep(0.6)
        finally:
            for switch in switches:
                os.kill(switch, signal.SIGCONT)
        replay.result()
    kept_promises(tmp_path / "r")
