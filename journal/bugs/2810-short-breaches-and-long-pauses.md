# 2810. The recorder missed short breaches, and a long pause counted bytes twice

**Found by** reading the costs of bugs [315](315-recording-adds-up-switch-restarts.md) and [221](221-deaf-host-after-clock-jump.md).

| How it showed | Cause | Fix |
|---|---|---|
| Every static and rotor switch was cut off while the recorder stood still, and the result had no pair unreachable | The recorder saw only what hosts lacked at each poll | A host logs each change of that list as an event. The recorder lays those on one clock, and counts the switches that most hosts lacked at one time |
| A host that took over half a lease to read what had waited for it delivered bytes that were written off | The time since waking stood in for a frame's age | Each message names the last that its sender took. One that seems old by the clock is ignored until that shows a message from after the pause |

**Cost.** Eight bytes in each message of an emulated link. As in a poll, a loss counts once it has lasted a heartbeat. Single links are still judged by polls alone.

**Tests.** `test_so_do_switches_that_fall_silent_together_while_the_recorder_stalls`, which failed first, and `HostsEnd.NorIfItTakesLongToReadWhatWaited`, which needs the new field and so was not run on the old code.
