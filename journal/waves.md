# An overloaded sender moves its ports in two waves

## The problem

On `shift`, [the recommended fabric](recommended-fabric.md) had to carry 95% of what 16 static spines and 48 rotors do. Five seeds gave 94.6 to 96.4%.
At 1.7 times the trace, all drops came in the dark time after a shift, and all at senders. The worst five had only 16% of them at the limit, so dozens drop.
Such a sender needs 14 or more of its 16 ports at once. Its new pairs then take the rotors, beside its spread traffic and what it relays for the others, and it has just taken dark the idle circuits that could have relayed.

## The options

| Option | Verdict |
|---|---|
| While the whole fabric's load is over a fixed 28 links, no side with eight moving ports gives up a lit one | An earlier prototype. It gave 108%, but `squeeze` at its own load went from a p99 of 13 ms to 18, and the threshold fits one fabric |
| A limit for each side in the placer, the front and the auction | Three copies of one rule, two of them in the hottest loops. Not built |
| **A sender that would overflow is left to the auction, which moves half of its ports first** | Chosen. The placer and the front already leave it the pairs that must wait |

A sender would overflow if its spread traffic, its traffic beyond lit circuits, and the mean ToR's named traffic pass 85% of its other paths. The bars use the same share.
The last term is what it relays if every ToR's pairs move too. The placer cannot know that from a burst's first slice, so it is assumed. It matters only to a sender that needs over half of its ports at once.

These are the gigabytes dropped by a second of `shift` at 512 ToRs, seed 7611, in the fast engine. `capacity` allows 16 and 17.

| | At 1.7 times | At 1.8 |
|---|---|---|
| No waves | 49 | 104 |
| Overflow from 100% of the paths | 20 | |
| **From 85%** | 2.9 | 26 |
| From 70% | 1.7 | 25 |
| From 85%, with 11 ports in the first wave and not 8 | 14 | |

**A wrong first version** kept any lit circuit. A ring then got only two thirds of its ports from light pairs at once, which a test forbids. Only idle circuits are kept now, and the table is from before that.

The rule leaks. Another sender's new circuit may take a filler's far end before this sender's wave is full, and the port that this frees is used at once. Receivers have no such rule, since none dropped.

## What it gains and costs

| `shift`, seed | 7611 | 7612 | 7613 |
|---|---|---|---|
| 16 static spines and 48 rotors carry | 1.69 | 1.65 | 1.64 |
| Recommended, before | 1.60 | 1.59 | 1.57 |
| With waves | 1.77 | 1.76 | 1.74 |

`drift` carries 136 to 139% of the same rival, as before. At 1.7 times, the missed share of `shift` rises from 7.3 to 9.1%, since the second wave is a dark time late.

At the trace's own load, on seed 7651 and by the first version, eight shapes gave the same retarget times, moves and drops on the default fabric, but for 11 moves of `alltoall`.
On the recommended one, `squeeze` went from a p99 of 12.69 to 12.93 ms, and a p99.9 of 20 to 28. `alltoall`, which is far beyond the fabric there, dropped 1% more.

One test changed. It had an overloaded sender take five of its eight ports from fillers at once, and now has it take four.
