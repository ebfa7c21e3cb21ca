# 3021. A growth waited for a switch that was drained and off

**Found by** a model that tested the operator's tools.

**How it showed.** `fabric apply` of a larger fabric exited 1 on a healthy cluster, and did not say that the file's policy was in force.

**Cause.** Only the rolling restart left out what is drained and off.

**Fix.** The restart of all at once does too. If it fails, the error says what has been applied.

**Cost.** One more survey before a growth.

**Test.** `tests/e2e/test_fabric_apply.py`, which failed on 0.7.0.
