# 17. An entry that could not be read back stopped every replica for good

**Found by** a model that tested access and files.

**How it showed.** A backup was edited to join ToR 0 to itself. `restore` committed it. Every replica then exited when it came to that entry, at each start.

**Cause.** Messages are checked as they are decoded, and so are entries. But a backup travels as a string, and its ports as bare numbers, so the leader built a `Change` that no
decoder had seen. The restore's own checks were a second, shorter, list of the same rules.

**Fix.** The leader encodes and decodes every request's entry before it proposes it, and answers `invalid` if that fails. So there is one list, and a new kind of request cannot
forget it. What a decoder cannot see, such as two pins on one port, is checked where a backup is read.

Skipping an unreadable entry at apply was rejected. A replica whose fabric file is too small also fails to read an entry, and would then silently differ from the others.

**Cost.** One more pass over each request, on the leader only.

**Test.** `ARequestThatNoReplicaCouldReadBackNeverReachesTheLog` in `tests/sim/racing_requests_test.cpp`. The simulator passes messages undecoded, so it can hand the leader such a circuit directly.
