# 27. An upgraded cluster of two voters never started

**Found by** a model that tested access and limits.

**How it showed.** After `down`, the new release's `up` waited two minutes, stopped the processes, and named no remedy.

**Cause.** Two voters that were once three resume only on their memos, as they could be old backups. The new release ignored memos of an
earlier version, so an upgrade counted as a power cut. And `up` never asked the replicas why they waited.

**Fix.** An earlier memo that fits the disk is not enough for trust, but shows that the list of voters is current, so the two may elect
unanimously. After a real power cut, `up` now prints what the replicas ask for within a few seconds, and leaves them running, so that the
command can reach them.

**Cost.** None.

**Tests.** `TwoVoters` in `tests/consensus/upgrade_test.cpp`, and the test of `up` in `tests/e2e/test_resuming.py`.
