"""The episodes that `record --with` adds: operators' recovery and maintenance, real drivers and wrong clocks."""

import contextlib
import time

from .clients import in_step
from .cluster import wait_until
from .devices import SLOWEST_MOVE_S
from .nemesis import WATCHERS, WAYS, WRITERS, Nemesis, number
from .traffic import BLOCK

EXTRAS = {
    "recovery": ("forced_resume_with_loss", "forced_resume", "damaged_disks"),
    "gnmi": ("device_reboot_without_majority", "switch_agent_restart", "device_faults"),
    "duplex": (),
    "reservations": (),
    "cancels": (),
    "outside": ("silent_agents",),
    "clocks": ("date_steps", "leases_run_out"),
    "gateways": ("gateway",),
    "links": ("slow_leader", "lossy_leader", "cut_leader", "flapping_leader", "distant_replicas"),
    "overload": ("overload", "overloaded_leader_hit"),
    "spares": ("spare_takes_over",),
    "maintenance": ("drain_under_fault", "rollback", "restore"),
}
DATE_ERRORS_S = (0.05, 2, 90, 3000)
REACTION_LIMIT_S = 20
PLANNER_WAIT_S = 0.04


def halted(status):
    return "halted" in status["refusal"]


def overloaded(status):
    return "overloaded" in status["trouble_kinds"]


