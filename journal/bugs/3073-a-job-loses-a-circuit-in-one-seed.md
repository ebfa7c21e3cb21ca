# 3073. A drain that rearranged a job took its circuits before their replacements were lit

**Found by** the search for a planted bug, which ran past the 5,000 seeds of CI.

**How it showed.** Fault seed 12294 said "job job3 has lost 2->6 on spine 4". A drain of spine 5 moved the job's 2->0 onto that port, and 2->6 to spine 6.

**Cause.** The fix of 2218 gave the planner all of a rearrangement at once, and let it have the old circuits that were in the way. The check was right: 2->6 could have moved first.
Worse, if other traffic held up one new circuit, the job stayed dark for as long as the drain waited.

**Fix.** The search's result is the job's `goal`. Each step takes only the new circuits that fit beside the old ones, so it is an ordinary move, which an undrain or a restore can call off.
When none fits, circuits must swap ports. A swap that makes no progress for a second is undone. It is tried again after 5 s, then 10, and so on up to ten minutes, or at once for a new drain or `--force`.

**Not taken.** Forcing the rest of a swap would let an unforced drain drop traffic, which is bug 2204. Starting one only beside idle circuits would leave most such drains waiting for ever.
Holding the goal's ports as well as the job's needs two holders for one port. So another job may take them, and the search then runs again.

**Cost.** A rearrangement takes one move's time for each step. A swap is still dark for one move, and for a second at each try that fails. Two circuits that need each other's ports cannot do better than the first.
What happened if an old port was taken during that second is [3119](3119-a-swap-cannot-be-undone.md).

**Tests.** `JobInItsOwnWay.*`, of which three were seen to fail first. They need no seed, and `test_failing_seeds.py` still runs that one. How the simulation judges a swap is in [3149](3149-a-job-swapped-needlessly.md).
