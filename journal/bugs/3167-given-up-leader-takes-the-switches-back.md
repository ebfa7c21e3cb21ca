# 3167. A forced leader that was given up took the switches back from the survivors

**Found by** a model that tested the fix of bug 3146. No release had it.

**How it showed.** Replica 0 was forced alone and then paused. One switch of three came back empty, and the other replicas were forced, with a lower token, and confirmed a pin. When replica 0 went on, the switches followed it, and the pin was lost.

**Cause.** That fix let a switch follow any accepted resume with a higher token. It assumed that of two accepted resumes the later has heard of the earlier, which an emptied switch makes untrue.

**Fix.** The rule is gone, from the model too.

**Cost.** [3146](3146-switch-that-missed-resumes.md) is open again.

**Test.** `test_switches_stay_with_the_survivors_when_a_leader_that_was_given_up_returns`, seen to fail first.
