# 3198. A harmless drain that needed a job's swap waited for ever

**Found by** a model that tested the fix of [3155](3155-moved-job-takes-relays.md), which caused it. The job was dark for a second in each try.

**Cause.** The swap's last move now removes the drained circuit, and judged it like any other: its share of the load had to fit on the always-on paths. But its pair's new circuit was lit, and would take all of that.

**Open.** A fix counted a swap's old circuit as carrying nothing once every reserved or pinned circuit of its pair was lit. That left traffic dropping ([3211](3211-a-swap-took-a-relay-unjudged.md)), and was undone.
A sound one would judge the old circuit with its load moved to the new one, relays included. Asking that the new one carry the pair's peak would still hold up a job that sends more than it reserved.

**Cost.** None, as it is open and its fix was undone.

**Test.** `test_a_swap_needs_no_room_for_a_replaced_circuit` is expected to fail.
