# 3082. A growth whose new racks were absent was refused

**Found by** a model that tested the operator's tools.

**How it showed.** The refusal asked for the drain of a ToR that did not exist yet.

**Cause.** The fix of bug 2129 wants the drains to agree with `absent_tors`, since only a new log reads that key.

**Fix.** A leader now also drains the absent ToRs that its log has never run with. It does so before it admits a switch at the new size, so it happens once, whichever leader dies. The growth's check of paths counts those ToRs.

**Cost.** None.

**Test.** `test_a_growth_drains_the_absent_racks_...` in `tests/e2e/test_restore_after_growth.py`. The tester's form of it failed before.
