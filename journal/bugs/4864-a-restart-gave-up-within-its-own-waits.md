# 4864. A rolling restart waited for an incast that had never been

**Found by** `test_a_rolling_restart_under_load_keeps_the_promises`, in CI. Under load it failed about one run in twelve. Whether 0.8.0 does so too was not tried.

**How it showed.** `switch:0 was not restarted: after 10 s, the traffic of ToR 8 and 4 more does not fit on the other spines`.

**Cause.** In that test each ToR sends 80 Gb/s to a partner that changes every 250 ms, and no two ever share one. So a sender has 15 equal peaks, of which only as much counts as it has had without circuits at one time.
`PeakRows::rebuild` gave that allowance to the highest peak, and among equal ones to the highest ToR number. So every sender chose ToR 15. The rows, printed in four live runs, had up to 480 Gb/s without circuits, and in the one that was read closely 410 were bound for that ToR.
They fitted only at moments when the real traffic had given those pairs circuits. The restart went on when it met such a moment, or when the trace ended.

Drains, pins and steps are judged by the same rows. Equal peaks are what line-rate flows and generated traces have.

**Fix.** `DemandPeaks` lists a sender's latest falls first, and that order breaks ties. So all senders add what they sent at about one time. A dry run gets the same order.

**Not built.** Breaking ties by the receiver's distance from the sender spreads them too, but would also spread an incast that really moves from one receiver to the next. A bound for each receiver, like the senders', would hold for unequal peaks as well, but needs a write to the receiver's record for every pair of every row.

**The first attempt** did not trace this. It raised the command's wait for room from 10 to 60 s, after which four runs of 24 restarted the switches only as the trace ended. Starting the clock of `Outlook::allows_untried` sooner had changed nothing.
A model that had written none of that judged it: **the longer wait hid a fault of the product, but is right in itself, and stays.** A replica that has just restarted watches for up to 5 s, and a trial may then last 5.25 s. So 10 s was less than two waits that the manual gives.

| Live, on a loaded machine | The first switch is back, in s after the first process |
|---|---|
| Before, one run | 8.8 |
| After, three runs | 4.7 to 4.8, which is the time of watching |

The demand-aware switches still wait up to 6 s each, for their trials or for room. That was not traced.

**Cost.** A restart whose traffic never fits is refused after 60 s.

**Tests.** `EqualPeaks.DoNotMeetAtAReceiverThatNeverHadThemTogether` fails without the fix. `MeetAtOneThatDid` holds the other side.
