# 29. One step of 8 million changes caused elections

**Found by** a model that tested access and files.

**How it showed.** A staged schedule of 8 million lines, all naming one spine at time 0, deposed each leader that it was sent to, and was never applied.

**Cause.** A step is never split into parts. That is sound only if a step is bounded by the fabric, and the loader lets a step disconnect and connect each port once. But it also made up one change for
every line that changed nothing ([bug 79](079-empty-staged-line.md)), without limit.

**Fix.** Such lines now only note their spine, once. The leader refuses a step with more than two changes a port, whoever sends it. A part that holds one very large step is announced to the followers as a pause, as
a last piece already was, and waits until they have heard that.

**Cost.** None.

**Test.** `AStagedLineThatChangesNothingGivesNoChange` in `tests/trace/schedule_file_test.cpp`, and `AStepWithMoreChangesThanAFileCouldHoldIsInvalid` in `tests/sim/schedule_steps_test.cpp`.
