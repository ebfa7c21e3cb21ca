# 439. The time series showed drops before their cause

**Found by** a model that tested rehearsals.

**How it showed.** A host was killed at 300 ms, and `timeseries.csv` had `tor_down` drops from 220 ms on. Paused and isolated hosts and switches did the same.

**Cause.** Switches drop the frames for a dead host, and were polled every 100 ms. The recorder took any gap of over two periods between two replies for a silence, and spread the drops over it.

**Options.**

| Option | Why, or why not |
|---|---|
| Nodes date their own drops, as hosts date deliveries | Switches have no events for it, and bytes lost on a link are found only when it is mended, so they would still need a guess |
| Start the spread at the last injected fault | Wrong for a process that dies by itself, and for two faults in one gap |
| Count drops when they are found, and spread them only over a silence that was seen | Chosen. A silence begins at the first poll that went unanswered, which is never before its cause |

Counted when found, a switch's first drops would come up to 100 ms late, in one peak. So switches are polled as often as hosts for half a second after any fault, silence or drop at a switch.

**A wrong guess.** I took an isolated node to be silent. In a rehearsal it still answers the recorder, so what was lost on its links showed in one row after it was healed. An injected fault now counts as a silence too.

**The same kind.** The accepted rate fell by the dead host's whole share in the row before it died. Its emulator handed the agent its events just after the agent had answered the poll, so each reply was one poll behind,
and the last was lost. The agent now takes them first.

**What stays.** Deliveries dip for some 40 ms before a host dies. Frames take that long, and those that reach a dead host are really dropped.

**Tests.** `test_the_time_series_shows_no_drops_before_their_cause`, with five kinds of fault, and `test_a_host_s_last_bytes_are_in_the_time_series`. All six fail on 0.6.0.
