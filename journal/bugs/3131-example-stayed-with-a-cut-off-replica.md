# 3131. `training_loop.py` stayed with a replica that answered 503

**Found by** a model that read the examples.

**How it showed.** With a replica that has no leader first in its list, none of the loop's notices arrived, though other replicas worked.

**Cause.** It took every HTTP error for final. Its tries also had no request id, so one that a frozen replica passed on late could replace newer notices.

**Fix.** It moves on after any 5xx, and gives all tries of a call one id. It costs nothing.

**Test.** `test_the_example_repeats_a_call_elsewhere_if_a_replica_has_no_leader`, seen to fail first.
