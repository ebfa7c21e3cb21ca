# 114. `compare` ranked wrongly

**Found by** a model that tested the rehearsal commands, and partly known from the journal.

## How it showed

A schedule that was never finished passed, and was named best. A fabric that missed 77% tied with one that missed 5.6%.

## Cause

`passes` did not look at the warning that fails the command. Missed share was compared only between equal spine counts, to keep a fabric from winning by trading away rotors; that also
excused one that merely had fewer spines.

## Fix

An unfinished schedule does not pass. Missed share decides between any two fabrics. Only if the better one has fewer static or rotor spines must it lead by 10 points.

`helios` was charged too little. Timed in turns by `need_bench`, a unit of its work took 42 to 59 ns where one of `adaptive`'s took 19 to 36. It now counts twice as many units for its search, and
the rows that it gathers. A unit then took 30 to 34 ns against 29 to 48. The machine was loaded, so only the ratio means anything, and no test holds it.

The queueing delay missed every wait at a relay that sent nothing itself, and at a receiver's servers. It also charged half a cycle where a rotor is always lit. Sources now count the waits for slots at both hops,
the link model those at overloaded relays, and receivers those for their servers. The packet engine counted the megabyte that its transport keeps waiting at a flow's source; it now counts a flow's
packets from when they leave, as the model does. With both changes, the engines differ by over a factor of two and 20 µs on 80 of 400 fresh inputs, where they did on 257.

That still missed the queues that stay while paths keep up. Flows keep a slot's worth at each relay link that is too small for them: the link model counts those, and a receiver
that several sources fill counts its own. Counting all in the link model gave a quarter to a half of an incast's wait, since it stops when the sources have sent, long before the receiver is done.
Counting links that are just full, and refuse nothing, doubled a lone flow's. Streams keep a queue before each worse path. A pair's wait at relays now comes from its own slots.

On 400 fresh inputs the engines differ by over a factor of two and 20 µs on 14, where they did on 85. For 250 others, a script ranked three fabrics each by `compare`'s
rules up to queueing, once on each engine's figures:

| | Same best candidates | Some in common | None in common | Of all these, changed by the packets' queueing alone |
|---|---|---|---|---|
| Before | 218 | 24 | 8 | 14 |
| After | 228 | 18 | 4 | 12 |

Queueing alone never gave a winner that packets rule out, before or after: it makes or breaks ties, mostly where a gap is close to the margin of 20 µs. The four
wrong winners come from drops and completion times, which are [bug 116](116-engines-disagree.md).

## Cost

`helios` plans more slowly in rehearsals, and published queueing delays change.

## Test

`test_a_schedule_that_was_never_finished_does_not_pass` and `MissedShareDecidesAmongFabricsUnlessASmallGainCostsRotors`. Both scripts pass.
`test_the_queueing_that_ranks_candidates_is_that_of_packets` failed first for streams and for flows.
