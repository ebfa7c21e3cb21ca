# 316. A rolling restart took away the gateway that every host was using

**Found by** a model that read the log of the failure behind bug 315.

**How it showed.** `cluster restart` restarted gateway 1 about 0.1 s after gateway 0. The hosts of gateway 0 were still on gateway 1, so every host lost every switch at once,
for up to 75 ms, and half of them dropped their traffic twice.

**Cause.** A host is ready on any gateway, and goes home only after four times `quiet_after_ms`. The restart waited only for readiness.

**Fix.** A host's record names the switches that it reaches by a detour. Before it restarts a gateway, the command waits until no host has one, drained switches aside.

**Cost.** About a second for each gateway. While a host cannot reach its home gateway, the command restarts no gateway, and says so after `--timeout-s`.

**Not shown.** That the gap is ever long enough for a recording to report unreachable pairs. Sixteen restarts of both gateways with the old code reported none.

**Test.** `tests/e2e/test_gateway_restart.py`.
