# 5043. One look at the links stopped the planner

**Found by** counting a rehearsed planner's work by task, on `squeeze` at 16,384 ToRs. Three plans took 13 to 18 ms each, and no need was planned meanwhile.

**Cause.** A look for crowded links read every row in one step, and again for each receiver that it followed.

**Fix.** It reads 256 rows a step, and once for the whole look.

**What is left.** Following one busy receiver's relays is still one step, of up to 32 units of work for each ToR. `squeeze` has no such receiver.

**Test.** `LookAtLinks.IsSpreadOverManyShortPlans`.
