# 100. Flows finished without their bytes, or not at all with them

**Found by** a model that tested the data path.

**How it showed.** Twenty flows were finished though no byte arrived. After a host died, a later flow was delivered whole and reported unfinished. With one clock 3 ms
ahead, completion times were negative.

**Cause.** Completion rested on two notes and not on frames. The receiver went on serving a dead host's flows. The recorder took a time by the source's clock from the
receiver's origin.

**Fix.** See [flows-at-the-receiver.md](../flows-at-the-receiver.md). Both times of a finished flow are by its source's clock, and the recorder takes their difference. A
flow to all ToRs is still timed at its source alone.

**Cost.** A flow whose pair loses over 1% of its size to a fault has no completion time.

**Tests.** `tests/data_plane/flows_test.cpp`; `TimesAFlowByItsSourcesClockAlone` in `tests/results/experiment_runner_test.cpp`.
