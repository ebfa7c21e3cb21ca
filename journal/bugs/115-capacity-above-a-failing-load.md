# 115. `capacity` named a load above ones that failed

**Found by** a model that tested the rehearsal commands, and known from the journal.

## How it showed

On `incast` the answer was 751, and loads 2 to 8% below it broke the limit on completion.

## Cause

The slowest flow's time is ragged, and lighter loads were tried only for streams.

## Fix

With a limit on completion, each load down to 10% below the answer is tried, 1% apart. A failure moves the answer below it, and the search goes on. The answer is now 703, with a warning that 751 is carried too.

No finite search rules out every load. 688.94 takes 1,005 ms, between two tried loads that pass. The promise is that the answer lies below every load that was tried and failed.

## Cost

About ten more rehearsals for a trace of flows, and more where the edge is ragged.

## Test

`test_the_loads_just_below_a_capacity_of_flows_are_carried_too`. The script passes.

## It came back with the fast engine

The fast engine tried the lighter loads, and the full one only the two beside the answer. On this trace the fast engine's times rise smoothly, so the answer was 800, though 792 fails in the full engine, which `rehearse` uses.
The test passed, as it read the search's own trials. The full engine now repeats every load within 10% of a ragged answer, which gives 785, and the test asks which engine judged them. The cost above is paid again, for traces of up to 10 s.
