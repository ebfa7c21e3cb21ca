"""A cluster whose ports flap and lose packets. Only `heliostat run` injects those faults, so it owns the nodes."""

import contextlib
import subprocess

from .cluster import Cluster, wait_until
from .processes import FABRIC
from .traffic import COLUMNS, write_csv

FLAP_MS = 400
LOSS_PERCENT = 5
# The run's own trace is one byte that comes this late, which leaves the fabric to our replays.
IDLE_US = 3600 * 10**6


def draw_ports(rng, tors, spans_s):
    """In each span one port flaps, and one on another spine loses packets."""
    senders = iter(rng.sample(range(tors), 2 * len(spans_s)))
    return [
        (span_s, {"spine": spine, "tor": next(senders), "way": way})
        for span_s in spans_s for spine, way in zip(rng.sample(range(6, 9), 2), ("flapping", "losing packets"))
    ]


def faults_of(span_s, port):
    def fault(at_ms, action, more=""):
        return f'[[fault]]\nat_ms = {at_ms}\naction = "{action}"\ntarget = "port:{port["spine"]}:{port["tor"]}"\n{more}'

    first_ms, last_ms = (round(edge * 1000) for edge in span_s)
    if port["way"] == "flapping":
        repeat = f"times = {(last_ms - first_ms) // FLAP_MS}\nevery_ms = {FLAP_MS}\n"
        return fault(first_ms, "kill", repeat) + fault(first_ms + FLAP_MS // 4, "restart", repeat)
    return fault(first_ms, "lose-packets", f"percent = {LOSS_PERCENT}\n") + fault(last_ms, "restart")


@contextlib.contextmanager
def cluster_with(ports, binary, out, tors):
    """Gives the cluster, and about when the clock of its faults began."""
    (out / "fabric.toml").write_text(FABRIC.format(tors=tors))
    (out / "faults.toml").write_text("".join(faults_of(*each) for each in ports))
    write_csv(out / "idle.csv", COLUMNS, [(IDLE_US, 0, 1, 1, 1)])
    (out / "nodes.log").symlink_to("run/nodes.log")
    words = "run --trace idle.csv --fabric fabric.toml --faults faults.toml --out run".split()
    with subprocess.Popen(["setpriv", "--pdeathsig", "TERM", binary.resolve(), *words], cwd=out) as run:
        try:
            if not wait_until((out / "run/nodes.json").exists):
                raise RuntimeError(f"the run in {out} did not start")
            yield Cluster(binary, out / "run/cluster"), (out / "run/nodes.json").stat().st_mtime
        finally:
            run.terminate()
