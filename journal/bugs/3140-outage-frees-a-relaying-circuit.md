# 3140. A brief outage freed the wait for a circuit that relays

**Found by** a model that tested drains on real processes. A switch restarted in 100 ms, its drain was done, and 15% dropped for good.

**Cause.** A broken circuit relays nothing, so the estimate let it go, and a broken circuit was not tried.

**Fix.** A circuit that would be tried if it worked waits until it does, unless it was dead before the request, or the load is nowhere near the room.

**Cost.** Under heavy load, a part that dies for good during its drain needs `--force`, even if its circuits only relayed.

**Test.** The last case of `test_a_drain_that_must_wait_goes_on_waiting`, which failed before.
