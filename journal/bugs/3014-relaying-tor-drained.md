# 3014. A drain of a ToR that is needed as a relay does not wait

**Found by** a model that tested with a record of requests. It was done at once, and 11% of another rack's traffic dropped while planning was paused.

**Cause.** Hosts stop relaying through a ToR as soon as its drain commits.

**Fix.** That of [2311](2311-needed-rotor-drained.md).

**Test.** `test_a_drain_waits_while_its_tor_is_needed_as_a_relay`, which failed before.

## A restored drain

**Suspected** from reading. A restore set the drains at once. Hosts follow a new log's orders within two leases, so they are using the part by then.

**Fix.** The restore's entry names the drains that it brings back and that hosts route around, and those wait for room. None waits with `--force`, or if the leader knows of no traffic, as a new drain would then end at once.
Storing the waits in the backup would not do: a drain that was done may not fit today's traffic.

**Cost.** Under traffic, such a part stays in use until a halt is cleared and room is found. The restore's note says so.

**Test.** `RestoredDrains`, whose first test was seen to fail without the fix.
