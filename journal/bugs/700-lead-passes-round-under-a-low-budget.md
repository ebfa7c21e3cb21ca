# 700. The lead passed round under a low packet budget

**Found by** a run of 1,000 processes on 32 machines, with a packet budget of 6,000.

**How it showed.** As the traffic began, four leaders in 0.8 s each found that it reached 2 to 5 of the 16 switches, and handed over. No link was cut. The median need of that second waited 283 ms, against about 105 later.
No promise was broken.

**Cause.** A switch counted as out of reach after seven unanswered rounds, or 140 ms. A leader's busy connections wait, and a follower's idle ones do not, so a follower looked better placed.

**Fix.** A round lasts at least as long as the pace may hold a write. At a budget of 6,000 that is still about 20 ms, so the pace alone cannot explain the first sighting: the rest must have been queues.
So the successor of a leader that was cut off also stays for a second.

**Cost.** If the successor really is cut off within that second, retargeting waits for the rest of it. A load that silences every leader still moves the lead once a second.

**Tests.** `test_a_leader_does_not_take_its_own_pace_for_cut_links`, `BadLinks.ASilenceThatComesWithTheLeadMovesItOnceInASecond` and `ASuccessorThatIsReallyCutOffStillHandsOn`.
