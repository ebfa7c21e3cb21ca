# 3142. A rotor's drain took a sender that it had never heard for idle

**Found by** a model that tested drains on real processes. Every controller restarted while the sender was away for 7 s, and 4% dropped for good.

**Cause.** The fix of [3062](3062-restart-of-all-controllers-loses-peaks.md) counts each sender's own time only for circuits.

**Fix.** These drains wait for every sender too, but for those that are drained or were dead before the request.

**Cost.** After a restart of every controller, an inherited drain waits for a dead ToR until that is drained too, or for `--force`.

**Test.** A case of `test_a_drain_that_must_wait_goes_on_waiting`, which failed before.
