# 677. The checker of histories took a cancelled step for a lost schedule

**Found by** one run of `test_history_links.py` at a load of 100. Its record was lost.

**How it showed.** `schedules_kept` saw seven circuits in a block of eight. They were parts of two rings.

**Cause.** Since [intents](../intents.md), a new schedule also cancels the rest of a step that has begun. The checker still expected such a step to finish.
The writer overlaps two schedules only if one times out and its repeat is then refused, so this was rare. Three more runs did not show it.
A writer with a timeout of 80 ms, which overlapped on purpose, had 28 answers of `replaced`, and broke the check in 546 of 1,232 reads in the same way.

**Fix.** In the check. If a schedule ends as `replaced`, and another may have committed meanwhile, its block may hold any subset of its circuits laid over the earlier wiring.
An old circuit may be missing only if a new one has its port. All 546 reads fit that, so the product had done as the manual says.
The first fix listed every such wiring. With duplex blocks of 24 ToRs, that had not ended after seven minutes.

**Test.** `test_only_a_cancelled_schedule_may_leave_part_of_a_step`, four of whose six cases must fail the check.

**Again, after a forced resume.** A resume lost the last schedule on a spine, as it may. The next one there was cancelled before its step came, so the spine kept the older wiring, and `schedules_kept` called that wrong.
The checker laid a cancel over the operators' writes only, and not over what a resume had brought back. It now uses the same register for both.

**Made exact.** Those fixes passed records that they should not, and still failed some that were right. Each row is now a test in `test_history_faults.py`.

| Record | Before | Now |
|---|---|---|
| A step is seen whole, and after its schedule's cancel only in part, or not at all | Passed | Fails, unless a forced resume may have lost its stages |
| A cancelled step shows after a later schedule for its block is done | Passed | Fails |
| A repeat commits after a schedule that was first sent later, and is then cancelled | Failed | Passes |
| A forced resume loses a cancel, so the schedule goes on and ends as `done`. This was then seen in a recording | Failed | Passes |
| A forced resume loses a schedule, whose repeat then cancels another. Also seen in a recording | Failed | Passes |
| A forced resume loses the last stages of a schedule that was `done`, and the next one cancels them | Failed | Passes |

`record --with cancels` overlaps schedules on purpose, so that this part of the checker no longer waits for a slow machine to be tried.
At first any read counted as a sight of the whole step. In one recording the next schedule for that block happened to make the two missing circuits, so only reads before the answer `replaced` count.
