# 614. A check forgot that a schedule was staged

**Found by** the fault simulation, at seed 735, once a change to the planner had shifted the seeds.

**How it showed.** "A new schedule is not done". One step of a staged schedule needed two fibres between two devices, a third circuit held one of the two, and planning was paused.
The leader was right to wait.

**Cause.** The check stops its clock while, by its own count, a step lacks fibres, and then requires that the step is shown as blocked and can be forced. It counts a staged step's circuits together.
But the schedule that it put together from its parts had lost the flag `staged`, so that line had never run. I first suspected the planner's new wait on devices that take one command at a time, as this fabric has those.

**Fix.** The flag is kept. No limit, workload or seed changed.

**Test.** The seed is among those of CI.
