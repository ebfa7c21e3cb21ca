# 661. After a swap, a change of members that had finished was `replaced`

**Found by** a model that tested the core, and looked for other cases of [418](418-finished-change-of-members-was-replaced.md). It was never released.

**How it showed.** The client of a `replica add` left, and the add finished. That replica later died, and a spare took its place. A repeat of the add then ended `replaced`, though it had been done.

**Cause.** The fix of 418 logs such a request as done when an operator asks for its opposite. A swap is the opposite of two requests, and no operator asks for it.

**Fix.** The leader does the same when it picks a swap. Those entries come before the change of voters in the log, so they commit if it does.

**Test.** `Spares.AnAddWhoseClientLeftIsDoneThoughASwapHasUndoneIt`.
