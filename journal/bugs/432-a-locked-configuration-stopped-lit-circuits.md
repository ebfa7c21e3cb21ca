# 432. Lit circuits stopped while someone held the device's configuration

**Found by** a model that read gNMI's commit with confirmation, during which every other Set fails, for 10 minutes by default.

**Cause.** The agent sent an empty Set each second, and ended the contact if it failed. So did a failure of the second subscription that audits the first, of a Get, or a Set that was slow.
None of those says anything of the circuits. On SONiC with `--with-save-on-set`, each probe also saved the configuration.

**Fix.** Contact ends only if the subscription ends, stalls or shows what nobody asked for, if the device answers nothing for `timeout_ms`, or if a Set finds a higher election id. The probe is now
Capabilities, and any answer will do, an error too. It has its own thread, because an audit that hangs would otherwise double the time to notice a frozen device. An audit that cannot subscribe uses Get,
and one that cannot read at all is skipped. An agent that restarts in good order during a lock does without its claim, as there is nobody to shut out, and repeats it each second until it is taken.

**What stays.** After a kill, the new agent cannot use a locked device. Its predecessor may only be paused, and nothing would stop that one's Set once the lock ends.

**Cost.** An idle agent no longer notices within a second that another cluster has claimed its device. It notices at its next Set, or when a port changes.

**Tests.** `AnIdleAgentSendsNoSetAndOutlivesAnyFailureOfItsChecks`, `ALockOnTheConfigurationStopsOnlyMovesEvenOverAnOrderlyRestart`, `ALockKeepsOutAnAgentWhosePredecessorMayStillRun`.
`AFrozenDeviceIsSilentThenLostAndIsNotReadUntilItHasAnswered` used to freeze only Sets, and now freezes every call.
