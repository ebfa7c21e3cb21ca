# 392. A schedule that never began hid a repeat from a rollback

**Found by** a model that tested the operator's tools. The fix of 369 missed it.

**How it showed.** A bad schedule was applied twice. Between the two, another was applied for the next day, and cancelled. `schedule rollback` ended `done`, and left the bad wiring.

**Cause.** Whether a request had moved circuits was guessed afterwards, from its kind and the epochs in the history. That also caused [402](402-switch-restart-hid-a-repeat.md) and [416](416-credential-request-hid-planning.md).

**Fix.** The committed state decides as each stage commits. A stage that changes the wiring, and is no step of an applied schedule, is put down to the last request that can have caused it.
The records before that request then lose their checksums, as does that of a schedule that ends before it began. A request is a repeat if it equals the last record that still has one.

The first version failed its own test: schedules that never began pushed the repeated one's point out of the last eight. That point is now kept as a ninth.

A flag in each record or point would be plainer, but changes snapshots and backups. Comparing the wiring with that of the first schedule's point cannot tell a pin's move from one of planning that was kept.

**Cost.** Each stage is compared with the wiring until the planner has made one move since the last request. A schedule's stages also scan the history, at most 512 records. A ninth point is 128 KiB at 4,096 ToRs. No format changed.

**Tests.** `BareRollback.*` in `tests/sim/rollback_test.cpp`.
