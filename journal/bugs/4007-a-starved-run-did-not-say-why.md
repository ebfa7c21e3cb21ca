# 4007. A starved run did not say why

**Found by** a model that ran `scripts/demo` in a fresh clone. In one run of three, 64% of the needs went unmet and 16 GB were dropped, with no fault. Syncs took 28 ms, hosts stood still for 109, and there were six elections.

**Cause.** The machine was short of something, and the run measured nothing that could say what. That run could not be repeated, so its own shortage is not known. It came straight after a build, whose files the disk may still have been writing.

**Fix.** A cluster that is all on one machine samples that machine's counts of time through the trace. If the run went badly, its summary names each shortage that was measured: time lost to a hypervisor, other programs, too few cores for the run itself, or slow writes to the log.
If replicas stood still and none of those shows, it says that. A quiet machine is never blamed for traffic that does not fit. The demo also waits for the build's files to reach the disk.

The lines are not among the `warnings`, since they do not bear on whether a record is sound, and would differ between two runs of one test.

**Test.** `tests/e2e/test_starved_run.py`, which failed without the fix, and `tests/results/starvation_test.cpp`.
