# 359. A notice breaks a circuit that carries under 1/64 of a link

**Found by** a model that tested notices.

**How it showed.** A pair sent 1 Gb/s over its circuit, and a false notice for another pair took it. Nothing was dropped: the traffic went on over the rotors.

**Cause.** A ToR names no pair under 1/64 of a link, so the planner takes its circuit for idle.

**Tried.** [This patch](../paths/name-light-circuits.patch) names a pair with a circuit at any rate, and passes the case. But then a trickle holds a port against every guess.
These are the ready shares of rehearsed `training` with notices at 128 ToRs, with 0.1 Gb/s added to each pair of the trace:

| Load | Without the patch | With it |
|---|---|---|
| 1 | 1.00 | 0.87 |
| 1.5 | 1.00 | 0.80 |
| 2 | 0.92 | 0.72 |

It is also incomplete, by reading: a trickle that began before its circuit was lit is not metered by pair until its rate changes.

**Why it was undone.** Racks that work together are seldom silent between phases, so the patch makes many announced transfers wait a dark time, which is worse than the bug.
Any fix has that cost: where every port has a trickle, a notice either takes one or gets no circuit.

**A second design, not built.** The planner could take idle circuits before those with a trickle, and still take a trickle's when it has no other. That needs a new field in every row.
It would not keep the promise either: the notice in the test asks for all 16 of the sender's ports.

**Fix.** The sentence was wrong, and the behaviour is right. The other spines carry a trickle for nothing, while an announced transfer that finds no circuit waits a dark time. notices.md now gives the limit.

**Test.** `test_a_notice_takes_only_a_trickles_circuit_and_loses_nothing` holds both sides of the limit, and that no byte is lost.
