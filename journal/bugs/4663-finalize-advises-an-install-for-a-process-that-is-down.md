# 4663. `cluster finalize` advised an install for a process that was down

**Found by** a model that followed the manual as a new operator.

**How it showed.** With every process on the new release and the leader just killed, the command said "controller:0 does not answer. Install 0.9.0+next there, and run `heliostat cluster restart`".
Nothing was finalized, which is right, and a repeat worked once the replica was back.

**Cause.** Old and silent processes shared one sentence of advice.

**Fix.** Each has its own. A silent one needs starting, or else draining or removing.

**Test.** The refusal beside a frozen collector, in `tests/e2e/test_rolling_upgrade.py`, must not advise an install.
