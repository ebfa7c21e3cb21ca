# 3014. A drain of a ToR that is needed as a relay does not wait (open)

**Found by** a model that tested with a record of requests. It was done at once, and 11% of another rack's traffic dropped while planning was paused.

**Cause.** Hosts stop relaying through a ToR as soon as its drain commits.

**Open.** No fix was tried. Keeping its circuits would not help, as no host uses them by then. It needs the same change as [2311](2311-needed-rotor-drained.md).

**Tests.** `test_a_drain_waits_while_its_tor_is_needed_as_a_relay` is expected to fail.
