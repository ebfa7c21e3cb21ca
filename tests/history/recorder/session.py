"""A recording: rounds of replayed traffic under the clients, with our own faults or someone else's."""

import contextlib
import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from . import traffic
from .agents import Agents
from .clients import Clients
from .clocks import Clocks
from .cluster import Cluster
from .devices import SLOWEST_MOVE_S, Devices
from .extras import EXTRAS, ExtraNemesis
from .links import Links
from .log import VERSION, Log
from .nemesis import EPISODES
from .ports import cluster_with, draw_ports
from .processes import Processes, create_folder

# No episode begins with less of the trace left than this, so that its faults fall under traffic.
EPISODE_S = 8
BETWEEN_ROUNDS_S = 2.5
# A run may list its nodes this long after the clock of its faults has begun.
START_ERROR_S = 0.5
# Looking this often takes about a core, which a small machine needs for the cluster.
LOOK_REST_S = 0.01 if len(os.sched_getaffinity(0)) >= 8 else 0.15


def first_nodes(cluster):
    return [name for name, node in cluster.nodes.items() if not node.get("spare")]


def open_log(cluster, options, **equipment):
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
        duplex=cluster.duplex,
        policy=cluster.fabric["planner"]["policy"],
        voters=[name for name in first_nodes(cluster) if name.startswith("controller")],
        **equipment,
    )
    return log


def run_rounds(cluster, log, clients, options, play, linger_s=0):
    """Calls `play(trace_end)` during each replay, until it returns False. The planner runs in every third round."""
    rng = random.Random(f"{options.seed} traffic")
    if cluster.emulated:
        traffic.rehearse_twice(cluster, log, options.out / "rehearsals", rng)
    clients.await_service()
    clients.insist("schedule", "pause")
    clients.start()
    with ThreadPoolExecutor(1) as pool:
        for count in itertools.count():
            if count % 3 == 1:
                clients.insist("schedule", "resume")
            if cluster.emulated:
                folder = options.out / f"round-{count}"
                replay, trace_end = traffic.start_replay(pool, cluster, log, folder, rng, options.round_seconds)
                more = play(trace_end)
                replay.result()
            else:
                more = play(time.time() + options.round_seconds)
            if count % 3 == 1:
                clients.insist("schedule", "pause")
            if not more:
                break
    clients.stop(linger_s)
    log.add("finish", time.time())


def record_local(options):
    out, extras = options.out, options.extras
    kinds = "outside" not in extras, "gateways" in extras, "spares" in extras, "duplex" in extras
    folder = create_folder(options.binary, out, options.tors, *kinds)
    cluster = Cluster(options.binary, folder)
    rng, equipment_rng = (random.Random(f"{options.seed} {purpose}") for purpose in ("faults", "equipment"))
    devices = Devices(cluster, out, equipment_rng) if "gnmi" in extras else None
    equipment = {"habits": devices.habits, "slowest_move_s": SLOWEST_MOVE_S} if devices else {}
    with contextlib.ExitStack() as stack:
        log = stack.enter_context(contextlib.closing(open_log(cluster, options, **equipment)))
        drift_percent = options.drift_percent * ("clocks" in extras)
        preloaded = "clocks" in extras or "overload" in extras
        clocks = Clocks(log, out / "clocks", equipment_rng, drift_percent) if preloaded else None
        clients = Clients(cluster, log, options.seed)
        clients.overlapping = "cancels" in extras
        if "maintenance" in extras:
            clients.add_maintainers(out / "tokens")
        if "reservations" in extras:
            clients.add_reserver()
        agents = None
        if "outside" in extras:
            agents = Agents(cluster, log, out, equipment_rng, clocks.draw_drift if clocks else lambda: 0)
            stack.callback(agents.close)
            clients.repeat("agents", agents.step, 0, to_the_end=True)
        cluster.split()
        links = stack.enter_context(contextlib.closing(Links(cluster, log, out))) if "links" in extras else None
        processes = Processes(cluster, log, out, devices, agents, clocks, links)
        stack.callback(processes.close)
        for name in devices.habits if devices else []:
            processes.start(name)
        for spine in devices.names if devices else []:
            clients.repeat(f"device:{spine}", devices.watcher(spine, log), LOOK_REST_S, to_the_end=True)
        for name in first_nodes(cluster):
            processes.start(name)
        clients.repeat("usage", processes.measure, 2)
        clients.await_service()
        if clocks:
            clocks.require_use()
        nemesis = ExtraNemesis(cluster, processes, clients, log, rng, devices)
        added = [episode for extra in extras for episode in EXTRAS[extra]]
        due = list(options.episodes or added or EPISODES)
        # The few added episodes together are drawn about as often as all the others.
        drawn = options.episodes or [*EPISODES, *added * (len(EPISODES) // max(1, len(added)))]
        end = time.time() + options.seconds

        def play(trace_end):
            while time.time() < trace_end - EPISODE_S and (due or time.time() < end):
                nemesis.play(due.pop(0) if due else rng.choice(drawn))
            return bool(due) or time.time() < end

        run_rounds(cluster, log, clients, options, play, SLOWEST_MOVE_S if devices else 0)


def record_ports(options):
    """Two ports go bad in the first round, under schedules and pins, and two in the second, under the planner too."""
    round_s = options.round_seconds + BETWEEN_ROUNDS_S
    spans_s = [((count + 0.45) * round_s, (count + 0.95) * round_s) for count in range(2)]
    ports = draw_ports(random.Random(f"{options.seed} faults"), options.tors, spans_s)
    with cluster_with(ports, options.binary, options.out, options.tors) as (cluster, began):
        with contextlib.closing(open_log(cluster, options)) as log:
            for (start_s, end_s), port in ports:
                log.add("bad port", began + start_s - START_ERROR_S, began + end_s, **port)
            more = iter([True, False])
            run_rounds(cluster, log, Clients(cluster, log, options.seed), options, lambda _: next(more), linger_s=1)


def watch(options):
    cluster = Cluster(options.binary, options.cluster)
    end = time.time() + options.seconds
    with contextlib.closing(open_log(cluster, options)) as log:
        run_rounds(cluster, log, Clients(cluster, log, options.seed), options, lambda trace_end: trace_end < end)
