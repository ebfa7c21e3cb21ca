# When the advisers have more work than time

## The problem

Rehearsed `squeeze` at 16,384 ToRs left 16 needs unmet, and 224 waited over 40 ms. One of them had an idle port and a 2 Gb/s one on the same spine for 144 ms.
I took that for a lost wake-up. Counting work by task showed that the auction had not run at all for a second: the advisers went in strict order, and the ledger always had rows to book.

The same starvation, in other forms, was behind two missed targets at 4,096 ToRs. At 512 the planner has time to spare, and shows none of it.

## Options

| Design | Verdict |
|---|---|
| The front hands its leftovers straight to the auction | Not built. It cures one pair of tasks, and leaves the bars and trades starved |
| Take the tasks in rotation | Not built. Order matters when there is time: bars must follow booking |
| **Strict order, but a task that was passed over for 1 ms goes first. Bars and trades wait 6** | No need unmet on four seeds. p99 18.4 to 18.3 ms, and p99.9 24.6 to 21.8 |

On seed 9301, three of 658,000 needs still wait 87 to 149 ms. All begin early, when first fit has packed the low spines, and have spare ports at both ends on different spines.
I guessed that light waiters were cutting their chains short; counting only waiters of like worth changed nothing. One build in between left one need unmet. [Bug 75](bugs/075-faults-seen-once.md) has a cause that was found later.

## Jobs with notices, near capacity

Two seconds of repeating jobs at 4,096 ToRs. 48 rotors carry 1.95 times the trace within 0.01% of drops, so the target of 1.18 is a load of 2.30.

| Each added to the last | Load | Dropped | Ready share |
|---|---|---|---|
| At first | 2.25 | 0.090% | 0.48 |
| Guesses with spare ports go before all searches | 2.25 | 0.008% | 0.84 |
| The same | 2.30 | 0.018% | 0.83 |
| The front retries blocked needs only once as many circuits have fallen idle. Retries had been a quarter of all work | 2.30 | 0.016% | 0.83 |
| Five times the search for guesses (not kept) | 2.31 | 0.018% | 0.83 |
| For comparison: planning costs no time | 2.30 | 0.012% | 0.86 |
| For comparison: a dark time of 1 ms | 2.30 | 0.008% | 0.80 |

The load carried is 2.27, or 1.16 times the rotors'. At 512 ToRs it is 1.31 times. What remains is mostly not the planner's time, and the worst ToRs drop as receivers.

Keeping blocked needs for as long as a burst lasts then took drops at 2.27 from 0.009% to 0.275%: where ports are short, every review finds hundreds of needs, which looked like one endless burst.
A burst must now also idle circuits.

## A collective

Filling 65,000 ports with light pairs took 80 ms, since each new circuit had its sender reviewed and booked again. 48 rotors have a p50 and p99 of 196 and 199 ms.

| Each added to the last | p50, p99 in ms |
|---|---|
| At first | 204, 238 |
| A light pair takes spare ports with no review, and the ledger rests while the auction works | 187, 225 |
| One that has lost its ports waits until the others are placed | 184, 219 |
| Waking everybody looks at each pair once | 185, 220 |
| The ledger rests six times as long as it worked, not twice (three was chosen) | 182, 219 |
| With later changes to the link model and the planner, not taken apart | 185, 231 |

It is still a miss at p99. Each of the three rounds takes about 20 ms from rows to stages. By arithmetic the front could do it in 6 if it served light pairs, which would gain 10 to 14 ms of the 30.
At 512 ToRs, 13 ms a round turned out to be the emulator, which showed a flow's end late. Printing one ToR's rows found that.

## Pauses and pins

Both used to throw the planner away, with all that it had learned, so that no stage planned earlier could follow them. Now those stages commit, and the operator's answer waits for them.
Rollouts by whole spines still start afresh, as their drafts can wait for many periods. My first version told the planner of a pause only from the pause's own entry. A schedule pauses too, and 10 of 32 fault seeds failed.

## A need between bursts

It still costs 800 to 1,500 ns on a quiet machine, against the aim of 200. The profile is flat: booking is 30%, the front and the review 14% each, and no other part over 4%. I found no small change worth making.
