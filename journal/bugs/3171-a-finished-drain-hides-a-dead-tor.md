# 3171. A ToR that was drained and then switched off still received in a rehearsal

**Found by** a model that tested the fix of bug 3043.

**How it showed.** ToR 12 was drained, and its host, with ToRs 12 to 15, was killed. `record` wrote `dead_tors = [13, 14, 15]`, and `rehearse --from` delivered traffic to ToR 12.

**Cause.** `failed_parts` left out the parts whose drain was done, as they need no other drain. The fix of 3043 took the dead ToRs from that list.

**Fix.** The list has them. Only the count of failed parts that `record` prints leaves them out, as before. A host whose ToRs are all drained now counts too if it is cut off. A ToR that is drained but still on is not dead.

**Cost.** `record` takes its second look at the cluster also when only drained parts are off.

**Wrong guess.** The test first recorded straight after the kill. A host counts as dead only once the leader misses it too.

**Test.** `test_a_tor_that_was_drained_and_switched_off_is_recorded_as_dead` in `tests/e2e/test_recordings.py`, seen to fail first.
