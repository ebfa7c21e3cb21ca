# 3164. A circuit on trial idled longer without a majority than 0.7.0 promised

**Found by** a model that read the changed promises.

**How it showed.** Every replica died or froze while a circuit rested. It carried nothing for up to `quiet_after_ms`, 250 ms. In 0.7.0 no circuit idled for more than `stuck_after_ms`, 20 ms.

**Cause.** Only the lapse of a rest ended it. The leader repeated a rest once a heartbeat, and the switch let it lapse after four.

**First fix.** A switch ends its rests when its connection to the leader breaks, and a leader ends them as it steps down. That left a leader that freezes or is cut off.

**Fix.** A rest lapses after `stuck_after_ms`, and the leader renews it four times in that span, with a message that lists no circuits. The danger is a trial that goes on across a lapse: the circuit empties the queues meanwhile, so a removal that fills a buffer slowly would pass. Three rules prevent that:

- A number that has lapsed is never in force again (`spec/prepare.pml`, `A_LAPSED_REST_RETURNS`). A status that names a number thus vouches for all the time since it was taken.
- The switch reports the last number that lapsed. The leader gives a new one, and the trials on that spine begin again from nothing.
- A trial passes only on a status that was heard after its proof was complete. Otherwise a switch that is cut off would stand by its last word for 250 ms.

**The worry that had held it up** was that trials which begin again would never end on a busy machine. These are live drains of a spine with four circuits of 90 Gb/s, at 16 ToRs, each of which needs a trial. They give the time from the request to `done`, in ms.

| Machine | Runs of each | Lapse after 250 ms | After 20 ms |
|---|---|---|---|
| 32 cores at a load of over 100, mostly from compilers of low priority | 7 | 330 to 346, and once 607 | 329 to 352, and once 614 |
| Both clusters on 2 of those cores, beside four busy loops | 6 | 332 to 358 | 342 to 355 |

The scheduler wakes a process that mostly sleeps well within 15 ms. This was not measured between machines, or under a hypervisor that takes cores away for longer.
So these runs were too kind, and the worry was right. A model that tested the core then stalled the leader for 25 ms in every 200, as a container's quota does. A harmless drain was not done in 20 s, where it had taken 0.5 (bug 4262).
A leader now lengthens a spine's rests once they have lapsed.

**Cost.** The bound is `stuck_after_ms` only until a rest on that spine has lapsed. Each lapse doubles it, up to `quiet_after_ms`, until nothing rests there.
While anything rests, the leader sends 200 small messages a second to each switch that has a rest, and hears about 100.

**Tests.** `Trying.RestsLapseWhenEveryReplicaFreezes` and `RestsLapseWhenTheLeaderLosesTheSwitch` now allow `stuck_after_ms`; the former was the expected failure under another name. The fault simulation's limit is as tight.
`ATrialThatWasBrokenBeginsAgainWithLongerRests` and `ATrialDoesNotPassOnTheOldWordOfASilentSwitch` hold the three rules.
