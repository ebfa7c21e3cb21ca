# 339. A switch that had lost its folder vouched for a request that was given up

**Found by** a model that read the fix of bug 214, as a lead.

**How it showed.** As in bug 214, a forced resume gave up the replicas that held a pin. One of the two demand-aware switches then restarted with an empty data folder, while no survivor ran.
A repeat of the pin reached a given-up replica that had no leader, and was told `committed`.

**Cause.** `CommitEvidence` compared generations. A switch that has had no leader holds token 0, which is in the first generation, and its empty origin rules nothing out.

**Fix.** Such a switch does not count.

**What remains.** If the given-up replicas can elect a leader, an empty switch obeys it. The manual makes that exception, and `SWITCHES_FORGET` in `spec/forced.pml` shows it.

**Cost.** With no leader and such a switch, a repeat may end `unknown` though it has committed.

**Tests.** `test_given_up_replicas_without_a_leader_...` in `tests/e2e/test_rival_resumes.py`, with `blank_switch`. `NotIfTheyHaveLostTheirFolders...` in `tests/operator/operator_call_test.cpp`.
