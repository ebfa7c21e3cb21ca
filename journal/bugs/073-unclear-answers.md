# 73. Unclear answers skipped the wait for a late Set

**Found by** a model that reviewed the code.

**How it showed.** By reading only. A new contact could adopt a circuit that an earlier Set was about to move. A label with a quote in it kept the agent from its device.

**Cause.** SONiC answers `NOT_FOUND` to any Get that fails, which was read as "no mark" or "no cross-connects". gRPC's `UNKNOWN` was read as a refusal, though the Set may
have been taken. A `string_val` was made JSON by putting quotes around it, in the client and again in the server.

**Fix.** Only `INVALID_ARGUMENT`, `NOT_FOUND` and `UNIMPLEMENTED` refuse a Set. A label that is not found is looked for in its table, and if that fails too, the agent waits,
and marks the device all the same. A configuration that is not found counts as unknown. libprotobuf escapes the strings.

**Cost.** A device that answers `NOT_FOUND` for an empty table makes each contact wait `timeout_ms` plus 2 s.

**Tests.** `DriverAndDevice.AGetThatFailsAsNotFoundDoesNotHideTheMark` and `AnAgentOutwaitsItsOwnSetAfterAnUnclearAnswer`;
`test_a_string_value_may_hold_quotes_and_backslashes`.
