# 158. A flow was finished though a third of it was lost

**Found by** a model that tested the rehearsal commands.

**How it showed.** A host was cut off for 200 ms in the middle of a flow. 36% of it was lost, and its time was that of a run with no fault.

**Cause.** A receiver counted as missing only the bytes of batches whose note had come. The cut took the notes too.

**Fix.** Each note says how much its pair has sent since it last had no flows. The receiver expects the difference from the batches in between, less whatever frames of those have come or still do.
The parts of a flow to all ToRs are cut from running totals, so that they add up in the same way.

**Cost.** Twelve bytes a note.

**Test.** `test_a_flow_that_outlasts_a_cut_and_loses_much_is_unfinished`, which failed first, with either end cut off and for a flow to all ToRs.
