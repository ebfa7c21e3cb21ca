# 3135. A stall of any host freed a ToR's held drain

**Found by** a model that tested drains on real processes. Another host froze for 60 ms, and 13% of the drained ToR's traffic dropped for good.

**Cause.** While any host was unheard, no circuit counted as one that may relay, and so none needed a trial.

**Fix.** That condition is gone. The trial waits for the host.

**Cost.** A drain waits for up to a lease after a host has died.

**Test.** A case of `test_a_drain_that_must_wait_goes_on_waiting`, which failed before.
