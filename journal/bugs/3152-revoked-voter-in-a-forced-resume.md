# 3152. A revoked voter that still ran spoilt a forced resume

**Found by** a model that tested the operator's tools.

**How it showed.** Every log was lost, and a first voter that had been removed and revoked was running. `replica force-resume` exited 0, and nobody was elected. Commands then advised giving up the two sound replicas.

**Cause.** The revoked replica answers operators, so it passed for a voter that takes part. It hears no peer, so its advice names them all.

**Fix.** A replica's status lists the replicas that it refuses. `force-resume` names such a voter and says to give it up, and `status` and requests prefer the advice of the others.

**Cost.** Two bytes in each status.

**Test.** `test_no_advice_gives_up_sound_replicas_for_a_revoked_one` in `tests/e2e/test_named_tokens.py`, seen to fail first.
It ends with `replica clear-halt`, as the switches ran on with epochs that the lost log had.
