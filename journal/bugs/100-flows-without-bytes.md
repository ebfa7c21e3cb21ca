# 100. Flows finished without their bytes, or not at all with them

**Found by** a model that tested the data path.

**How it showed.** Twenty flows were finished though no byte arrived. After a host died, a later flow was delivered whole and reported unfinished. With one clock 3 ms
ahead, completion times were negative.

**Cause.** Completion rested on two notes and not on frames. The receiver went on serving a dead host's flows. The recorder took a time by the source's clock from the
receiver's origin.

**Fix.** See [flows-at-the-receiver.md](../flows-at-the-receiver.md). Both times of a finished flow are by its source's clock, and the recorder takes their difference. A
flow to all ToRs is still timed at its source alone.

**Still open.** A flow to all ToRs can be finished though its bytes were lost, and does not wait for a full receiver. Its direct bytes travel as one sum for each host, which names
no source. Each host would have to tell the source what it has had of the flow. `test_a_flow_to_all_tors_whose_bytes_were_lost_is_unfinished` shows it, and is expected to fail.

**Cost.** A flow whose pair loses over 1% of its size to a fault has no completion time.

**Tests.** `tests/data_plane/flows_test.cpp`; `TimesAFlowByItsSourcesClockAlone` in `tests/results/experiment_runner_test.cpp`.
