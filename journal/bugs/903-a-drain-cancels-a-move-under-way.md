# 903. A drain cancels a move under way without asking for room

**Found by** the sweep of [901](901-drain-beside-many-drained-tors-dropped.md). A sender needed both of its two circuits. After the first spine's drain, the policy moved the other circuit to another of its receivers.
The second spine's drain came 0.6 ms later, was called done, and 3.3% dropped for good.

**Cause.** `DrainedPorts::set` removed a dark circuit at once, as it carries nothing. But the loaded circuit that it displaced was let go only because this one would light.

**Fix.** A dark circuit whose traffic has no other room is left to light, and then goes by the rule for lit ones. One whose switch is down goes at once, and one that stays dark goes after three moves' time.

**Limit.** A dark circuit that would only relay other pairs' traffic is still cancelled. No loss from that has been traced.

**Test.** The case "a move under way" in `tests/e2e/test_drain_room.py`.
