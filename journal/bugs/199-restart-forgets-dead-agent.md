# 199. A restart of `heliostat tor` forgot that its outside agent was dead

**Found by** a model that tested the fix of 133.

**How it showed.** A ToR's agent had died, and its circuit had stopped. After a restart of `heliostat tor` alone, the circuit was used again, and `status` was healthy.

**Cause.** A ToR that has never had an agent takes everything, and whether it had had one was kept only in memory.

**Fix.** The first greeting is kept in the data folder, as `outside-agent`. A file that cannot be read counts as a yes. Refusing circuits to every ToR with no agent is simpler, but would cut off those that only receive.

**Cost.** One write in a ToR's life. After a restart, `status` is unhealthy until the agent is back. To retire an agent, the operator deletes the file.

**Test.** `OutsideDriverTest.ARestartDoesNotForgetThatThereWasAnAgent`.
