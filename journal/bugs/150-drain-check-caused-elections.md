# 150. Checking a drain caused elections

**Found by** a model that tested the core. A review had suspected it.

**How it showed.** With 32,768 ToRs and no static spines, each drain deposed 3 to 18 leaders in turn.

**Cause.** The leader counts the pairs that a drain would cut off. Without static spines that took a search from each ToR, twice, and the followers were not warned.

**Fix.** Generated rotors give every ToR equally many peers. If a sender's and a receiver's must overlap in more ToRs than are out of order, no pair is cut off, and nothing is searched. That holds
while over half of the rotors work. For the other cases, a leader of 512 ToRs or more asks its followers for 500 ms of patience first, as it does for large schedules.

| 48 rotors, no static spine, on a loaded machine | 4,096 ToRs | 32,768 ToRs |
|---|---|---|
| Up to 100 ToRs, one rotor and a port on each rotor drained | 0.1 ms | 0.4 ms |
| 40 rotors drained | 14 ms | 370 ms |
| 24 rotors and 100 ToRs | 36 ms | 890 ms |
| 24 rotors and a port on each | 120 ms | 4 s |

**What is left.** The last two rows outlast that patience at the largest size. They need a fabric that has lost every static spine and half of its rotors.

**Cost.** A leader that dies within 500 ms of a drain is replaced up to that much later.

**Test.** `DrainsOfManyTors.FollowersWaitOutTheCheck`. `FollowersWaitOutTheLongestCheck` is expected to fail. Work takes no virtual time, so a pause of 4 s stands for the last row: the test would notice more patience, but not a faster search.
