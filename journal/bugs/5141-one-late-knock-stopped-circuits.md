# 5141. While a device was slow to refuse a password, one late answer stopped its circuits

**Found by** `test_a_password_that_is_refused_slowly_stops_no_circuit`, which failed once on a loaded machine. That was put down to the load. Reading the driver showed that a delay of about 20 ms was enough.

**Cause.** During a slow probe, the driver knocks with calls that have no login ([3055](3055-slow-refusal-stopped-circuits.md)). That had two faults.

- Once a knock was late, the agent was told that the device was unheard. The next answer ended that silence, but did not wake the agent, which stopped every circuit `quiet_after_ms` later.
- An answer that took longer than `stuck_after_ms`, and four usual probes, did not count at all. The driver could not tell it from a call that had failed, since a knock returned nothing.

**Fix.** A knock returns its outcome, and is judged as a probe is: only a call that hangs and then fails is no sign of life. Each answer wakes the agent.

**Test.** That test's new case, in which each knock takes 40 ms. It failed three times of three without the fix.
