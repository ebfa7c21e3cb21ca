# 676. While planning ran, a step took a fibre from its own schedule

**Found by** the fault simulation, in seed 886. It was never released.

**How it showed.** A schedule waited for a fibre until planning was resumed. It then ended `replaced`, with a link of its first step gone, though the bundle had room for all that it asked.

**Cause.** As in [550](550-force-took-a-fibre-from-its-own-schedule.md): a change takes the fibre of the lightest circuit, and one that the schedule has just made is idle. That fix covered only `--force`.

**Fix.** The planner is told where a schedule begins, and what its steps made under earlier leaders. Those circuits are the dearest to that schedule's changes, and to nothing else.
Making all that operators have ever asked for dear would need no new call. But an old idle circuit would then be spared for a loaded one, whose traffic might never fit elsewhere.

**Test.** `ScarceFibres.OtherwiseItTakesAFibreThatIsNotItsSchedulesUnderAnyLeader`, which had excused this for steps that are not staged.
