# 662. `cluster restart` failed if a switch was named twice

**Found by** a model that tested the core.

**How it showed.** `cluster restart switch:6 switch` restarted nothing, and after a minute said that the leader was not ready. The cluster was healthy.

**Cause.** The command waits until as many nodes have answered as its list has entries, and the list had that switch twice.

**Fix.** A node is listed once, at its first mention.

**Test.** `test_a_node_that_is_named_twice_is_restarted_once` in `tests/e2e/test_restart_traffic.py`.
