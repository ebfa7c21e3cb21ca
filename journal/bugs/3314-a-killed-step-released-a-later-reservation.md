# 3314. After a killed step, the example released a reservation that was made later

**Found by** a model that tested the fix of [3308](3308-a-killed-job-kept-its-circuits.md), which caused it.

**How it showed.** A step was killed, and the scheduler reserved the same pairs anew for an hour. The next step took them for the dead one's, and released them at its end.

**Cause.** Only a note's age said whether it spoke of the present reservation. That also missed a killed step's part in a long reservation, once the note was older than its ttl.

**Fix.** A note's date is now the end that its step last asked for. Dead steps' pairs are taken back only if the reservation ends within ten seconds of when some step asked it to.

**Cost.** A new reservation whose end falls that close still passes for the old one. And after an outage has lengthened a reservation by more than that, a killed step's pairs stay until the job ends. Both are left over from [3240](3240-steps-on-different-machines.md): the cluster does not know who needs which pair.

**Test.** `test_a_killed_step_takes_nothing_from_a_later_reservation`, seen to fail first.
