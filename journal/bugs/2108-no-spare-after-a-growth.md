# 2108. After a growth, or a move of the leader, no spare started

**Found by** a model that tested the core.

**How it showed.** A dead voter was never replaced, and nothing said why. The next reboot then stopped the controller.

**Cause.** The watch that asks the replicas for a supervisor kept the fabric and the addresses of the supervisor's start. It dialled the old address, or could not read an answer about more ToRs.

**Fix.** Twice a second it compares the text of cluster.toml, fabric.toml, the authority and the spare's key, and starts afresh if any differs. A watch that cannot start, as with a
half-copied share, now says so once and tries again. Before, it gave up for good.

**Cost.** Four small reads twice a second for each spare, on its own thread.

**Test.** `test_a_spare_starts_after_a_growth` in `tests/e2e/test_spares_after_changes.py`.
