# 427. A leader that heard nothing let a needed circuit go

**Found by** a model that tested the core.

**How it showed.** A drain waited, as the traffic of its circuit fitted nowhere else. With both collectors down for 5 s the circuit went, the drain was called safe, and 20% of the traffic dropped from then on.

**Cause.** A host was *gone* once the leader had had no report of it for a lease. The planner forgot a gone ToR's demand, and a drain took its circuits for broken. But reports also stop when a collector or the leader's own link fails.

**The same mistake elsewhere.** Of 20 test cases of the kind, 15 fail on 0.6.0.

| The leader misses | What went |
|---|---|
| All reports | The circuit of a waiting drain, schedule or pin |
| One host's reports | Any of its circuits, to a pair with a quarter of its traffic |
| All reports since it started | The same, at once, as no traffic was known |
| One switch, which went on serving the ToRs | The circuit of a waiting drain or schedule, as soon as the switch was heard again |

**Fix.** One rule: a fault counts only on the word of a node that the leader hears now.

- A host is gone only if no serving switch reaches it, and at least one says so. It stops being gone when one does reach it.
- A switch that the leader does not hear is out of use only for the hosts that say so. Their periodic reports now list the spines that they have lost, which costs nothing while there are none.
- An operator's change waits while the sender of a circuit that it removes runs but does not report, unless its last report showed no traffic for that pair, and the pair has another circuit.

**What was tried.** The last rule first had no exception. But then no schedule could move even an idle circuit to another spine while the collectors were down, which six existing tests rightly expect. Trusting the last report alone lost traffic that began during the outage. What is left: such traffic keeps one circuit against a schedule, and may have needed two. A drain always waits for a fresh report.

**Cost.** A dead switch's circuits go `quiet_after_ms` later than before. After an election, a dead host counts as gone only once the switches have answered.

**Tests.** `tests/sim/deaf_leader_test.cpp`, and `DemandTableTest.OnlyASwitchCanSayThatAHostIsGone`.
