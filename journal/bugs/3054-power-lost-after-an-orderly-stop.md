# 3054. A device that lost power after an orderly stop kept its grants

**Found by** a model that tested the drivers' fixes.

**How it showed.** Its server began to stop, the power went 5 s later, and the circuits stayed granted for good.

**Cause.** Since the fix of bug 3031 the old connection gets only two pings. A probe that fails to connect at once passed for an answer.

**Fix.** Contact ends once probes have found the server unavailable, and nothing else has come from it, for `timeout_ms` plus 4 s. Pinging without limit would have brought bug 3031 back.

**Cost.** A server that still runs, but is unavailable and silent for that long, loses its circuits until it takes calls again.

**Test.** `test_circuits_stop_when_a_device_loses_power_after_its_server_began_to_stop`.
