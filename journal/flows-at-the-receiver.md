# Serving flows at the receiver

## The problem

A receiver ran one processor-sharing queue over all its flows, from notes of their starts, at a capacity made of the nominal downlinks and of
whichever circuits had last brought a frame. It knew nothing of what sources had sent. So flows took shares that they could not use, circuits served
every pair and outlived their release, a dead host's flows went on being served, and a flow ended whether or not a byte had come (bugs 97, 99, 100 and 119).

A seeded test of physical limits came first: all traffic goes to or from one ToR, under dead and drained spines and ports, circuits that are released, slow servers and
two replays. Release 0.5.0's model failed 41 of its first 100 seeds.

## Options

| Option | Verdict |
|---|---|
| Real back-pressure: the link model tells each source what its receiver can take | On paper. It is the truest, and would lower the demand that such sources report. But under load the model's stretches are up to 20 ms and flows follow them a stretch late, so an incast of 1 ms would pass unchecked, and the receiver would need a guard anyway |
| Serve each pair's bytes first in, first out, as its frames come | On paper: frames are 10 to 60 ms late and flows last microseconds. A small flow would also wait behind all that its source had sent ahead |
| A note at each change of a source's rates | On paper: each flow that ends changes the rates of all others at its ToR, so 63 flows at each of 512 ToRs make two million notes |
| **One note a pair and frame period, with a mark at each start and end that says how much still waits** | Built |

Marks are kept for each two servers, since a source sends those flows equally fast. Between marks the source is taken to send evenly. The receiver serves
only what has been sent, by max-min shares of the destination server's link, the pair's circuits, the downlinks and the rack's servers. That replaced the separate queue for each server too.
While it keeps up, a flow ends exactly when its source says. A mark gives what waits, and not what was sent, so a lost note is made good by the next.

Frames of flows name their source and their note. That took six bytes that were padding.

## A flow that lost a little

Strictly, a flow with one lost byte never arrives. Then killing one static spine for 50 ms would leave every long flow of a run without a time, though a transport would
have lost a thousandth of it. Sending again would break the rule that hosts accept exactly what replays offer. So a flow counts as finished if its pair lost no more than
1% of the flow's size meanwhile, which also bounds the error of its time.

## What the seeded test found in the new code

| Seen | Cause | Seeds of 3,000 that failed afterwards |
|---|---|---|
| Flows unfinished with no fault | Two notes of a pair took different spines, and the later came first. Notes for one ToR now keep to one spine | |
| Up to 19% too much delivered at 150 ToRs with drained ports | Losses that the link model had found were taken off a frame before the receiver's book saw it, and were then forgiven again. The book now sees the whole frame, and the larger of the two totals is dropped | 66, then 47 |
| Flows too fast just after a drain | First guessed to be static frames that came late, and then two circuits released at one instant. Both were possible and were mended, but this was the test's rig, which woke hosts only when traffic came | 7 |

Six of the last seven were outages that left a pair no path, which the test now allows for.

## Cost

Flows' bytes are counted as delivered some 20 ms later than before, and more where static routes are long. Their completion times do not include that.
Flows to all ToRs still have no sink: one for each of 4,095 receivers would multiply the work by as much.
