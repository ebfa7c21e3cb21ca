# 2803. A leader's memory grew on a crowded machine (open)

**Found by** a [long run](../flat-resources.md#on-a-crowded-machine).

It came back in 35 minutes of 64 ToRs and 4,000 brief needs a second, with the leader paused for 2 s in each, at load averages of 36 to 175.

| Minute | 5 | 7 | 12 | 13 | 20 | 30 |
|---|---|---|---|---|---|---|
| Most epochs in any minute so far, in thousands | 38 | 88 | 88 | 109 | 109 | 112 |
| A replica that never led, MiB | 82 | 109 | 112 | 126 | 127 | 128 |
| One that led every other minute | 101 | 134 | 141 | 161 | 162 | 165 |
| A host | 52.3 | 52.3 | 52.7 | 52.7 | 52.8 | 54.9 |

Every replica grew in the two minutes that had far more epochs than any before, and hardly at all in the 900,000 epochs after them. A replica keeps its last minute of events, up to a bound, and the allocator is told to give nothing back.
On a crowded machine the rate of epochs follows the load, so a quiet minute late in a run sets a new peak. The guess that stalls swell the replicas' buffers does not fit: the larger step came at the lowest load.

That explains the steps. It leaves the leaders' 0.2 MiB a minute, and hosts that rose to 83 MiB when the load average reached 260.

A second run, of 15 minutes and 470,000 epochs at load averages of 113 to 841, counted allocated bytes with the C library's allocator. After minute 2 each host stayed within 1 MiB, so hosts do not leak.
Replicas swung by up to 30 MiB within two minutes, and their lows rose by about 3 MiB a minute while the history of circuits filled. The run was too short to show a leak of 0.2 MiB a minute, or rule one out.

**Why the steps stay.** The log of events counts a stage as 64 bytes, and a leader's takes several times that. Counting truly would flatten the steps, but leave a busy replica seconds of events, not a minute.
Only hosts keep events for a reader that is behind, so a recorder that was held up would lose stages. That was not built: the memory is bounded, and the stages could not be had again.

**Tests.** `EventsOfAReplica.DoNotGrowWithTimeOrPastALimitOnTheRate` holds the bound. `TakeNoMoreRoomInABusierMinute` is the expected failure.
