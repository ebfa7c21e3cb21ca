# 2601. The kernels and collectives of one GPU stream ran all at once

**Found by** a model that tested imports.

**How it showed.** A published PyTorch trace with 260 ms of work on one stream rehearsed in 24 ms.

**Cause.** Chakra's converter ties a kernel only to the call that launched it, and leaves the order within a `stream` to the simulator. The importer never read that attribute.

**Fix.** A node that is not the processor's waits for the one before it on its stream. The order is that of the graph, and then of ids, so this closes no cycle within a rank.

**Cost.** Such traces take longer, and should be imported again.

**Test.** `test_a_stream_runs_its_kernels_and_collectives_in_turn` in `tests/e2e/test_job_imports.py`.
