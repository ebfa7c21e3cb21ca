# Working around switches and leaders that keep stalling

## The problem

[The leader's queue](leaders-queue.md) had two causes. A switch got new moves as soon as it answered again, so its next stall cost each of them a second attempt. And a leader that stood still for less than an election timeout kept the lead.

## Method

These are the rehearsals of [two collectors](two-collectors.md#measured), which have no gateways. Four of the 16 demand-aware switches, or the leader and one follower, or those and two of the 8 collectors, were paused and woken in turn for 5 to 60 ms each time.
A cell is p99 in ms on three seeds, for the needs from the first second on. With no stall it is 15.4. Each row adds to the one above.

| | Switches | Replicas | All |
|---|---|---|---|
| Before | 41, 40, 43 | 66, 68, 69 | 91, 82, 81 |
| Two collectors | 42, 40, 42 | 65, 68, 69 | 78, 76, 73 |
| A slow spine is used last, and a slow leader hands over | 36, 37, 36 | 15.5, 15.5, 15.5 | 36, 38, 37 |
| A slow switch counts as stalled after 7 ms, in place of 20 | 28, 26, 26 | 15.5, 15.5, 15.5 | 26, 27, 25 |
| The leader's stalls must go on for 400 ms | 28, 26, 26 | 15.5, 15.5, 15.7 | 27, 28, 26 |

In the first two rows, up to three needs of "All" were never met. After those, every one was. The same replicas stall throughout, and the first second is left out, so the middle column shows what is left once the lead has moved.

## Switches

A switch that has stalled counts as slow for a second, and the planner uses its spine last. It is then mostly idle, so the leader keeps asking it. Otherwise it would seem prompt again after each second, and needs would have to find out.

I expected that to end the tail, and it gained 5 ms. **A slow quarter of the spines still got 8% of the new circuits.** In a sample of eight, the two ends held 6 to 12 circuits each, and in seven no prompt spine had a free port at both.
So the verdict on a slow switch comes sooner, too. On a noisy network a 7 ms silence is common, and would keep every switch slow for good, so only a silence of the full 20 ms renews the second.

The aim of 8 ms over calm is missed by 3 to 4. What is left is for the planner: to take a light circuit's port on a prompt spine, or move one circuit, before it uses a slow spine. [A second circuit](stalls-and-the-planner.md#slow-switches) later did it instead.

## Leaders

[A later rule](the-calmest-leads.md) has replaced the comparison below.

| How to tell that a replica loses its processor | Outcome |
|---|---|
| The kernel's count of stolen time | Not built. It misses a stopped process and a crowded machine, and no rehearsal has it |
| How late each tick is | Not built. A leader asks for many more ticks than a follower, so it would always look worse |
| **How late it wakes for one timer that all replicas have** | Chosen. It costs no extra tick, as demand is swept at the same times |

The figure travels with those of the links, and the hand-over is the one that bad links already cause. So consensus did not change, and nor did its models.

The measure cannot tell lost time from the leader's own long turns. Two guards limit the harm. A leader never hands over for stalls to a voter on its own machine. And its successor must do twice as badly before it moves on, so stalls that come with the lead moved it twice in a test, and then no more.
Rehearsals of `drift`, `squeeze` and `shift` at 4,096 ToRs on 72 hosts had no hand-over.

**Two versions were too eager.** The first left out only the two longest stalls, and three pauses in a row moved the lead, which an older test forbids. The second handed over six times in 20 s on a saturated machine, once 150 ms after the first election:
one busy moment stays in the sum for a second. Stalls must now go on for 400 ms. I did not count hand-overs on that machine again.
