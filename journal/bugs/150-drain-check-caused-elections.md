# 150. Checking a drain caused elections

**Found by** a model that tested the core. A review had suspected it.

**How it showed.** With 32,768 ToRs and no static spines, each drain deposed 3 to 18 leaders in turn.

**Cause.** The leader counts the pairs that a drain would cut off. Without static spines that took a search from each ToR, twice, and the followers were not warned.

**First fix.** Generated rotors give every ToR equally many peers. If a sender's and a receiver's must overlap in more ToRs than are out of order, no pair is cut off, and nothing is searched. That holds
while over half of the rotors work. For the other cases, a leader of 512 ToRs or more asks its followers for 500 ms of patience first, as it does for large schedules.

| 48 rotors, no static spine, on a loaded machine | 4,096 ToRs | 32,768 ToRs |
|---|---|---|
| Up to 100 ToRs, one rotor and a port on each rotor drained | 0.1 ms | 0.4 ms |
| 40 rotors drained | 14 ms | 370 ms |
| 24 rotors and 100 ToRs | 36 ms | 890 ms |
| 24 rotors and a port on each | 120 ms | 4 s |

The last two rows outlasted that patience at the largest size. A growth and a restore make the same count, and a drain makes one more for each growth ahead.

**Second fix.** The count can stop after any ToR, and the leader does a few milliseconds of it at a time. A check whose count outlasts one slice is thrown away, and made again once `PathCounts` has the number.
That serves drains, growths and restores alike. Later requests wait behind it, so their order is as before. Planning, heartbeats and `status` go on.

On real processes, 200 ToRs with 24 of 48 rotors and 23 ports drained were asked to grow to 32,768. Before, that took 5.7 s and the term rose from 1 to 4. Now it took 6.7 s, in term 1. The machine was loaded.

**Rejected.** More patience would delay the failover after every large drain. A faster search has no bound, with 4,096 drains, eight growths or an operator's own matchings.

**Cost.** A leader that dies during a long count, or within 500 ms of a drain, is replaced up to 500 ms later. The next one counts again.
A refusal that comes after the client has sent its request again is printed as `unknown`, with its reason, as before.

**Tests.** `DrainsOfManyTors.FollowersWaitOutTheCheck`, `LongDrainChecks`, `SlicedPathCounts` and `Topology.CountsThemSoInTheSmallestSlices`.
They replace an expected failure that paused the leader for 4 s in place of the count. Only more patience could have passed that.
