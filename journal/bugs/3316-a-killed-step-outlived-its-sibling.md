# 3316. A killed step's circuits outlived the step beside it

**Found by** a model that tested the fix of [3314](3314-a-killed-step-released-a-later-reservation.md), which caused it.

**How it showed.** Of two steps, the first was killed, and the second ended before it had renewed. The job's next run kept renewing the dead step's pairs and priority.

**Cause.** A step that ended took a dead one's pairs for somebody else's, and left them. Its own note, which alone had the reservation's end, went with it.

**Fix.** A step takes back dead steps' pairs when it ends, too.

**Cost.** None. This is the fourth bug in a chain from [3240](3240-steps-on-different-machines.md)'s cause, and only a cluster that knows each step would end it.

**Test.** `test_the_last_step_to_end_takes_back_what_a_killed_one_added`, seen to fail first.
