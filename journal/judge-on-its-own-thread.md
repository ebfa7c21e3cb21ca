# The judge on its own thread

## The problem

A pin, a step or a drain may take a circuit for good only if the peaks of the whole fabric fit without it. The planner worked that out between needs. An earlier profile gave trials and targets 0.2% of its work, so moving them was thought the least urgent step, and the first to drop.
That profile had no change waiting.

The method: `heliostat rehearse --engine fast --threads 1` at 4,096 ToRs, on three seconds of traffic, with the change at 800 ms. `drift` has six circuits a ToR that last 100 to 500 ms, beside light pairs and 1,000 Gb/s of spread traffic. `squeeze` has eleven, and 2,100 Gb/s.
Temporary timers read the thread's processor time around each part of a plan. There was one run of each, on a busy machine. The schedule turns two whole spines, and planning goes on.

| Traffic, change | Longest plan in ms, before | After | Needs never met, before | After | p99 in ms, after |
|---|---|---|---|---|---|
| `drift`, none | 1.1 | | 0 | | 11.3 |
| Drain of a demand-aware spine | 126 | 2.3 | 94,878 of 235,121 | 0 | 11.8 |
| Of four | 226 | 9.8 | 128,564 | 0 | 12.5 |
| Of one, and a rotor port | 2,218 | 2.5 | 175,921 | 0 | 11.8 |
| Of a static spine | 34 | 1.9 | 0 | 0 | 11.3 |
| Of a ToR | 14 | 3.0 | 70, with a p99 of 16.6 ms | 70 | 11.5 |
| Schedule | 86 | 7.2 | 106,753 | 0 | 11.4 |
| `squeeze`, none | 4.8 | | 0 | | 13.6 |
| Drain of a demand-aware spine | 2,217 | 4.8 | 320,407 | 0 | 14.3 |
| Of a static spine | 1,417 | 2.1 | 92,484 | 0 | 13.7 |
| Schedule | 493 | 4.5 | 315,208 | 0 | 13.7 |

The three `squeeze` runs dropped 152, 24 and 146 TB before, and nothing after. So the check that a drain would drop nothing was itself the cause of the drops.
It fed itself: a planner that lags leaves pairs without circuits, their traffic reaches the static links, and the estimate must then search for hundreds of routes. The judge's longest turn is now 189 ms.
At 1,024 ToRs the same changes added only about 1 ms to the p99, which is why no test showed it.

The time was not in one place. Rebuilding the rows of peaks took up to 37 ms, and was done for every report of a trial, uncounted. Searches for static routes and samples of relays made the stalls of seconds. With 16,384 circuits resting, going over them took 1 to 3 ms in every plan.

Rehearsals have since come to charge three times as much for planning. By that, the p99 during the drain of one spine is 11.9 ms on `drift`, against 11.4 with no change, and 19.2 against 14.9 on `squeeze`. The schedule gives 17.9 there.
One need of `squeeze` was then never met, and five during the drain of four spines. Those runs dropped nothing. What makes up the 4 ms was not measured.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Give the judgement a small share of the planner's time | One answer is longer than a dark time, so the slowest needs stay as slow |
| Make each estimate resumable, or run each on a worker | There are five kinds, and the trials and peaks besides. One move asks up to four in a row, so each would need a way to say "not yet" |
| Run the judgement as a coroutine | Every loop would have to survive a board that changes under it, and the policy asks the same estimates about a drained circuit's replacement |
| Let the placer run ahead of the board meanwhile | It only fits and swaps. The advisers would stand still for as long as a change waits |
| A second planner that stages the operator's moves itself | Its move may meet a circuit that the policy has built since. Refusing it then needs a way to undo it in the second planner |
| **A copy that only grants permits** | |

`Reconciler` is all of a planner but its policy. The judge is a second one, which starts as a copy and then takes the same rows, news and stages in batches. It runs the same code, and where that would move a circuit, it grants a permit.
So the rules of room are still written once, and the copy never has anything to undo.

| Question | Answer |
|---|---|
| Are the permits of one turn safe together? | The judge counts what it has let go as resting until the turn ends. It does not count on the new circuits |
| And those of two turns? | Permits lapse when the next batch is handed over, and that holds every stage that used one |
| What if the fabric changes during a turn? | The verdict names the faults, drains and forced circuits that it went by, and is void under others |
| Who knows that a step is done? | The planner, which tells the judge. The policy may move the port again before the judge would see the circuit |
| The policy's replacements for drained circuits? | They need room for good too, so the planner sends them as questions |
| Many reports of a trial in one batch? | All count as quiet time, but only the last is held against the peaks. At first only the last was kept, and a slow judge's drain took 1,035 ms where about 400 do |
| Identical replay? | With no thread, the turn runs at once, and its verdict is held back for its counted work |

## What it costs

- The planner stops once to copy its state: 2 ms in most runs above, and 6 in one. A table with 8,192 new steps takes as long to read as it did, up to 6 ms.
- The judge uses up to a core, and memory for a second planner, while anything waits. For that time the leader has three records of peaks.
- A change that needs a permit waits for the judge to be built, and then for a turn.
- The judge lacks the advisers' list of pairs that meet a full link. So it sees less often that a pin would relieve such a pair, and the pin then needs room.

## Checks

A temporary switch gave every fabric a judge, however small.

| Check | Result |
|---|---|
| The 1,639 tests of simulated clusters | All passed |
| The 448 tests of the planner | Two failed. One was a bug: what the judge had found of a restart outlasted a fault by a turn. The other keeps the newer of two equal circuits, and wanted the older |
| Fault seeds 1 to 700 | None failed. Half of all seeds now have a judge for good |
| `bench/search/changes.py`, 160 seeds, against 0.8.0 | None left dropping, and 80 of its 81 harmless changes were done |
| The same without the switch, 24 seeds at 288 ToRs | 16 of 16. One case drops under both programs |

The one that was lost drains five of eight spines, a millisecond apart. Each drain voided the permits for the replacements. The policy then asked about other ports, and the estimate of relays counts on no circuit that was lately asked about, so it refused them all.
A planner that judges for itself makes each move before the next question. That, and the time of a round trip, is why fabrics of up to 256 ToRs have no judge.

The thread has not been timed live at 4,096 ToRs. With or without it, the drain of one spine in the runs above is done only 4.5 s after the traffic has ended. Why was not traced.
