# 366. Another schedule let a withheld step remove a pair's only lit circuit

**Found by** a model that tested the fix of [323](323-later-steps-overtook-a-held-step.md).

**How it showed.** A last step waited for traffic, and was then withheld, as its replacement's switch had died. A repeat of the schedule, or any other, let it go. `target_changes_left` was 0 meanwhile.

**Cause.** The verdict was worked out anew each time from the running schedule, but the target outlasts that.

**Fix.** Once the target is withheld for a dark circuit, it stays so until that circuit is lit or removed, or the target is cancelled. That also fixes [371](371-stall-released-a-withheld-step.md).

**Cost.** Later schedules end `committed` until then, as they do behind any circuit that waits for a dead switch.

**Since then.** The committed state keeps what the step counts on, so the verdict is again worked out each time, and by any leader. See 323.

**Test.** `WithheldLastStep.OutlastsAnotherScheduleUntilACancel`.
