# 4702. Stalled spines and gateways overflowed buffers

**Found by** the same runs as [4701](4701-bytes-for-a-stalled-host-were-dropped.md), in which `squeeze` dropped up to 8 TB as `buffer_overflow`.

**Cause.** A host took a spine that was silent for `quiet_after_ms` out of its ToRs' capacity at once, and heavy traffic did not fit into the rest. It also shrank its receivers' books, which then refused what the spine had held.
A frame that met two such spines on its way was dropped as `no_route`.

**Fix.** The steps that might not fit wait until the link is heard again or closes. See [silence is not death](../silence-is-not-death.md).

**Tests.** `test_traffic_that_needs_the_stalled_switches_waits_for_them` dropped 152 ms of a host's traffic without the fix. The two tests after it hold that real cuts and lasting silences still lose their bytes.
