# 100. Flows finished without their bytes, or not at all with them

**Found by** a model that tested the data path.

**How it showed.** Twenty flows were finished though no byte arrived. After a host died, a later flow was delivered whole and reported unfinished. With one clock 3 ms
ahead, completion times were negative.

**Cause.** Completion rested on two notes and not on frames. The receiver went on serving a dead host's flows. The recorder took a time by the source's clock from the
receiver's origin.

**Fix.** See [flows-at-the-receiver.md](../flows-at-the-receiver.md). Both times of a finished flow are by its source's clock, and the recorder takes their difference.

**Flows to all ToRs** were left at first. They were timed at their source, so one could be finished though its bytes were lost, and none waited for a full receiver: their direct bytes travelled as one
sum for each host, which names no source. The source still keeps one queue for them, but cuts each batch into a part for each receiver, with its own frames and note. Receivers serve such a part like any
pair's flows, and the recorder waits for all parts. Above 129 ToRs, 128 evenly spaced receivers stand for all, or a shuffle on 4,096 ToRs would make 16 million pairs.

Two designs lost on paper. Turning the row into a flow for each pair would have made the planner give it circuits. One sink for each host, with the room of its fullest ToR, would have held a ToR's own
flow back whenever that ToR was receiving much.

**Cost.** A flow whose pair loses over 1% of its size to a fault has no completion time. A flow to all ToRs takes up to 128 times the notes, frames and events that it did.

**Tests.** `tests/data_plane/flows_test.cpp`; `test_a_flow_to_all_tors_whose_bytes_were_lost_is_unfinished`; `TimesAFlowByItsSourcesClockAlone` in `tests/results/experiment_runner_test.cpp`.
