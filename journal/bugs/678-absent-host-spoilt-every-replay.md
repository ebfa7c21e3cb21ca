# 678. A host of absent ToRs spoilt every replay

**Found by** a model that tested the core.

**How it showed.** With that host off, `replay --out` exited 1 and gave no score: "the record is incomplete: tor:3 stopped answering". `record` began 2 s later, and said that the ToRs were unheard for a quarter of their time.

**Cause.** As in [675](675-restart-stops-at-an-absent-host.md), both expected an answer from every host.

**Fix.** A host that is drained, and never answers, is left out. If the trace has traffic for it, the bytes that were not accepted still make the record incomplete.

**Test.** `test_absent_racks_are_no_trouble_and_join_with_no_restart`.
