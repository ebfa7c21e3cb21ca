# 435. A schedule stopped half applied, and `status` said nothing

**Found by** a model that tested the core.

**How it showed.** A schedule's traffic fitted nowhere else, so half of it was never carried out. Planning stayed paused. `status` was healthy, and gave only a count of changes left.

**Cause.** The wait was inside the planner, which gave no reasons. `status` knew only why a step had not *started*.

**Fix.** The planner lists what it holds back, and why. A change of a schedule or pin that has waited for a second, for anything but its turn in a rollout, is *blocked*. That is a trouble, which names a change, the circuit in its way and the reason. So is a step that waits for a dark circuit or a silent switch. The command that times out gives the reason too, and `--force` ends the wait.

A drain that waits stays a note, now with the reason. It is meant to wait, and leaves nothing half applied.

**Why a second.** A replacement lights in tens of milliseconds, and `/healthz` must not flap during an ordinary rollout. No other value was tried.

**Tests.** `tests/sim/blocked_changes_test.cpp`, and `StatusViewTest.ABlockedChangeIsATrouble`.

`status` used to suggest `--force` for every blocked change, though it ends no wait for a job or a dead switch. It now says which waits it ends. That wording has no test.
