"""An outside agent for every ToR, written from docs/tor-protocol.md. Each sends for as long as the rules let it."""

import contextlib
import math
import selectors
import socket
import threading
import time

from .messages import generate
from .traffic import BYTES_PER_GBPS_US, hot_spot

PERIOD_S = 0.03
RETRY_S = 0.1


class Connection:
    """Records a `use` for each stretch in which a port has both a circuit and a lease, in true time."""

    def __init__(self, agent, link):
        self.link = link
        self.welcomed = False
        self._agent = agent
        self._start = time.time()
        self._circuits = {}
        self._leases = {}
        self._used_since = {}
        self._refusal = ""

    def send(self, **body):
        # A full or broken socket only makes the agent look slow, or ends in a read of nothing.
        with contextlib.suppress(OSError):
            self.link.send(self._agent.messages.FromAgent(**body).SerializeToString())

    def act_on(self, message):
        kind = message.WhichOneof("body")
        body, now = getattr(message, kind), time.time()
        if kind == "welcome":
            self.welcomed = True
        elif kind == "refusal":
            self._refusal = body.reason
        elif kind == "release_request":
            self._stop(body.port, now)
            self._circuits.pop(body.port, None)
            self.send(release={"port": body.port, "circuit": body.circuit})
        else:
            if kind == "confirmation" or self._leases.get(body.port, 0) < now:
                self._stop(body.port, now)
            if kind == "confirmation":
                self._circuits[body.port] = body.dst
            else:
                self._leases[body.port] = self._agent.true_time(body.until_clock_us)
            if body.port in self._circuits and now < self._leases.get(body.port, 0):
                self._used_since.setdefault(body.port, now)

    def close(self, stop_at):
        for port in list(self._used_since):
            self._stop(port, stop_at)
        self.link.close()
        self._agent.log.add("connection", self._start, tor=self._agent.tor, refusal=self._refusal)

    def _stop(self, port, at):
        if (since := self._used_since.pop(port, None)) is not None:
            circuit = {"spine": self._agent.spines[port], "src": self._agent.tor, "dst": self._circuits[port]}
            self._agent.log.add("use", since, end=min(at, self._leases[port]), **circuit)


class Agent:
    def __init__(self, cluster, log, messages, tor, rng, drift):
        self.log, self.messages, self.tor = log, messages, tor
        self.spines = cluster.spines["demand_aware"]
        self.connection = None
        self.fault = None
        self.retry_at = 0
        self._tors = cluster.fabric["tors"]
        self._rng = rng
        self._rate = 1 + drift
        self._origin = time.time() - rng.uniform(0, 10**6)
        self._read_at = self._moves_at = time.time()
        self._hot = None

    def true_time(self, clock_us):
        return self._origin + clock_us / 1e6 / self._rate

    def report(self):
        now = time.time()
        if now >= self._moves_at:
            span_us, *self._hot = hot_spot(self._rng, self._tors, self.tor)
            self._moves_at = now + span_us / 1e6
        (dst, gbps), span_us, self._read_at = self._hot, (now - self._read_at) * 1e6, now
        pairs = [{"dst": dst, "bytes": int(gbps * BYTES_PER_GBPS_US * span_us)}]
        self.connection.send(demand={"clock_us": int((now - self._origin) * self._rate * 1e6), "pairs": pairs})


class Agents:
    """One thread calls `step`. A paused agent reads nothing, and a killed one leaves its ToR sending."""

    def __init__(self, cluster, log, out, rng, draw_drift):
        self._log = log
        self._sockets = out.resolve() / "sockets"
        self._sockets.mkdir()
        self._messages = generate("tor", out)
        tors = range(cluster.fabric["tors"])
        self._agents = [Agent(cluster, log, self._messages, tor, rng, draw_drift()) for tor in tors]
        self._selector = selectors.DefaultSelector()
        self._lock = threading.Lock()
        self._due = 0
        entries = [f'[[tor]]\nid = {tor}\nsocket = "{self._sockets}/{tor}"\n' for tor in tors]
        (cluster.folder / "tors.toml").write_text("version = 1\n" + "".join(entries))

    def step(self):
        ready = self._selector.select(max(0, self._due - time.time()))
        with self._lock:
            for key, _ in ready:
                if key.data.connection and not key.data.fault:
                    self._read(key.data)
            if time.time() >= self._due:
                self._due = time.time() + PERIOD_S
                for agent in (agent for agent in self._agents if not agent.fault):
                    if not agent.connection:
                        self._connect(agent)
                    elif agent.connection.welcomed:
                        agent.report()

    def inject(self, action, name):
        start = time.time()
        agent = self._agents[int(name.split(":")[1])]
        with self._lock:
            if agent.connection and action == "kill":
                self._disconnect(agent)
            elif agent.connection and action == "pause":
                self._selector.unregister(agent.connection.link)
            elif agent.connection and action == "resume":
                self._selector.register(agent.connection.link, selectors.EVENT_READ, agent)
            agent.fault = action if action in ("kill", "pause") else None
        self._log.add("fault", start, action=action, nodes=[name])

    def close(self):
        with self._lock:
            for agent in self._agents:
                agent.fault = "kill"
                if agent.connection:
                    agent.connection.close(time.time())

    def _connect(self, agent):
        if time.time() < agent.retry_at:
            return
        agent.retry_at = time.time() + RETRY_S
        link = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        if link.connect_ex(f"{self._sockets}/{agent.tor}"):
            link.close()
            return
        agent.connection = Connection(agent, link)
        agent.connection.send(hello={"version": 1})
        self._selector.register(link, selectors.EVENT_READ, agent)

    def _read(self, agent):
        try:
            while packet := agent.connection.link.recv(65536):
                agent.connection.act_on(self._messages.ToAgent.FromString(packet))
        except BlockingIOError:
            return
        except ConnectionError:
            pass
        self._disconnect(agent)

    def _disconnect(self, agent):
        self._selector.unregister(agent.connection.link)
        agent.connection.close(math.inf)
        agent.connection = None
