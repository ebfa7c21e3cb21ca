# 3295. A rotor's failed trial could not end without a majority or collectors

**Found by** a model that checked a record of clients' requests.

**How it showed.** A needed rotor was on trial when two of three replicas died, or both collectors. 70 to 98 of 260 Gb/s dropped until they were back. Static parts and ToRs are tried in the same way.

**Cause.** Hosts got a trial as an ordinary drain, and kept it on disk with no time limit. To give the part back took a commit and a collector.

**Fix.** Orders mark the parts on trial. A host follows those only while a collector says that a leader has lately given them, and lets them lapse `quiet_after_ms` and two report periods later. `spec/orders.pml` has the model, with `TRIALS`.
A halted leader has no planner to watch a trial, which is the same fault, so it now ends the trial too. That case has no test of its own.

Three things had seemed to stand in the way:

| Worry | Answer |
|---|---|
| The hosts' files would change | They do not. A host writes what would be left after a lapse, so a restart is one |
| Hosts pass drains on through the spines, and would have to agree on a lapse that no leader has numbered | They pass on only the drains that are not on trial |
| A host that misses the end of a trial that passed goes back to the part | It does, and the part is then not called safe. A host calls a part clear only once that is on its disk, which a trial never is |

A lapse is final for those orders. The host reports their id less its lowest bit, which is always set in a leader's. The leader then gives the part back, and tries again, with no failure counted.
Letting the host take the trial up again looked simpler, but the model shows a leader that passes it between two reports, across the break (`A_LAPSED_TRIAL_RESUMES`).

**Cost.** A drain that was tried is done about two report periods later, as the hosts must first hear that it passed. Traffic can still drop until the lapse: for about 270 ms if the collectors die, and twice that, after the leader has stepped down, if the majority is lost.

**Tests.** `TrialOfARotor.EndsWithoutAMajority` was the expected failure. `EndsWhenEveryReplicaFreezes`, `EndsWithoutCollectorsAndIsNotTakenForPassed`, `AHarmlessTrialThatHasLapsedIsMadeAgain` and `OrdersWithATrial` are new.
