# When a trial counts

## The problem

A [trial](try-before-removing.md) watched only its own circuit's pair. So it passed in another pair's pause (3105) or in an outage (3104, 3135, 3136, 3140), and it waited seconds for a pair whose burst had moved on (3107).
Watching every pair would cure the first and worsen the last.

## The rule

A trial is evidence only about the fabric and the traffic that it saw.

| Must hold | Judged by |
|---|---|
| The traffic is there | The fabric's total, against the busiest tenth of the last five seconds. A pair that takes over from another leaves the total alone, and one that pauses lowers it |
| Traffic that pauses has been seen to start | The same record. The policy may give each burst other circuits |
| The circuit works | A broken one waits, unless it was dead before the request |
| The drops that excuse it are not an outage's | None is usual until three seconds after any outage began or ended |

With that, the trial can be trusted with more. A removal is now tried where only the margins beside drained and dead parts held it, and so are relaying circuits that a step only replaces.

## Options

These ran on 276 seeds from 10000 to 11019, which had been picked for their trouble. 0.7.0 ends 188 of them with no loss.

| Option | Left dropping | Done of 188 | Kept |
|---|---|---|---|
| Before | 10 | 150 | |
| The total, the start of a burst, and outages | 10 | 152 | Yes |
| That, and trying all that fits with no margin | 9 | 158 | Only beside drained and dead parts |
| That, and beginning no trial in a lull if the peaks mislead | 9 | 149 | No |
| That, trying replaced relays, and staging for all that replaces a drained circuit | 6 | 151 | Yes |

Trying all that fits with no margin also ended drains that a dozen tests expect to wait, though they drop nothing. It is the next thing to take up.

The policy's replacement for a drained circuit is often refused during the trial, and was made as soon as the circuit had gone. So the fabric that stayed was not the one that had been tried.

| Option | Left dropping | Done of 188 | Kept |
|---|---|---|---|
| All that was kept above | 7 | 153 | |
| The drain waits if such a move was refused in the last two dark times | 6 | 152 | No |
| The same, for the last second | 4 | 149 | No |
| The move stays refused while it has no room, and the fabric and the pair's peak stay as they were | 5 | 153 | Yes |

Only the leader remembers that, and a pair that loses traffic is not held by it.

Not built:

- **Judging on after the removal, and taking it back.** The drain has been called safe by then, and nothing may be built on a drained part.
- **Letting the policy use drained ports while their drain waits.** That breaks the same promise.
- **The mean of the total.** It lies below the present total in any pause of a job that began less than five seconds ago.

## Wrong guesses

- That most of the drops came from trials that passed. In six of ten cases nothing harmful had been removed, and the drain was waiting.
  The planner's front gave the ports of pairs in a pause to pairs whose circuits were drained but still lit. The policy counts those circuits as gone, so it never took the ports back.

## On seeds that guided no rule

`bench/search/changes.py --first 30000` against 0.7.0 was stopped after 899 seeds, for lack of processor time. 859 cases dropped nothing before their change, 38 seeds having 136 ToRs.
The program had all of the above, but not the fix of 3118, nor the last changes to the emulation.

| | 0.7.0 | Now | Aim |
|---|---|---|---|
| Left dropping | 142 | 10, or 1.2% | None |
| Done, of the 513 that 0.7.0 ends with no loss | 513 | 456, or 88.9% | 90% |

**So both aims are still missed, and by about as much as before.** What shrank is the harm. The small fabrics on which either program drops, or only this one waits, were run again without these fixes.
Ten of them dropped then, two by 10 and 12%. Nine do now, the worst by 0.4% and the rest by under 0.1%. Two of the nine are new, and one harmless drain waits that did not. The worst, seed 30129, was mended afterwards.

Most harmless changes that wait do so because even the estimate without margins finds a little too much traffic.

`bench/search/live_changes.py` adds pins and restarts, on real processes. It has had only 12 seeds, from 100, on a loaded machine. In the 10 that were fit, neither program left traffic dropping.
All 5 pins ended in both. Of the 3 restarts that 0.7.0 made within 3 s, 2 were made, and the one drain waited. That is too few to judge by.

## A last look at the harmless changes that wait

On 900 more seeds, from 50000, 9 of 843 cases were left dropping, and 457 of 513 harmless changes ended. Of the 56 that waited, about half were held by the estimate with no failed trial.

Trying all that fits with no margin ended 7 of 55 of them, which would make 90.4%, and left two fewer of the nine dropping. It was not kept.
It fails nine tests of changes that are meant to wait, with jobs and beside elections, and each would have had to be rebuilt around heavier traffic.

## Queues that have grown

The trials of circuits remembered that the queues had grown, and those of rerouting drains did not ([3291](bugs/3291-a-pause-passes-a-rotors-trial.md)). Both now use `QueueGrowth`.

The figures are from `bench/search/changes.py --seeds 560` against 0.8.0, which ends 289 of the 527 cases within 4 s and with no loss. Each row leaves the same number dropping, 10. All rows but the first have the fixes of 4863 and 4864.

| Rule | Done of 289 | 3291 | 3312 | Kept |
|---|---|---|---|---|
| Before | 286 | Open | Open | |
| The circuits' rule for both: growth of a window is forgotten after a whole window with no growth, at peak | 273 | Fixed | Open | No |
| That, for growth of any length. Only the cases that the row above ended were run | About 236 | Fixed | Fixed | No |
| **Growth of a window is forgotten after a window at peak, whose last third shows none** | 283 | Fixed | Open | Yes |
| That, for growth of any length ([patch](paths/any-growth-unsettles-a-trial.patch)) | 275 | Fixed | Fixed | No |

The second row waited twice over. Growth is itself measured across a window, so the harmless rise at the start of a burst shows for two thirds of one, and a further window without growth does not fit in a burst of 300 ms.
But a pause can hide growth only while it is in the window. So one measurement whose whole window was at peak is enough, and the third of a window only guards against noise.

The last row is the simplest rule, and passed the simulated clusters and 600 fault seeds. It lost on the default fabric under `bursts`, where some pair is always below its peak. A harmless drain then takes 5.3 s, against a test's limit of 2.

Two more did not help. Counting growth double mends the test of 3312, but only moves the length of burst that escapes. Remembering growth that is seen during a lull did not even mend the test.

**A wrong guess** was that the strictest rule would be what makes every trial last 5 s once rates vary. That is so already. With 16 ToRs that each send 55 or 70 Gb/s, a drain of their one demand-aware spine takes 5.3 s if the rates vary by 1%, under every rule here.
With exact rates of 70 it takes 0.3 s, as it does with varying ones of 40. Which condition holds it was not traced.
