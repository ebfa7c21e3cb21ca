# 3191. After each election, `status` was healthy for a second beside a blocked schedule

**Found by** a model that reran the case of [435](435-blocked-schedule-said-nothing.md) on an overloaded machine. It failed once in four runs.

**Cause.** A change is blocked once it has waited for a second, by the leader's own count. Polling `status` in that case showed 13 elections in 22 s, each followed by a healthy second. A trial, which was the first guess, played no part.

**Fix.** A step's change or a pin that was waiting when the leader took office is shown as blocked as soon as the planner holds it back. `--force` still waits its second, so it takes nothing that would have moved in time.

**Cost.** A change that was asked for just before an election can be shown as blocked up to a second early. Until a new leader has heard the switches and judged the changes, it still shows only their number.

**Test.** `BlockedChanges.ANewLeaderShowsThemAtOnce`, seen to fail without the fix.
