# Racks that are not installed yet

Adding ToRs restarts every process, since the generated static and rotor wiring depends on their number. It is refused outright with real equipment or several devices in a spine. Floors are in fact cabled once, and filled over months.

**Chosen.** An absent ToR is a drained one. Drains already had every rule that it needs: no circuits, no relaying, a host that may be off, readiness, `status`, backups and a fault model. What was missing was a way to start so,
and to name a range. `absent_tors` makes the first leader of a log propose those drains, and counts only until an operator has made some request.

| Rejected, by reasoning | Why |
|---|---|
| A third state beside drained and in use | It would differ only in that nobody need reach an absent ToR. That matters only without rotors or a packet network, and each rule for drains would need a twin |
| The fabric file as the log's first state | Two replicas with different files would apply one log differently |
| A key that changes live | A stale file, applied for some other key, would drain running racks |

**The price.** Beside drained ToRs the planner wants three times the room before it removes a loaded circuit for an operator. And a new leader waits about three leases before it removes one, until it is sure that the silent hosts are off.
