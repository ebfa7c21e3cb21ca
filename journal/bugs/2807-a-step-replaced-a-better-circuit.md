# 2807. A step removed a working circuit for one with a small MTU, or one that had just broken

**Found by** reading the journal's entries for 186, 294 and [380](380-a-circuit-without-ipv4-counted-as-lit.md).

**How it showed.** A schedule moved a pair to a spine where one end's MTU was below its always-on network's, and was `done`. The pair's large packets then had no circuit.

**Cause.** A circuit that takes any packet counts as lit.

**Fix.** A Linux ToR tells the switch that its interface is narrow, and the switch tells the leader. A step then does not remove a better circuit of a pair that an earlier step gave a narrow one. `--force` ends the wait.
Calling such a circuit dark would be simpler, but no schedule could then finish where all circuit interfaces have the smaller MTU.

**Cost.** A byte in each message from a host to a switch.

**Tests.** `SmallMtu.*` in `tests/sim/circuit_ends_test.cpp`. The first was seen to fail first. They script the ToR, so the Linux driver's one line has no test.

## A circuit that has just broken

No fix is possible for all of this. News of a break takes time, so whatever the leader waits for, a circuit can break just after it was last vouched for. The result is that of a break just after the removal, which no order of steps prevents.
That time is `quiet_after_ms`, as for any other fault. Asking every host before each removal would shorten it to a round trip, at the price of those messages in every step of a dense schedule. That was not built.

The expected failure cuts the link before the request, so a probe of both ends after the circuit lights would mend that one case. It would need a new answer from every ToR agent, outside ones too, and a cut just after the probe would still show the bug. So it has not been attempted, and costs nothing.
