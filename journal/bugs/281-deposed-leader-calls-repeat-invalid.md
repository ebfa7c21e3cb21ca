# 281. A deposed leader called the repeat of a committed large schedule `invalid`

**Found by** a model that tested the core, as a lead. A model that fixed bugs repeated it in the simulator.

**How it showed.** A leader was paused and cut off. Its successor removed a pin, and committed a schedule that the pin would have barred. The old leader woke,
got the repeat, and answered `invalid`, which says that a request has had no effect.

**Cause.** A large schedule arrives in parts, which are logged without confirming the leader. They were refused without it too.

**Fix.** The refusal of a part waits for the same confirmation as any other answer.

**Cost.** One round trip for such a refusal.

**Test.** `LargeSchedule.ADeposedLeaderDoesNotCallTheRepeatOfACommittedOneInvalid`.
