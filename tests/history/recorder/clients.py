"""The clients that use and watch the cluster while it is being broken, each on its own thread."""

import contextlib
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .cluster import PATIENCE_S, wait_until
from .maintainers import CredentialWriter, DrainWriter, SettingsWriter, read_lists
from .reservers import Reserver
from .schedulers import Scheduler
from .writers import PinWriter, ScheduleWriter

PROBE_TIMEOUT_MS = 5000
STALL_S = 0.02
# A drain, a policy or a credential stays long enough to be read, and to meet a fault.
WRITER_RESTS_S = {"drain": 0.9, "settings": 1.7, "credential": 0.6}


def parse_metrics(text):
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("heliostat_"))
    wanted = ("controller_", "switch_", "dark_link_", 'delivered_bytes_total{path="circuit"}')
    values = {name.removeprefix("heliostat_"): value for name, value in samples}
    return {name: float(value) for name, value in values.items() if name.startswith(wanted) and "source=" not in name}


def in_step(status):
    """Like `healthy`, but not minding late demand reports, which a busy machine causes."""
    return (
        status["accepting_schedules"]
        and not status["missing"]
        and all(replica["state"] in ("leader", "follower") for replica in status["replicas"])
        and all(switch["serving"] for switch in status["switches"])
    )


class Clients:
    def __init__(self, cluster, log, seed):
        self.avoided = set()  # Nodes that the nemesis has hit. Probes from or to them would only wait.
        self.overlapping = False  # Whether schedules are also sent before the last has ended, to cancel it.
        self._cluster = cluster
        self._log = log
        self._seed = seed
        self._lit = []
        self._turns = {}
        self._threads = []
        self._finite = set()
        self._stopping = threading.Event()
        self._ending = threading.Event()
        self._pool = ThreadPoolExecutor(len(cluster.nodes))
        self._writers = {
            "schedule": ScheduleWriter(cluster, log, self._rng("schedule")),
            "pin": PinWriter(cluster, log, self._rng("pin")),
        }
        self._locks = defaultdict(threading.Lock)
        self._reserver = None

    def add_reserver(self):
        self._reserver = Reserver(self._cluster, self._log, self._rng("reserver"))

    def add_maintainers(self, folder):
        self._writers |= {
            "drain": DrainWriter(self._cluster, self._log, self._rng("drain")),
            "settings": SettingsWriter(self._cluster, self._log, self._rng("settings")),
            "credential": CredentialWriter(self._cluster, self._log, self._rng("credential"), folder),
        }

    def start(self):
        for name in self._writers:
            self.repeat(name, partial(self._write, name), WRITER_RESTS_S.get(name, 0.15))
        if credentials := self._writers.get("credential"):
            self.repeat("token", partial(credentials.try_token, self._rng("token")), 0.3)
            self.repeat("lists", partial(read_lists, self._cluster, self._log), 0.5)
        if self.overlapping:
            self.repeat("overlap", self._overlap_schedules, 0.3)
        if self._reserver:
            self.repeat("reserve", self._reserve, 0.2)
            self.repeat("reservations", self._reserver.read, 0.3)
            self.repeat("dry run", partial(self._reserver.try_dry_run, self._rng("dry run")), 1)
        for via in ("static", "rotor", "direct") if self._cluster.emulated else ():
            self.repeat(via, partial(self._probe, via, self._rng(via)), 0.3)
        for name in ("show", "show too"):
            self.repeat(name, partial(self._show_somewhere, self._rng(name)), 0.2)
        scheduler = Scheduler(self._cluster, self._log, self._rng("scheduler"))
        self.repeat("announce", scheduler.announce, 1)
        self.repeat("ask", scheduler.ask, 0.15)
        self.repeat("lie", scheduler.lie, 0.3)
        self.repeat("status", self.status, 0.4)
        self.repeat("metrics", self.scrape, 0.4)
        self.repeat("stalls", self._note_stall, 0)

    def repeat(self, name, step, rest_s, to_the_end=False):
        """Equipment runs `to_the_end`, since the writers cannot settle without it."""
        stopping = self._ending if to_the_end else self._stopping
        if not to_the_end:
            self._finite.add(name)

        def loop():
            while not stopping.wait(rest_s):
                step()
                self._turns[name] += 1

        self._turns[name] = 0
        self._threads.append(threading.Thread(target=loop, name=name, daemon=True))
        self._threads[-1].start()

    def await_turns(self, names):
        """Returns when each named client has begun and finished a call."""
        before = dict(self._turns)
        wait_until(lambda: all(self._turns[name] >= before[name] + 2 for name in names if name in before))

    def await_done(self, name):
        """Returns when a request that this writer first sent after the call is done."""
        start = time.time()
        wait_until(lambda: self._writers[name].newest_done > start)

    def await_settled(self, name):
        """Returns when this writer has no request left to repeat."""

        def settled():
            with self._locks[name]:
                return self._writers[name].settled()

        wait_until(settled)

    def await_verdict(self, name):
        """Returns when a new request of this writer has been refused or done at its first attempt."""
        with self._locks[name]:
            wait_until(lambda: self._writers[name].send_new() in ("refused", "done"))

    @contextlib.contextmanager
    def rewiring_everything(self):
        """Enters as a schedule that moves every block is done, and the next such is about to be sent."""
        self._writers["schedule"].wide = True
        self.await_done("schedule")
        yield
        self._writers["schedule"].wide = False

    @contextlib.contextmanager
    def holding_wiring(self, undrained):
        """Enters with the wiring at rest, and the clients that change it held. Gives a function that rewires once."""
        self._writers["drain"].undraining = undrained
        schedules = self._writers["schedule"]

        def rewire():
            start = time.time()
            wait_until(lambda: schedules.step() or (schedules.newest_done > start and schedules.settled()))

        with contextlib.ExitStack() as stack:
            for name in ("drain", "schedule", "pin"):
                stack.enter_context(self._locks[name])
                self._settle(self._writers[name])
            yield rewire
        self._writers["drain"].undraining = False

    def drain(self, part):
        self._writers["drain"].drain(part)

    def wiring(self):
        return wait_until(lambda: (show := self._show())["code"] == 0 and show["reply"]["spines"])

    def stop(self, linger_s):
        """Stops the clients, lets the writers settle what they left open, and takes a last look."""
        failed = [thread.name for thread in self._threads if not thread.is_alive()]
        self._stopping.set()
        for thread in self._threads:
            if thread.name in self._finite:
                thread.join()
        if failed:
            raise RuntimeError(f"these clients died: {failed}")
        for writer in self._writers.values():
            self._settle(writer)
        self.await_service()
        self.await_status(lambda status: in_step(status) and "failed_ports" not in status["trouble_kinds"])
        self.scrape()
        time.sleep(linger_s)
        self.wiring()
        self._ending.set()
        for thread in self._threads:
            thread.join()

    def status(self):
        return self._log.add("status", time.time(), **self._cluster.run("status"))["reply"]

    def await_status(self, condition, limit_s=PATIENCE_S):
        return wait_until(lambda: (status := self.status()) and condition(status) and status, limit_s)

    def await_rollout(self):
        """Returns a status taken early in a schedule that has a step still to come."""
        self._writers["schedule"].slow = True
        self.await_turns(["schedule"])
        status = self.await_status(lambda status: status["leader"] is not None and status["schedule_steps_left"])
        self._writers["schedule"].slow = False
        return status

    def await_service(self):
        if not self.await_status(in_step):
            raise RuntimeError(f"the cluster did not come back in {PATIENCE_S} s: {self.status()}")

    def insist(self, *words):
        """Repeats an operator's command until it is done."""
        request = {"id": random.randrange(1, 2**53), "verb": " ".join(map(str, words))}

        def attempt():
            start = time.time()
            answer = self._cluster.run(*words, "--request-id", request["id"], "--timeout", 10)
            return self._log.add("request", start, request=request, **answer)["code"] == 0

        if not wait_until(attempt):
            raise RuntimeError(f"`{request['verb']}` was not done in {PATIENCE_S} s")

    def scrape(self):
        def scrape_node(name):
            start = time.time()
            answer = self._cluster.fetch(name, "GET", "/metrics", limit_s=0.5, parse=parse_metrics)
            if answer["code"] == 200:
                self._log.add("metrics", start, node=name, values=answer["reply"])

        # The hosts of outside agents count no traffic, and there is one for each ToR.
        names = [name for name in self._cluster.nodes if self._cluster.emulated or not name.startswith("tor")]
        list(self._pool.map(scrape_node, names))

    def _write(self, name):
        with self._locks[name]:
            self._writers[name].step()

    def _overlap_schedules(self):
        with self._locks["schedule"]:
            if self._writers["schedule"].settled():
                self._writers["schedule"].send_in_haste()

    def _reserve(self):
        """Most would be refused if they did not wait for a gap between two schedules."""
        with self._locks["schedule"]:
            self._reserver.reserve()
        self._reserver.reserve()

    def _settle(self, writer):
        wait_until(lambda: writer.settled() or writer.step())

    def _rng(self, name):
        return random.Random(f"{self._seed} {name}")

    def _show(self, replica=None):
        start = time.time()
        if replica:
            answer = self._cluster.fetch(replica, "GET", "/v1/schedule")
        else:
            answer = self._cluster.run("schedule", "show")
        if spines := (answer["reply"] or {}).get("spines"):
            self._lit = [pair for spine in spines for pair in spine.get("lit") or []]
        return self._log.add("show", start, **answer)

    def _show_somewhere(self, rng):
        replica = rng.choice([None, *self._cluster.named("controller")])
        if self._show(replica)["error"] == "ConnectionRefusedError":
            self._show_somewhere(rng)

    def _probe(self, via, rng):
        live = [tor for tor in range(self._cluster.fabric["tors"]) if self._cluster.host_of(tor) not in self.avoided]
        if via == "direct" and not self._lit:
            return
        src, dst = rng.choice(self._lit) if via == "direct" else rng.sample(live, 2)
        payload = f"{rng.getrandbits(128):x}"
        # A circuit may have moved since it was seen, and then no wait brings it back.
        timeout_ms = 1000 if via == "direct" else PROBE_TIMEOUT_MS
        start = time.time()
        ping = partial(self._cluster.run, "ping", src, dst, "--payload", payload, "--timeout-ms", timeout_ms, "--via")
        answer = ping(via)
        self._log.add("probe", start, src=src, dst=dst, via=via, payload=payload, **answer)
        if answer["code"] != 0 and via != "direct":
            other = "rotor" if via == "static" else "static"
            self._log.add("second probe", start, src=src, dst=dst, via=other, payload=payload, **ping(other))

    def _note_stall(self):
        """Records when this machine kept a sleeping thread waiting, so that deadlines can allow for it."""
        due = time.time() + 0.01
        time.sleep(0.01)
        if time.time() - due > STALL_S:
            self._log.add("stall", due)