class ExtraNemesis(Nemesis):
    def __init__(self, cluster, processes, clients, log, rng, devices):
        super().__init__(cluster, processes, clients, log, rng)
        self._devices = devices
        self._replaced = set()  # Voters that were dead when a spare took their place.

    def gateway(self):
        """Its hosts use only the other gateway until it is back."""
        self._break_one("gateway")
        self._mend()
        self._hold(WATCHERS)

    def slow_leader(self):
        self._spoil_leader(self._processes.links.peers(), delay_s=0.025)

    def lossy_leader(self):
        self._spoil_leader(self._processes.links.peers(), loss=0.2)

    def cut_leader(self):
        links = self._processes.links
        self._spoil_leader(self._rng.choice([links.switches, links.collectors]), cut=True)

    def flapping_leader(self):
        links, leader = self._processes.links, self._leader()
        for _ in range(6):
            links.spoil([leader], links.switches, cut=True)
            time.sleep(self._rng.uniform(0.05, 0.4))
            links.mend()
            time.sleep(self._rng.uniform(0.05, 0.4))

    def distant_replicas(self):
        """A round trip to the fabric takes longer than `stale_after_ms`."""
        links = self._processes.links
        delay_s = self._cluster.fabric["control"]["stale_after_ms"] * 0.0006
        with self._planning(paused=False):
            links.spoil(links.replicas, [*links.switches, *links.collectors], delay_s=delay_s)
            self._clients.await_status(lambda status: "slow_links" in status["trouble_kinds"] and not status["stale"])
            self._hold(WRITERS)
            links.mend()

    def _spoil_leader(self, peers, **harm):
        leader = self._leader()
        self._processes.links.spoil([leader], peers, **harm)
        self._hold(WRITERS)
        self._processes.links.mend()

    def overload(self):
        with self._overloading():
            self._hold(WRITERS)

    def overloaded_leader_hit(self):
        """Its successor is as slow."""
        with self._overloading():
            self._break(self._leader(), self._rng.choice(WAYS), leader=True)
            self._await_new_leader()

    @contextlib.contextmanager
    def _overloading(self):
        """Every replica plans more slowly than the traffic changes. Enters once status says so."""
        with self._planning(paused=False):
            start = time.time()
            self._processes.clocks.slow_planners(PLANNER_WAIT_S)
            self._clients.await_status(overloaded, REACTION_LIMIT_S)
            yield
            self._processes.clocks.slow_planners(0)
            self._log.add("overload", start)
            self._clients.await_status(lambda status: status["overloaded"] is False, REACTION_LIMIT_S)

    def spare_takes_over(self):
        """A voter dies, and a spare replaces it. Two others then lose power, and may return with old disks."""
        silent, spare, start = self._rng.choice(self._voters), self._rng.choice(self._spares()), time.time()
        self._processes.restart(spare, "empty")
        self._clients.avoided.add(silent)
        self._processes.inject("kill", silent)
        self._voters = [spare, *(name for name in self._voters if name != silent)]
        self._replaced.add(silent)
        wanted = sorted(map(number, self._voters))
        self._clients.await_status(
            lambda status: status["accepting_schedules"] and [each["id"] for each in status["replicas"]] == wanted)
        self._log.add("voters", start, voters=self._voters)
        self._clients.avoided.discard(spare)
        for name in self._rng.sample(self._voters[1:], 2):
            self._break(name, "kill")
            self._processes.forget_memo(name)
        self._mend()
        self._await_new_leader()
        self._back_up()

    def _add(self, name, back_up=True):
        """As the manual says, voters that missed a change run until the addition has succeeded."""
        unaware = self._replaced - {name, *self._voters}
        for other in unaware:
            self._processes.restart(other, "empty")
        super()._add(name, back_up)
        for other in unaware:
            self._processes.inject("kill", other)

    def forced_resume(self):
        """Gives up three replicas, which may have committed a little more than the other two hold."""
        self._await_schedule_that_all_hold()
        self._force_out(self._rng.sample(self._voters, 3), ("kill", "pause"))

    def forced_resume_with_loss(self):
        """Three replicas commit alone, and are then given up."""
        self._await_schedule_that_all_hold()
        leader = self._leader()
        behind = self._rng.sample([name for name in self._voters if name != leader], 2)
        for name in behind:
            self._break(name, "isolate")
        self._clients.await_done("schedule")
        self._force_out([name for name in self._voters if name not in behind], ("kill",))

    def damaged_disks(self):
        names = self._rng.sample(self._voters, self._rng.randint(1, 2))
        for name in names:
            self._processes.inject("kill", name)
            self._processes.damage(name, self._rng)
        for name in names:
            self._processes.restart(name, "damaged")

    def device_reboot_without_majority(self):
        """The device has circuits to get back, and the record has a look at them from after the majority went."""
        self._clients.await_done("schedule")
        self._break_replicas(3)
        time.sleep(1 + SLOWEST_MOVE_S)
        name = self._rng.choice([name for name in self._devices.habits if self._devices.lit[number(name)]])
        self._await_recorded_look(name)
        before = self._devices.lit[number(name)] or []
        self._break(name, "kill")
        wait_until(lambda: self._devices.lit[number(name)] is None)
        self._mend([name])
        wait_until(lambda: all(pair in (self._devices.lit[number(name)] or []) for pair in before), REACTION_LIMIT_S)

    def switch_agent_restart(self):
        """Kills an agent, and sometimes its successor too, while the first one's leases still run."""
        name = self._demand_aware_switch()
        self._break(name, "kill")
        if self._rng.random() < 0.5:
            self._mend([name])
            time.sleep(self._rng.uniform(0.1, 0.6))
            self._break(name, "kill")
        time.sleep(1)
        for _ in range(2):
            self._await_recorded_look(name)

    def device_faults(self):
        """Reboots or freezes a device, and sometimes hits its agent meanwhile."""
        name = self._rng.choice(list(self._devices.habits))
        self._break(name, self._rng.choice(("kill", "kill", "pause")))
        time.sleep(self._rng.uniform(0, 1))
        if self._rng.random() < 0.5:
            self._break(f"switch:{number(name)}", self._rng.choice(WAYS))
            time.sleep(self._rng.uniform(0, 1))

    def silent_agents(self):
        """Half of the ToRs fall silent as a schedule wants all their ports, which so move when the leases end."""
        tors = self._cluster.fabric["tors"]
        with self._clients.rewiring_everything():
            for tor in self._rng.sample(range(tors), tors // 2):
                role = self._rng.choice(("agent", "agent", "tor"))
                self._break(f"{role}:{tor}", self._rng.choice(WAYS[:2] if role == "agent" else WAYS))
            self._mend(self._rng.sample(list(self._hit), len(self._hit) // 4))
            time.sleep(self._rng.uniform(1.5, 2.5))

    def date_steps(self):
        """Steps the dates between the steps of a schedule, and then has a replica with another date finish it."""
        leader = self._leader(self._clients.await_rollout())
        # gRPC hands the date to the kernel as a deadline, so a preloaded one would hang it as no real step does.
        roles = ("collector", "tor") if self._devices else ("collector", "tor", "switch")
        names = [*self._voters, *(name for role in roles for name in self._cluster.named(role))]
        for name in names:
            self._processes.clocks.set_date(name, self._rng.choice((-1, 1)) * self._rng.choice(DATE_ERRORS_S))
        self._break(leader, "kill", leader=True)
        self._await_new_leader()
        # A replay asks that the clocks be set before a host starts. Replicas keep their wrong dates.
        for name in names[len(self._voters):]:
            self._processes.clocks.set_date(name, 0)

    def leases_run_out(self):
        """A host is cut off as a schedule wants all its ports. It and the switch each time the lease."""
        hosts = self._cluster.named("tor")
        with self._clients.rewiring_everything():
            self._break(self._rng.choice(hosts[1:len(hosts) // 2 + 1]), "isolate")
            self._hold(WATCHERS)

    def drain_under_fault(self):
        """Drains a ToR or a port that has a circuit, whose switch, host or leader has just been hit."""
        with self._clients.holding_wiring(undrained=True) as rewire:
            rewire()
            unpinned = range(self._cluster.fabric["tors"] - BLOCK)
            ports = [(each["spine"], tor) for each in self._clients.wiring() for tor, _ in each["committed"]]
            spine, tor = self._rng.choice([port for port in ports if port[1] in unpinned])
            name = self._rng.choice([f"switch:{spine}"] * 2 + [self._leader(), self._cluster.host_of(tor)])
            self._break(name, self._way_for(name), leader=name in self._voters)
            self._clients.drain([self._rng.choice([spine, None]), tor])
            self._clients.await_turns(("show", "status", "static", "rotor"))
            self._crash_replicas()

    def rollback(self):
        """Goes back to before a schedule that another leader took."""
        with self._planning(paused=True), self._clients.holding_wiring(undrained=True) as rewire:
            before = self._clients.wiring()
            rewire()
            self._go_back(before, "schedule", "rollback")

    def restore(self):
        """Goes back to a backup, after which every writer has had more turns."""
        backup = self._cluster.folder.parent / "backup"
        with self._planning(paused=True):
            with self._clients.holding_wiring(undrained=False):
                before, backed_up = self._clients.wiring(), time.time()
                wait_until(lambda: self._cluster.run("backup", backup)["code"] == 0)
            self._clients.await_done("pin")
            self._clients.await_turns(("drain", "credential"))
            with self._clients.holding_wiring(undrained=False):
                self._log.add("unasked restore", time.time(), **self._cluster.run("restore", backup))
                self._go_back(before, "restore", backup, "--undo-later", backed_up=backed_up)

    @contextlib.contextmanager
    def _planning(self, paused):
        verbs = {True: "pause", False: "resume"}
        was_paused = self._clients.await_status(in_step)["planning_paused"]
        self._clients.insist("schedule", verbs[paused])
        yield
        if was_paused != paused:
            self._clients.insist("schedule", verbs[was_paused])

    def _go_back(self, before, *words, **notes):
        """The leader is hit before the command, and every replica is killed after it."""
        self._break(self._leader(), self._rng.choice(WAYS), leader=True)
        start = time.time()
        self._clients.insist(*words)
        drains = self._crash_replicas()["drains"]
        self._log.add("return", start, before=before, after=self._clients.wiring(), drains=drains, **notes)

    def _crash_replicas(self):
        """Mends everything first, so that no more than two disks are lost. Returns the first status in step."""
        self._mend(lost_disks=0)
        self._clients.await_service()
        self._kill_voters()
        self._mend()
        return self._clients.await_status(in_step)

    def _demand_aware_switch(self):
        return f"switch:{self._rng.choice(self._cluster.spines['demand_aware'])}"

    def _await_recorded_look(self, name):
        """Returns when the history has a look at this node's spine that began after the call."""
        start = time.time()
        wait_until(lambda: self._devices.recorded_at[number(name)] > start)

    def _await_schedule_that_all_hold(self):
        """Gives the survivors something that they must keep. The checker is sure of that only if a status was read
        after the schedule was done, and they have a later epoch than it shows."""
        self._clients.await_turns(WRITERS)
        self._clients.await_done("schedule")
        epoch = self._clients.await_status(in_step)["epoch"]
        self._clients.await_status(
            lambda status: in_step(status) and all(replica["epoch"] > epoch for replica in status["replicas"]))

    def _force_out(self, gone, ways):
        survivors = [name for name in self._voters if name not in gone]
        for name in gone:
            self._break(name, self._rng.choice(ways))
        self._mend([name for name in survivors if name in self._hit])
        self._clients.await_status(lambda status: "force-resume" in status["refusal"])
        start = time.time()
        words = ["replica", "force-resume", *map(number, gone)]
        if not wait_until(lambda: self._cluster.run(*words)["code"] == 0):
            raise RuntimeError(f"no resume could be forced: {self._cluster.run(*words)}")
        self._log.add("voters", start, voters=survivors, gone=gone)
        self._voters = survivors
        if halted(self._clients.await_status(lambda status: halted(status) or in_step(status))):
            self._hold((*WRITERS, "status"))
            self._clients.wiring()  # The record must show what the survivors hold before anything new is written.
            self._clients.await_verdict("pin")
            self._clients.insist("replica", "clear-halt")
        self._clients.await_done("pin")
        self._let_return(gone)
        for name in gone:
            self._processes.restart(name, "empty")
        for name in gone:
            self._change_voters("add", name, [*self._voters, name])
        self._back_up()

    def _let_return(self, gone):
        """Those given up come back with their disks, memos and cluster files, at first with the survivors out."""
        for name in self._voters:
            self._break(name, self._rng.choice(WAYS[1:]))
        self._mend(gone)
        self._hold(WRITERS)
        self._mend()
        self._clients.await_turns(WRITERS)
        for name in gone:
            self._processes.inject("kill", name)
