# 550. A forced schedule took a fibre from one of its own circuits

**Found by** comparing random dry runs with the real requests, on a duplex fabric with two fibres in a bundle. It was never released.

**How it showed.** The dry run listed, as going dark, two links that the schedule itself had asked for. The real request did the same, and ended `replaced`, though no other request had come.

**Cause.** For a change that lacked a fibre, `--force` let go the circuit that the planner named: the lightest of the bundle. A circuit that the schedule has just made is idle, and so the lightest.
The planner also names only one, where a duplex link may need a fibre in each of two bundles.

**Fix.** The executor chooses, by the rule that staged steps got for [480](480-staged-step-overfills-a-bundle.md): the lightest that is neither the schedule's nor pinned, in each bundle that is full.

**Test.** `ScarceFibres.ForceTakesNoFibreFromTheSchedulesOwnCircuits`, and seed 35 of `RandomDryRuns`, which failed before.
