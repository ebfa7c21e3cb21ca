# 80. `--at` fired early after the date was set back, and late after an outage

**Found by** a model that tested the core.

**How it showed.** Replicas started with a date 60 s fast, which was then corrected. A schedule for 10 s ahead was lit at once. With all replicas stopped for 6 s, well before the start, another was lit 6 s late.

**Cause.** A process's clock is the date at its start plus the time since, so that leases never see a step. `--at` was compared with that. The log then kept only how long was left, which no replica counts while it is down.

**Fix.** The log keeps the date, and whoever leads compares it with the machine's present date until the first step. Later steps keep their spacing on the steady clock, as before. A replay's schedule still goes by the leader's
clock, since it must stay in step with a trace.

**Cost.** A leader whose date is wrong now starts such a schedule at the wrong time, even if the leader that took it was right. The two cannot be told apart, and an operator who names a date means the date. A schedule that 0.5.0 left waiting keeps counting down.

**Test.** `DateSet` and `AnOutageBeforeItsDateDoesNotDelayASchedule` in `tests/sim/schedule_steps_test.cpp`.

**The first case.** Its script deletes the data folders to start the replicas again, so since [bug 3](003-empty-founders-fork.md) they wait for an operator, and it stops at its set-up. A copy that adds `replica force-resume` passes.
The script itself could pass only if empty replicas founded a second log unasked, which is bugs 3 and 226.
