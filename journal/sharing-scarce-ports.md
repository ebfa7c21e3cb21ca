# Which pairs get the ports when there are too few

## The problem

`drift` and `training` carried 128% of what 48 rotors do, against aims of 131 and 136. Duplex `drift` had 116 for 120, and slow devices 85 for 100. The planner made direct traffic as large as it could, and the figure that counts is drops.

## Where the bytes were dropped

My first guess was at the fullest ToRs. One duplex receiver had 2,000 Gb/s without a circuit, while its ports carried its lighter way out. But moving ports to the fullest sides gained next to nothing.
`pairs.csv` showed why. A hundred pairs had 70% of the drops, and none of them queued. A pair's traffic takes one route from each static uplink, and those routes meet. So what one pair has left over overflows long before the same amount from several.

Drops in thousandths of a percent, where `capacity` allows 10. They are from the fast engine at 512 ToRs, on one seed. Halving them is worth about three points of load.

| | `drift` at 2.42 | `training` with notices at 2.3 | Duplex `drift` at 2.2 |
|---|---|---|---|
| Before | 19.9 | 34.9 | 23.9 |
| Not kept: swaps that relieve the fullest side | 19.2 | | 23.1 |
| A. A phase's first rows wait before they evict its other guesses | | 29.4 | |
| A and B. Of like gains, the pair that lacks most goes first | 16.5 | 27.8 | 21.3 |
| The same, for guesses too | | 13.6 | |

Each of these is added to the last row alone:

| | `drift` | `training` | Duplex `drift` |
|---|---|---|---|
| Shifts cost 50% of a circuit, not 20; 8% | 8.6; 24.7 | 16.7; 13.2 | 29.1 |
| Shifts cost more for a pair that lacks circuits | 16.0 | 14.3 | |
| No repacking; no swaps of such pairs at the front | 18.2; 16.3 | | |
| No trades of one circuit for two | 8.3 | | |
| No pair goes dark but for one that lacks more. Not kept: the p99 of `squeeze` at 1.4 went from 45 ms to 273 | 8.5 | | 15.1 |
| **C. That rule, only for a pair that lacks a whole link, and until demand is steady** | 11.4 | 12.4 | 17.9 |
| D. Pairs of an overfull side hand circuits to those that lack more | 16.1 | 10.8 | |
| **C and D, as they are now** | 7.4 | 12.6 | 13.1 |
| Not kept: guesses shift each other for nothing, in ten times the steps. The planner has no such time at 4,096 ToRs | | 9.0 | |

B replaced a sort of each sender's needs, which shared a sender's ports but not a receiver's. On 211 random mixes, all four together lowered mean drops by 0.01 points: most of those drop far more than any sharing can save. Single mixes moved by up to 2 points either way.

## On fresh seeds

The load carried, in percent of that with 48 rotors. The link model changed meanwhile: it no longer averages over a dark time. That alone took `shift` from 106 to 91, and `overload` from 115 to 102. So these do not compare exactly with the figures at the top.

| | `drift` | `squeeze` | `training` with notices | Slow devices, two-way `drift` |
|---|---|---|---|---|
| Aim; duplex | 131; 120 | 125; 110 | 136; 118 | 100 |
| Seed 7301; duplex | 128; 119 | 118; 108 | 140; 114 | 93 |
| Seed 7302 | 131 | | 137 | 95 |

## What they do not help

- **`squeeze`** drops in the one dark time after a fifth of its pairs move. Its worst ToRs then have 1,400 Gb/s of new pairs, and nearly all of their circuits 12 ms later. Without relays it drops twice as much.
- **Duplex `training`** went from 232 to 103 at a load of 2.02. A ring sends as much as it receives, so a ToR has 800 Gb/s of circuits each way, and the worst have 700 to 900 of their 2,150 on them. Fillers beside guesses gave 106.
- **The mixes on which `greedy` is ahead.** That is 25 of 500 fresh ones (`bench/search/search.py --first 730001`), against an aim of 5, though `adaptive` drops 1.8 points less on average. Under the earlier link model, 18 of those 25 were behind before these changes, and 17 after.
  Eight are behind only in the time that flows take. In three, an incast drops more beside many more circuits than `greedy` lights, so relays may be doing harm there. I did not trace that.

