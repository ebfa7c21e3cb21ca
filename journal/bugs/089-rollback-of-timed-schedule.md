# 89. A timed schedule was rolled back to the wiring at its commit

**Found by** a model that tried the faults in other projects' public bug reports.

**How it showed.** A schedule with `--at` and `--keep-planning` waited while the planner built circuits. A rollback then brought back the older wiring, and paused planning on it.

**Cause.** The wiring was kept when the schedule's entry was applied.

**Fix.** It is kept again when the first step is applied, or when another schedule replaces one that never began. A rollback of a schedule that still waits cancels it, and keeps the present wiring.

**Cost.** One more copy of the wiring for each schedule: 128 KiB at 4,096 ToRs.

**Test.** `Rollbacks.GoBackToWhenAScheduleBeganOrWasReplacedUnbegun`.
