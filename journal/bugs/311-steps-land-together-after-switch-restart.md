# 311. When a switch's process restarts, a second's steps land on it together (open)

**Found by** a model that tested the fix of [269](269-steps-land-together-after-handover.md). The bug is older than that fix.

**How it shows.** Steps are 300 ms apart. A switch is killed, or stopped cleanly, and started at once. Three or four new steps are lit on it together a lease later.
Other spines run ahead meanwhile, and the later steps are not late.

**Cause.** `SwitchLinks::has_answered` is true once a switch holds the epoch, or cannot be commanded. A restarted switch answers at once, but moves nothing for a lease.

**Open.** No fix has been tried.

**Test.** `UnheardSteps.KeepTheirSpacingIfTheSwitchRestarts`, whose last check is expected to fail.
