"""A recording: rounds of replayed traffic under the clients, with our own faults or someone else's."""

import contextlib
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from . import traffic
from .clients import Clients
from .cluster import Cluster
from .log import VERSION, Log
from .nemesis import Nemesis
from .processes import Processes, create_folder

# No episode begins with less of the trace left than this, so that its faults fall under traffic.
EPISODE_S = 8


def first_nodes(cluster):
    return [name for name, node in cluster.nodes.items() if not node.get("spare")]


def open_log(cluster, options):
    log = Log(options.out / "history.jsonl")
    log.add(
        "setup",
        time.time(),
        version=VERSION,
        seed=options.seed,
        tors=cluster.fabric["tors"],
        hosts=len(cluster.named("tor")),
        spines=cluster.spines,
        dark_us=cluster.fabric["demand_aware"]["reconfiguration_us"],
        voters=[name for name in first_nodes(cluster) if name.startswith("controller")],
    )
    return log


def run_rounds(cluster, log, clients, options, play):
    """Calls `play(trace_end)` during each replay, until it returns False. The planner runs in every third round."""
    rng = random.Random(f"{options.seed} traffic")
    traffic.rehearse_twice(cluster, log, options.out / "rehearsals", rng)
    clients.await_service()
    clients.insist("schedule", "pause")
    clients.start()
    with ThreadPoolExecutor(1) as pool:
        for count in itertools.count():
            if count % 3 == 1:
                clients.insist("schedule", "resume")
            folder = options.out / f"round-{count}"
            replay, trace_end = traffic.start_replay(pool, cluster, log, folder, rng, options.round_seconds)
            more = play(trace_end)
            replay.result()
            if count % 3 == 1:
                clients.insist("schedule", "pause")
            if not more:
                break
    clients.stop()
    log.add("finish", time.time())


def record_local(options):
    cluster = Cluster(options.binary, create_folder(options.binary, options.out, options.tors))
    rng = random.Random(f"{options.seed} faults")
    with contextlib.ExitStack() as stack:
        log = stack.enter_context(contextlib.closing(open_log(cluster, options)))
        processes = stack.enter_context(contextlib.closing(Processes(cluster, log, options.out)))
        for name in first_nodes(cluster):
            processes.start(name)
        clients = Clients(cluster, log, options.seed)
        clients.repeat("usage", processes.measure, 2)
        clients.await_service()
        nemesis = Nemesis(cluster, processes, clients, log, rng)
        due = list(options.episodes)
        end = time.time() + options.seconds

        def play(trace_end):
            while time.time() < trace_end - EPISODE_S and (due or time.time() < end):
                nemesis.play(due.pop(0) if due else rng.choice(options.episodes))
            return bool(due) or time.time() < end

        run_rounds(cluster, log, clients, options, play)


def watch(options):
    cluster = Cluster(options.binary, options.cluster)
    end = time.time() + options.seconds
    with contextlib.closing(open_log(cluster, options)) as log:
        run_rounds(cluster, log, Clients(cluster, log, options.seed), options, lambda trace_end: trace_end < end)
