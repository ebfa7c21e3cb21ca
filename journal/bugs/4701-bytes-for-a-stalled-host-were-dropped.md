# 4701. Bytes for a stalled host were dropped

**Found by** a model that timed the product [on 165 machines](../165-machines.md), where runs with no fault dropped up to 334 GB as `tor_down` and `no_route`.

**Cause.** Once a host had been silent for `quiet_after_ms`, every other host dropped all bytes for it, although its links stayed open for a lease and it took all that they held when it woke.
The link model also took it out, so it had no rates for its pause.

**Fix.** A spine's list of quiet hosts says which are still awaited. Bytes with no other path go to those. See [silence is not death](../silence-is-not-death.md).

**Tests.** `test_hosts_that_keep_stalling_lose_nothing` dropped 163 and 337 ms of a host's traffic without the fix. `test_hosts_that_are_short_of_processor_time_keep_their_paths` had been expected to fail.
