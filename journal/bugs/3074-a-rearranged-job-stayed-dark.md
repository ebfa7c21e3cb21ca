# 3074. A job that maintenance began to rearrange stayed dark for good

**Found by** a model that tested the core.

**How it showed.** A drain or a restart moved one of a job's circuits onto another's port, while traffic held up that one's own move. Neither the undrain nor the switch's return brought it back. The dry run did not list it.

**Cause and fix.** Those of [3073](3073-a-job-loses-a-circuit-in-one-seed.md). A dry run now also lists the idle circuits that a swap takes dark.

**Cost.** See 3073.

**Tests.** `JobInItsOwnWay.ADryRunListsTheIdleCircuitsOfASwap`, seen to fail first, and `AnUndrainOrTheEndOfARestartCallsTheFirstMoveOff`, written after the fix.
