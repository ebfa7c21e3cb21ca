# 3174. A deposed agent's successor used the rival's device while it was locked

**Found by** a model that tested the fix of bug 2815. No release had it.

**How it showed.** Another client claimed an idle agent's device, and the agent stopped its circuits. The device was then locked and the agent restarted. The successor lit both circuits, and `status` was healthy.

**Cause.** An agent marks on disk that it is idle, so that its successor needs no claim under a lock. Only a move took the mark back.

**Fix.** Every end of a contact takes it back.

**Cost.** An agent that dies while it has no contact leaves its successor waiting for a lock to end.

**Test.** `test_the_successor_of_a_deposed_agent_lights_nothing_on_a_locked_device`, seen to fail first.
