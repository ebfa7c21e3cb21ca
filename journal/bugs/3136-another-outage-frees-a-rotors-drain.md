# 3136. Another rotor's outage freed a rotor's waiting drain

**Found by** a model that tested drains on real processes. When the other rotor was back, 2% dropped for good.

**Cause.** Fewer rotors can mean more room, as the routes differ. The drain was judged only beside the faults of the moment.

**Fix.** The traffic must fit both beside those faults and after them. A trial does not count the first three seconds of an outage that began during the wait.

**Cost.** One more estimate for each look while there is a fault.

**Test.** A case of `test_a_drain_that_must_wait_goes_on_waiting`, which failed before.
