# 114. `compare` ranked wrongly (partly open)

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

**Still open.** Flows keep about a slot's worth waiting at each crowded relay, which the model does not count. On those 80 inputs it was up to 125 µs off, and the ranking trusts a gap of 20.

## Cost

`helios` plans more slowly in rehearsals, and published queueing delays change.

## Test

`test_a_schedule_that_was_never_finished_does_not_pass` and `MissedShareDecidesAmongFabricsUnlessASmallGainCostsRotors`. Both scripts pass.
`test_the_queueing_that_ranks_candidates_is_that_of_packets` passes for streams, where it failed first, and is expected to fail for an incast of flows.
