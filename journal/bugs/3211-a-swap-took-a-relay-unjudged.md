# 3211. A job's swap took a relay, and then gave up its old circuit unjudged

**Found by** a model that tested the fix of [3198](3198-a-swap-waited-for-its-own-traffic.md), which caused it. After two unforced drains of ports, 12.5% of steady traffic dropped for good.

**Cause.** The swap's first move put the job's new circuit in the place of a relay. That fitted while the old circuit still carried traffic. The last move then took the old one with no estimate and no trial. The pair had what it had before, but its sender had lost a circuit.

**Fix.** The fix of 3198 is undone, so the old circuit is judged like any other.

**Cost.** 3198 is open again: a harmless drain that needs a swap can wait until it is forced.

**Test.** `test_a_swap_keeps_an_old_circuit_that_its_sender_needs`, seen to fail first.
