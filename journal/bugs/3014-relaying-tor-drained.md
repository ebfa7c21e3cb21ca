# 3014. A drain of a ToR that is needed as a relay does not wait

**Found by** a model that tested with a record of requests. It was done at once, and 11% of another rack's traffic dropped while planning was paused.

**Cause.** Hosts stop relaying through a ToR as soon as its drain commits.

**Fix.** That of [2311](2311-needed-rotor-drained.md).

**Test.** `test_a_drain_waits_while_its_tor_is_needed_as_a_relay`, which failed before.
