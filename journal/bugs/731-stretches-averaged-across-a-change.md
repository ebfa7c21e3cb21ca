# 731. The link model averaged rates across a moment when all of them changed

**How it showed.** `uniform` at 512 ToRs, with a tenth of it relayed, dropped 1 GB in half a second of full load, and 58 GB as its streams *ended*. Overloads whose partners change together dropped up to a tenth too much, without relays too.

**Cause.** When solutions cost much, the model takes stretches of up to 20 ms, and solves each for its mean rates. If all streams end halfway through one, the mean fits without relays, so none are placed.
But senders go by the true times, and overflow in the first half. Relays made it worse, as their five solutions for one made stretches five times as long.

**Fix.** A stretch ends at the first 250 µs that have more changes than its mean, by half the number of ToRs. That may happen once in 5 ms, beyond a burst. And relays' extra solutions no longer lengthen stretches.

| Each with those above | Seed 526 of the search, with relays; without | `uniform` at 2.46, with fillers | `flap` at 2.4: full engine; fast |
|---|---|---|---|
| Before | 30.0%; 27.45% | 0.004% | |
| Relays' work does not count, and [730](730-relays-pushed-out-more-than-they-carried.md) | 28.06%; 27.45% | 0.231% | |
| Every other stretch may end early | 26.95%; 26.97% | 0.003% | 57.8%; 63.6% |
| **One in 5 ms may** | | | 59.1%; 58.8%, and 60.2%; 60.1% on a second seed |
| For reference: 16 times the work or more | 26.92% without | | 58.5%; 58.4% |

The second row looked like a loss from 730's rule, and was luck: the streams' end now fell inside a stretch. That is how the cause was found. The third left the same luck to traffic that flaps every 12 ms.
The trace that had dropped 59 GB now drops nothing.

## Changes that are still averaged

A sender kept each pair to its mean rate over the stretch, and left its uplinks idle while the other pairs were silent. So circuits that carried nothing could double the drops, by using up the early ends.
Now a ToR's streams may take what was assured to its other streams, and a stretch may end early once in 1 ms. These are 64 ToRs that each send 2,400 Gb/s to one partner after another. Drops in percent:

| Steps | Before | Lending alone | 1 ms alone | For reference |
|---|---|---|---|---|
| 5 ms, beside circuits that come too late | 52.3 | Not run | Not run; 22.2 with both | 22.2 with no circuits |
| 2.5 ms | 42.9 | 18.7 | 21.3 | |
| 1 ms | 43.6 | 14.7 | 18.9 | |
| 5 ms, each ToR at its own time | 67.9 | 17.4 | 67.9, with no limit at all | 26.5 with unlimited work |
| The first ten of those | 52.9 | 18.4 with both | | 26.6 by packets |

So averaged overloads now drop about a third too little, where they dropped twice too much: several light pairs crowd the static routes less than one heavy one.
Not counting changes of circuits toward an early end also mended the first row, but raised the drops of `shift` by a tenth, as fillers then relayed late.

**Tests.** `tests/data_plane/stretches_test.cpp`, and `test_an_overload_whose_partners_change_drops_no_more_than_a_steady_one`.

## The eight gains that fell since 0.6.0

Each trace was rehearsed on 0.6.0's seed, 9201, at the load that 0.6.0 said it carried. Drops in thousandths of a percent, where `capacity` allows 10:

| | 0.6.0 | Now | Now, without relays | Now, with no early ends |
|---|---|---|---|---|
| `overload`, 97 ToRs, at 1.39 | 5.9 | 13.4 | 13.4 | 5.9 |
| `overload`, 512, at 1.39 | 1.0 | 25.5 | 25.5 | 0.7 |
| `alltoall`, 512, at 0.551 | 1.9 | 52.0 | 52.0 | 1.9 |
| `shift`, 97, at 1.66 | 2.1 | 28.0 | 34.5 | 6.2 |
| `squeeze`, 97, at 1.38 | 8.7 | 19.6 | 28.4 | 3.6 |
| `squeeze`, 512, at 1.36 | 9.5 | 36.6 | Not recorded | 8.5 |
| `training`, learned, 512, at 1.93 | 4.7 | 26.1 | 24.5 | 12.2 |

Putting this bug back restores six of them, and most of `training`. That one drops 25.6 on the circuits that 0.6.0 chose, so the planner is no worse, and the rest is some other change of the model.
Leaving out fillers, or the waits of light pairs, moved no row by more than a tenth. The eighth, `fanin`, carries 2.89 for 2.88. Only the rotors' figure rose, with the seed and the engine.

**Packets side with the new model.** In the first 70 ms of `overload` at 97 ToRs, which have the first dark time, packets of 9,000 bytes drop 6.22 GB. The model drops 5.14, with no early ends 0.76, and 0.6.0 0.80.
So 0.6.0's gains were too high: it averaged a dark time with the lit time after it. The other rows were not played as packets.
