# 3265. A restore that was `done` during a halt was `replaced` when repeated

**Found by** a model that tested the operator's tools.

**How it showed.** The restore was `done`, the halt was cleared, and its circuits lit. After any later schedule, its repeat was `replaced`.

**Cause.** The answer during a halt records no end, and the leader stopped watching the request once it had answered. So the log never learnt that the switches held it.

**Fix.** Once a restore has committed, the leader watches every request that the log follows, as a new leader does. That includes the restore.

**Considered.** Recording `done` during the halt. But until the restore is lit, its being open is what keeps the repeat of a request that was `done` in the backup waiting for its circuits. So a restore that is really undone before the switches hold it, as by a second one in the same halt, is still `replaced` when repeated.

**Cost.** One more entry in the log.

**Test.** `RestoredRepeats.ARestoreThatWasDoneDuringTheHaltStaysDone`, seen to fail first.
