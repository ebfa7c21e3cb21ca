# 660. A spare that had become a voter was not started again

**Found by** a model that tested the core, with a network namespace for each machine. It was never released.

**How it showed.** After a swap, requests were refused for good in outages that mend themselves with the first voters:

- Two voters rebooted, and the former spare had an empty disk, or a copy from before the swap.
- Two former spares were the only voters up, and both their services were restarted.

Every supervisor ran, so `status`'s advice to start the replica led nowhere. Besides, a spare that was called and then not needed, or removed, ran on for good.
`cluster restart` passed over it, so it could later vote with old settings.

**Cause.** With no leader, a supervisor started a spare only if it had its own mark of an earlier call, and some replica's log named the spare. The mark is on the disk that was lost. And two spares each waited for the other's log.

**Fix.** The switches keep their last leader's voters. With no leader, the supervisor asks them too, and goes by the latest list of voters that any switch or log has. It needs no mark once half of the switches have answered.
Service needs that many anyway. It also goes on asking while the spare runs, and stops it, and removes the mark, once a leader has had no use for it for 10 s.

| Not taken | Why |
|---|---|
| Believe any log | Two old disks then start a replica that an operator removed, and the three lose a write ([spares](../spares.md)) |
| Start whenever the mark is there | It mends only the second case, and starts a spare that a forced resume gave up |
| Drop the mark, and ask only the switches | It would serve as soon, but with the switches down `force-resume` would ask for a voter that nobody starts |
| Have `cluster restart` take every controller that answers | Nobody would bring back a spare that was started by hand |

**What the first fix broke.** A test puts back every folder, the switches' too, from before a first voter was removed. Only that voter's mark in `cluster.toml` then keeps the old log from serving, and the switches overruled it.
So a list that knows of no change starts nobody. After further changes, such a return of every folder cannot be told from a swap, and the switches are believed, as `force-resume` believes them.

**Result.** The three cases serve again after 0.6 to 0.7 s. Random runs of reboots, cuts, pauses, and old and empty disks all mended, through 40 swaps. Of their 1,000 writes, none was lost or missing from a read.

**Tests.** `tests/live/spare_questions_test.cpp`, and the second test of `tests/e2e/test_spares.py`.
