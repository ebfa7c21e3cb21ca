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

**Left.** Changes at a few ToRs are still averaged.

**Tests.** `tests/data_plane/stretches_test.cpp`.
