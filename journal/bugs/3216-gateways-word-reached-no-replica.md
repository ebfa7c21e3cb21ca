# 3216. Gateways that remembered a forced resume did not stop the replicas that it gave up

**Found by** a model that tested the fixes of [3166](3166-switches-from-copies-revive-a-leader.md) and [3196](3196-given-up-replicas-erased-the-witnesses.md). It was a gap in them.

**How it showed.** Every log was lost, a resume was forced, and a pin confirmed. Then every folder but the gateways' was put back from an older copy. The replaced log confirmed a pin, and `status` showed no refusal.

**Cause.** A gateway, or a static or rotor switch, has no standing connection to a replica. The process between them passed news back only with a revocation, and sent nothing at all while its own keyring was blank.

**Fix.** A process whose `last_resume` rises tells every neighbour that it may tell. One with a blank keyring also says it when a connection opens.
It sends an empty keyring with only that field set, which replaces and mends nothing. A rise alone no longer sends its own keyring on.

**Not built.** Sending the whole keyring to every neighbour. A blank or stale one of another log could then replace a sound one.

**Cost.** One small message each way on each connection, once for each forced resume. A gateway or a static or rotor switch with the folder of a later resume now stops the leader until `replica force-resume`, as a ToR already did, and as the manual says.

**Test.** `tests/e2e/test_gateways_as_witnesses.py` (7 s) was seen to fail first. A static or rotor switch as the only witness goes by the same rule, and has no test.
