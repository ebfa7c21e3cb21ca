# 3088. Rows to `*` were delivered to absent racks

**Found by** a model that tested rehearsals and imports.

**How it showed.** With 8 racks of 32 installed, `capacity` gave 4.36 for rows to `*`, and 1 for the same bytes in named pairs.

**Cause.** Each engine divides such a row by all the other ToRs, in many places of its link model.

**Fix.** Before a rehearsal or run, such a row becomes one for each installed receiver. `score` and `crosscheck` do the same, and `compare` knows the trace by its `written_digest`. An absent ToR that the trace names counts as installed, as the manual has it carry its traffic.

**Still open.** Beyond 65,536 pairs or 4,194,304 rows, or if a row to `*` is in a job's graph, the trace stays as it is, with a warning. `replay` does not convert it either, as a standing cluster's file may list racks that have come. Those need the engines to know the receivers, which was not tried.

**Cost.** Such a rehearsal takes time for each pair, and a flow to `*` counts as one for each.

**Test.** `tests/e2e/test_partly_built.py`, seen to fail first. Its expected failure is a row that waits.
