# 3149. A drain darkened a job that could have moved in the light

**Found by** the model that fixed bug 3119, when it held the leader's swaps against an exhaustive search.

**How it showed.** Of 200 random jobs that fill their ports, each drained four times, 13 drains swapped circuits although some order lit every new one first.

**Cause.** The walk looks for any placement. It often takes the long way round a pair of spines, which is a swap, where one circuit could have stepped aside.

**Fix.** If the job's old circuits are in the way of the walk's goal, `find_lit_order` looks for chains of moves, the shortest first, and backtracks. It is asked again before a swap. Over 500 jobs it missed none.
A first version retried the same dead ends for each length of chain, and ran out of work on two of 400.

**What it does not try.** A circuit moves at most once, and the search ends after about 3 ms or 128 moves. Beyond that the job swaps, as before.

**Cost.** Those 3 ms for each job that is rearranged.

**Tests.** `RearrangedJobs`, seen to fail first. The fault simulation now excuses a swap only if its own exhaustive search finds no such order, and only for three seconds.
That search counts only on spines that the leader has heard without a fault for five leases, since the log does not say which it distrusted. `CheckedSwap` tests the check.
