# 4025. `reserve_job.py` said nothing when a higher priority took its circuits for a while

**Found by** a model that ran the product as a scheduler's author would.

**Cause.** It complained only of a request that failed. If the other job had gone by the next renewal, that renewal made the reservation anew, and erased the record of its end.

**Fix.** It reads the reservation before each request anyway, and now reports one that has ended or has dark circuits, with the cluster's reason. It looks once more as it ends.

The exit status is still the command's. A job without its circuits is only slower, and a scheduler would run it again if it seemed to have failed.

**Test.** `test_the_example_says_so_if_a_higher_priority_took_its_circuits_for_a_while`, which fails without the fix.
