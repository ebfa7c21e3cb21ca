"""Episodes of faults. Each ends with everything mended, and keeps to the assumptions in docs/internals/storage.md."""

import time

WAYS = ("kill", "pause", "isolate")
WRITERS = ("schedule", "pin")
WATCHERS = ("static", "rotor", "show", "show too", "metrics")
EPISODES = (
    "leader_mid_rollout",
    "majority",
    "paused_leader",
    "lost_disks_behind_cut_off_leader",
    "spine",
    "host",
    "restart_all_replicas",
    "replace_replica",
    "minority",
    "shrink_and_grow",
    "storm",
    "freezes",
    "full_disk",
    "hand_over",
    "hiccups",
    "stalls",
    "long_stalls",
    "majority_returns",
    "forgetful_majority",
    "power_cut",
    "backups_from_before_growth",
)


def number(name):
    return int(name.split(":")[1])


class Nemesis:
    def __init__(self, cluster, processes, clients, log, rng):
        self._cluster = cluster
        self._processes = processes
        self._clients = clients
        self._log = log
        self._rng = rng
        self._voters = [name for name in cluster.named("controller") if not cluster.nodes[name].get("spare")]
        self._hit = {}
        self._played = set()
        # These are never killed, so that a leak has the whole run to show.
        self._elders = {"tor:0", "collector:0", "switch:0", cluster.named("switch")[-1]}
        self._back_up()

    def play(self, episode):
        start = time.time()
        getattr(self, episode)()
        self._mend()
        self._clients.await_service()
        self._clients.await_turns(WRITERS)
        self._log.add("episode", start, name=episode)
        if self._rng.random() < 0.2:
            self._back_up()

    def leader_mid_rollout(self):
        self._break(self._leader(self._clients.await_rollout()), "kill", leader=True)
        self._await_new_leader()

    def paused_leader(self):
        self._break(self._leader(), "pause", leader=True)
        self._await_new_leader()

    def minority(self):
        self._break_replicas(self._rng.randint(1, 2))
        self._await_new_leader()
        self._hold(WRITERS)

    def majority(self):
        self._break_replicas(self._rng.randint(3, 4))
        self._hold((*WRITERS, "direct", "status"))
        self._clients.await_turns((*WRITERS, *WATCHERS))
        # `circuits_carry` compares two scrapes that are over half a second apart, which two in a row may not be.
        for _ in range(2):
            self._clients.await_turns(["metrics"])

    def lost_disks_behind_cut_off_leader(self):
        """Three replicas commit; then two of them forget, and the third is cut off. The rest must wait for it."""
        leader = self._leader()
        followers = self._rng.sample([name for name in self._voters if name != leader], 4)
        for name in followers[:2]:
            self._break(name, "isolate")
        self._clients.await_turns(WRITERS)
        self._break(leader, "isolate", leader=True)
        for name in followers[2:]:
            self._processes.inject("kill", name)
        for name, disk in zip(followers[2:], ("old", self._rng.choice(("old", "empty")))):
            self._processes.restart(name, disk)
        self._mend(followers[:2])
        self._hold(WRITERS)

    def restart_all_replicas(self):
        self._kill_voters()
        time.sleep(self._rng.uniform(0, 2))

    def majority_returns(self):
        self._kill_voters()
        self._mend(self._rng.sample(self._voters, 3), lost_disks=0)
        self._await_new_leader()

    def forgetful_majority(self):
        """Three replicas commit, and all five die. The other two return, with one of the three on an old disk."""
        leader = self._leader()
        behind = self._rng.sample([name for name in self._voters if name != leader], 2)
        for name in behind:
            self._break(name, "kill")
        self._clients.await_turns(WRITERS)
        ahead = [name for name in self._voters if name not in behind]
        self._kill_voters()
        self._restore([self._rng.choice(ahead)])
        self._mend(behind, lost_disks=0)
        self._hold(WRITERS)
        self._mend(lost_disks=0)

    def power_cut(self):
        self._kill_voters()
        for name in self._voters:
            self._processes.forget_memo(name)
        self._mend(self._rng.sample(self._voters, 4))
        self._hold((*WRITERS, "status"))
        self._mend(lost_disks=0)

    def backups_from_before_growth(self):
        """Three grow to five, and all die. Two of the three return first, with backups in which they are a majority."""
        for _ in range(2):
            self._remove(self._rng.choice(self._voters))
        restored = self._rng.sample(self._voters, 2)
        for name in self._rng.sample(self._spares(), 2):
            self._add(name, back_up=False)
        self._clients.await_turns(WRITERS)
        self._kill_voters()
        for name in restored:
            self._processes.forget_memo(name)
        self._restore(restored)
        self._hold(WRITERS)
        self._mend(lost_disks=0)
        self._clients.await_service()
        self._back_up()

    def hand_over(self):
        leader = self._leader(self._clients.await_rollout())
        self._hit[leader] = "kill"
        self._processes.stop(leader, leader=True)
        self._await_new_leader()

    def hiccups(self):
        """Pauses nodes for about as long as it takes to suspect them, so that they wake while being replaced."""
        others = [*self._cluster.named("collector"), *(f"switch:{n}" for n in self._cluster.spines["demand_aware"])]
        for _ in range(6):
            for name in (self._leader(), self._rng.choice(others)):
                self._break(name, "pause")
                time.sleep(self._rng.uniform(0.01, 0.08))
                self._mend([name])
            time.sleep(self._rng.uniform(0, 0.3))

    def stalls(self):
        """Pauses nodes of every role briefly, several at once and over and over, as busy virtual machines do."""
        roles = [self._cluster.named(role) for role in ("collector", "switch", "tor", "gateway")]
        for _ in range(3):
            groups = [[self._leader()], self._voters, *filter(None, roles)]
            for turn in range(2 * len(groups)):
                stalled = [groups[turn % len(groups)], *self._rng.sample(groups, self._rng.randint(0, 2))]
                for name in dict.fromkeys(map(self._rng.choice, stalled)):
                    self._break(name, "pause")
                time.sleep(self._rng.uniform(0.005, 0.06))
                self._mend()
                time.sleep(self._rng.uniform(0, 0.1))

    def long_stalls(self):
        """Pauses one node of every role in turn, three times running, for about as long as it takes to be avoided."""
        roles = [self._cluster.named(role) for role in ("collector", "switch", "tor", "gateway")]
        for name in [self._leader(), *map(self._rng.choice, filter(None, roles))]:
            for _ in range(3):
                self._break(name, "pause")
                time.sleep(self._rng.uniform(0.1, 0.4))
                self._mend()
                time.sleep(self._rng.uniform(0.02, 0.2))

    def replace_replica(self):
        self._add(self._rng.choice(self._spares()))
        self._remove(self._rng.choice([self._leader(), self._rng.choice(self._voters)]))

    def shrink_and_grow(self):
        for _ in range(2):
            self._remove(self._rng.choice(self._voters))
        self._break(self._leader(), self._rng.choice(WAYS), leader=True)
        self._await_new_leader()
        self._mend(lost_disks=0)
        self._clients.await_service()
        for name in self._rng.sample(self._spares(), 2):
            self._add(name)

    def spine(self):
        self._break_one("switch")

    def host(self):
        self._break_one("tor")

    def storm(self):
        """Breaks and mends nodes of any role in quick succession."""
        names = [*self._voters, *(name for name in self._cluster.nodes if not name.startswith("controller"))]
        for _ in range(self._rng.randint(6, 14)):
            if self._hit and self._rng.random() < 0.4:
                self._mend([self._rng.choice(list(self._hit))], lost_disks=0)
            elif (name := self._rng.choice([name for name in names if name not in self._hit])) != "tor:0":
                self._break(name, self._way_for(name))
            time.sleep(self._rng.uniform(0, 0.4))

    def freezes(self):
        """Kills nothing, so a run of these alone shows the memory of long-lived replicas."""
        self._break_replicas(self._rng.randint(1, 3), ways=WAYS[1:])
        self._break(self._rng.choice(self._cluster.named("collector")), self._rng.choice(WAYS[1:]))
        self._hold(WATCHERS)

    def full_disk(self):
        leader = self._leader()
        name = self._rng.choice([leader, self._rng.choice(self._voters)])
        self._processes.fill_disk(name, leader=name == leader)
        self._clients.await_turns(WRITERS)
        self._clients.await_settled("schedule")
        self._processes.restart(name, self._rng.choice(("old", "empty")))

    def _break_one(self, role):
        """The first time it is a kill, so that even a short run has bytes that die with each role."""
        first = role not in self._played
        self._played.add(role)
        name = self._rng.choice([name for name in self._cluster.named(role) if not (first and name in self._elders)])
        self._break(name, "kill" if first else self._way_for(name))
        self._hold(WATCHERS)

    def _break_replicas(self, count, ways=WAYS):
        leader = self._leader()
        for name in self._rng.sample(self._voters, count):
            self._break(name, self._rng.choice(ways), leader=name == leader)

    def _kill_voters(self):
        for name in self._voters:
            if name not in self._hit:
                self._break(name, "kill")

    def _restore(self, names):
        for name in names:
            del self._hit[name]
            self._processes.restart(name, "old")

    def _way_for(self, name):
        return self._rng.choice(WAYS[1:] if name in self._elders else WAYS)

    def _break(self, name, way, **notes):
        self._hit[name] = way
        self._clients.avoided.add(name)
        self._processes.inject(way, name, **notes)

    def _mend(self, names=None, lost_disks=2):
        names = list(self._hit) if names is None else names
        for name in self._rng.sample(names, len(names)):
            way = self._hit.pop(name)
            if way != "kill":
                self._processes.inject("resume" if way == "pause" else "heal", name)
            elif name in self._voters and lost_disks:
                lost_disks -= 1
                self._processes.restart(name, self._rng.choice(("whole", "old", "empty")))
            else:
                self._processes.restart(name)
            self._clients.avoided.discard(name)

    def _hold(self, clients):
        time.sleep(self._rng.uniform(1.1, 2))
        self._clients.await_turns(clients)

    def _leader(self, status=None):
        status = status or self._clients.await_status(lambda status: status["leader"] is not None)
        return f"controller:{status['leader']}"

    def _await_new_leader(self):
        self._clients.await_status(lambda s: s["accepting_schedules"] and self._leader(s) not in self._hit)
        self._clients.await_turns(WRITERS)
        self._clients.await_settled("schedule")  # One that waits for traffic to move can outlast those turns.

    def _spares(self):
        return [name for name in self._cluster.named("controller") if name not in self._voters]

    def _add(self, name, back_up=True):
        self._processes.restart(name, "empty")
        self._change_voters("add", name, [*self._voters, name])
        if back_up:
            self._back_up()

    def _remove(self, name):
        self._change_voters("remove", name, [voter for voter in self._voters if voter != name])
        self._back_up()
        self._processes.inject("kill", name)

    def _change_voters(self, verb, name, voters):
        start = time.time()
        self._clients.insist("replica", verb, number(name))
        self._log.add("voters", start, voters=voters)
        # As an operator must, so that each machine's file says which controllers are spares.
        self._cluster.split()
        self._voters = voters
        self._clients.await_service()

    def _back_up(self):
        for name in self._voters:
            self._processes.back_up(name)
