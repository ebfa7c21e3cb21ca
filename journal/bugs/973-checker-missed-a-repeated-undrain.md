# 973. The checker of histories missed an undrain that took effect twice

**Found by** a model that recorded `--with recovery maintenance reservations`. `drained_carry_nothing` failed for seven probes that crossed spine 5.

**Cause.** The checker was wrong. A forced resume had lost the spine's undrain, as it may, so the spine was drained and safe again. A late duplicate of that undrain then rightly took effect, and `status` stopped listing the drain.
All seven probes came after it. `drains_kept` knew that such a repeat can act, but the three checks of safe parts did not.

**Fix.** Such a repeat ends a part's safety from when it is sent. The time between the resume and the repeat is still judged, and any other duplicate still excuses nothing. The same record now passes.

**Test.** `test_a_repeated_undrain_ends_a_parts_safety_only_if_a_forced_resume_may_have_lost_it`.

**Review.** A model that did not write the change read it, and found the excuse no wider than the promise.
