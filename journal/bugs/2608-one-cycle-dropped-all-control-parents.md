# 2608. One cycle dropped every control parent of its rank

**Found by** a model that tested imports.

**How it showed.** A chain of 100 ms rehearsed in 10, because two unrelated nodes waited for each other.

**Cause.** When ordering failed, the importer tried again with no control parents at all.

**Fix.** It finds the strongly connected components, and drops only the control parents within one.

**Cost.** One more graph in memory for the rank that is being read.

**Test.** `test_a_cycle_of_control_parents_frees_only_its_own_nodes` in `tests/e2e/test_job_imports.py`.
