# 18. Later settings withdrew an acknowledged growth

**Found by** a model that tested the operator's tools.

**How it showed.** On several machines, `fabric apply` acknowledged 24 ToRs. Before the restart, someone changed the policy with a file that named no size. After the printed steps every leader exited.

**Cause.** The log kept one size, that of the last `fabric apply`, and a file without `tors` names the present size.

**Fix.** The log keeps every size that it has acknowledged and not yet passed, and a leader may run with any of them. The leader works out the list and logs it whole, so 0.5.0's entries replay
as they did, and a growth that 0.5.0 acknowledged joins the list at the next `apply`.

Keeping only the largest was the first idea. [Two growths at once](129-two-growths.md) showed that any one size can be the wrong one.

**Cost.** A growth can no longer be withdrawn, and at most eight sizes may wait. One that is never used does nothing, except that [drains must fit it](019-growth-strands-pairs.md).

**Test.** `LaterSettingsDoNotWithdrawAGrowth` in `tests/sim/growth_test.cpp`.

The first case's script now stops at `cluster init`, which refuses four demand-aware spines on three machines ([bug 243](243-half-the-switches-on-one-machine.md)). A copy with three spines and the same check fails on 0.5.0 and passes now.
