# 394. A withheld step, when it was let go, undid a step of the next schedule

**Found by** the fault simulation, in seeds 115448 and 156921 of [390](390-three-failing-seeds.md). A model traced them.

**How it showed.** A step was withheld for a dark circuit, and another schedule named one of its ports. The circuit lit within a commit of the new schedule's step. The port ended as the earlier schedule had it.
The later one was told `replaced`, though no request followed it. With `--keep-planning` it was told `done`, and the planner was blamed.

**Cause.** The planner gets a step when it is proposed. When the withholding ended, the same planner was given the committed target, which lacked that step, and so overwrote it.

**Fix.** The end of the withholding starts a new planner, as its beginning does. A planner starts only once all that was proposed has committed. No other path gives the committed target to a planner that is running.

**Cost.** One more start of the planner, after a fault that withheld a step.

**Test.** `tests/sim/released_steps_test.cpp`. Two of its six timings fail without the fix. Both seeds pass with it, on the code that first showed them.
