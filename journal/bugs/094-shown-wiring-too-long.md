# 94. What `schedule show --json` printed could not be applied

**Found by** a model that tested the operator's tools.

**How it showed.** At 16,384 ToRs and 12 spines it printed one line of 5 MB, and `schedule apply` refused the line.

**Cause.** A wiring had its own limit of 64 MiB, but was read by lines of at most 4 MiB.

**Fix.** Its lines have the wiring's limit, now 256 MiB, which is twice what the largest fabric prints. The search for a line's end started again after each read, and now goes on from where it was.

**Cost.** A schedule whose first line is too long is refused later.

**Test.** `OnlyAShownWiringMayBeLongerThanALine` in `tests/trace/schedule_file_test.cpp`.
