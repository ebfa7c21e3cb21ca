# 624. A spine whose devices were all drained and off made the cluster unhealthy

**Found by** a model that tested the equipment, with each device in a process of its own.

**Cause.** An agent that reaches none of its devices does not serve. `status` excused that only if the spine itself was drained, though it called each of the four devices safe to switch off.

`cluster wait` and `cluster restart` waited for it too.

**Fix.** The one function that says which processes may be off counts a spine as drained when all of its devices are.

**Test.** The end of `test_a_drained_device_takes_no_pin_and_the_rest_of_its_spine_does`.
