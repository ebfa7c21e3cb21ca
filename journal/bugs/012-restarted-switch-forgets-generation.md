# 12. One restarted switch let given-up replicas take a pin

**Found by** a model that tested the core. The manual knew of the case with most switches.

**How it showed.** The survivor wrote with three switches of four. One of those restarted on the other side, which then had two, and that is
enough in generation 0.

**Cause.** Two quorums share only one switch, and a switch kept its token in memory.

**Fix.** A switch keeps the generation on disk. It obeys a new one at once, but counts toward that quorum only when the write is durable. It
writes only when the generation, the log or the voters change, so elections cost nothing.

**Cost.** After a forced resume, requests wait for one sync at most switches, and are refused if those cannot write. Forwarding never waits.

**Tests.** `TheyStillRefuse...` in `tests/sim/switch_quorum_test.cpp`, `tests/switch/epoch_gate_test.cpp`, and `spec/forced.pml`, in which
switches now restart. The fault simulation no longer keeps given-up replicas off while a switch restarts.

A script of the first case empties every data folder and runs a bare `force-resume`. The first fix of [bug 382](382-voter-with-its-own-data-folder-given-up.md) refused that. Since the second, the script passes unchanged.
