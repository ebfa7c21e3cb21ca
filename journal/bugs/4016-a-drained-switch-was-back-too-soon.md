# 4016. `cluster restart` called a drained spine's switch back before it served

**Found by** a model that operated a cluster with devices. An undrain straight afterwards made the cluster unhealthy for about 5 s.

**Cause.** A drained node only had to answer, since its device may be switched off for maintenance. A new agent answers at once, and then waits `timeout_ms` for any earlier Set.

**Fix.** The restarted agent of a drained switch must serve, or name a trouble. So a device that is switched off still holds up no restart.

**Test.** `test_a_drained_switch_is_back_only_once_it_serves_or_says_why_not`.
