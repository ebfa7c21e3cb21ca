# 3095. One back edge freed a whole chain of Chakra nodes

**Found by** a model that tested imports, as a lead.

**How it showed.** Five nodes of 4 ms, each the control parent of the next and the last of the first, ran at once.

**Cause.** The fix of 2608 dropped every control parent within a cycle.

**Fix.** The nodes are put in an order in which one passes a control parent only when no other can run. Only the parents that were passed are dropped.

**Cost.** Each rank is ordered twice.

**Test.** `test_a_chain_of_control_parents_with_a_back_edge_still_runs_in_turn` in `tests/e2e/test_job_imports.py`, seen to fail first.