## Devices that take one command at a time

All drops of two-way `drift` came in the first 140 ms. The first stage held a sixth of the circuits, and the rest, 0.5 ms behind it, waited out that whole command. Drops at a load of 1.85, where 48 rotors have 10.6:

| | |
|---|---|
| Before; with every port lit beforehand | 200; 198 |
| Every stage waits 1.5 ms; 4 ms | 6.8; 31.5 |
| **A stage stays open until no need has come for 0.5 ms, and for an eighth of a move at most** | 12.6 |
| The same with 1 ms | 29.0 |

A fixed wait would suit only one size of fabric. What is left falls between 50 ms, when the background begins, and 65, when the slowest device has finished its first command, so it turns on fractions of a millisecond.

`training` gains nothing. Its phases last 60 to 120 ms and a move up to 130, so circuits help only once the phases have been learned. At the rotors' load, 99% of its drops are in the first 1.2 s.

## Small cabled cases

The aim is 97% of the exact optimum, found by trying every wiring. Each figure is the sum of 24 cases of 8 ToRs and 2 spines, which are those of the test.

| | Two stages | Duplex | Spread | Duplex |
|---|---|---|---|---|
| Shifts, trades and repacking | 96.8 | 94.3 | 96.3 | 95.8 |
| **And under steady demand, a pair evicts what it must, and the freed ports are offered round** | 97.5 | 97.0 | 99.9 | 99.6 |

Two stages gain less, probably because a freed fibre is offered only to pairs at the evicted circuit's ends.

## Pairs that are shut out at both ends

The balancer's swap needs a free port at one end. In a full ring there is none, and whoever came first kept its links ([4001](bugs/4001-a-duplex-ring-is-split-unevenly.md)). Two moves were added, both only once demand is steady.

- **A cycle.** A loser's far end is free for another pair that waits, which displaces one more, and so on round. A depth-first search on one spine finds such a cycle, in which no loser is left worse off than the winners beside it. No circuit is lost.
  A path that ends at a free port needs no search, since its last step is a plain swap. For the same reason, a cycle that is too long for one stage need only be begun.
- **Two links for one,** if that leaves less traffic beyond the ToRs' other paths. An open chain has no cycle. A trade of one link for two would undo this at once, so one that adds to that overflow is now refused.

Percent dropped in 3 s of the fast engine, with hops of 6.5 links on 8 duplex spines, beside a packet network of 3 links:

| | Ring of 16 | Of 128 | Chain of 3 | Of 7 | Of 15 | Ring of 16, hops of 7.5 links |
|---|---|---|---|---|---|---|
| Before | 11.2 | 11.2 | 7.5 | 9.6 | 10.5 | 22.6 |
| Cycles alone | 0.16 | 0.17 | 7.5 | 9.6 | 10.5 | 6.6 |
| And two for one, by the bars' estimate of load | 0.16 | 0.17 | 0.15 | 3.3 | 10.5 | 6.6 |
| **The same, without relays for what takes the packet network** | 0.16 | 0.17 | 0.15 | 0.16 | 0.16 | 6.6 |

The bars count all traffic without circuits as relayed by every ToR, even where a packet network carries it. So in a long chain every ToR looked full, and no swap seemed to help. The bars themselves still count so.

On 150 random rings, chains and permutations of 8 to 64 ToRs, mostly overloaded, mean drops fell from 10.2 to 9.9%. 19 were better by over half a point, and none kept moving.
Three were worse, by 0.9 to 2.1 points. In two of those the hops were more even than before, on rotors that were overloaded either way. The estimate leaves out relays over circuits, which may be why. On 60 mixes of `bench/search/search.py`, none was behind the earlier build.
