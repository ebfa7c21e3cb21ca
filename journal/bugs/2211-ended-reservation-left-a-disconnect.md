# 2211. A reservation that ended while it waited left a disconnect

**Found by** a model that tested the core. The leader stayed `blocked` with no request standing.

**Cause.** A change that replaces a waiting one must still clear the other port that this would have taken. That is right for a schedule's steps, but was applied to a pin that had ended.

**Fix.** `Targets::set_pins` withdraws the waiting pins that have ended before it adds the new ones, unless a step asks for the same circuit.

**Cost.** None.

**Tests.** `WaitingPins.OneThatIsReplacedLeavesNoDisconnectBehind`.
