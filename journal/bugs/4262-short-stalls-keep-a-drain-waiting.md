# 4262. Short stalls of the leader keep a drain waiting, and nothing says why (open)

**Found by** a model that tested the fix of [3164](3164-rests-outlast-the-majority.md).

**How it shows.** At 16 ToRs, a spine with four circuits of 90 Gb/s is drained, and their traffic fits elsewhere. The leader is stopped for 25 ms in every 200, much as a container's quota would stop it.
The drain had not ended after 20 s. Before that fix it took 0.5 s under the same stalls. Each was run once.

`status` calls the cluster healthy, and says that "the fabric is first being tried without the circuit". The leader logs nothing, and no message names `stuck_after_ms`.

**Cause.** Each stall lets the rests lapse, and the trials begin again, with no limit. The fix chose that, and the page on planning says so. But an operator cannot tell that this is what happens.

**Why it stays.** No fix was built. The reason for the wait should name the lapses. To end the drain as well, a leader could ask for longer rests after a few lapses, but promise 4 would then have to allow for those.

**Cost.** Nothing is dropped. Raising `stuck_after_ms` or giving `--force` should end the wait. A machine that is merely busy does not show it: on 32 cores at a load of over 80, 18 drains took 0.37 to 0.48 s. Before the fix, at a load of 155, 12 took 0.39 to 0.52 s.

**Test.** None yet.
