# 298. `schedule.jsonl` lacked a disconnect from just before the trace

**Found by** a model that fixed bug 219, by reading.

**How it showed.** A replay began while a schedule removed one of 512 circuits every 3 ms. In one recording of three, a circuit was connected at time 0 and never removed.

**Cause.** Stages that were proposed before the trace are left out, and the first steps make the circuits that were lit at the start. A circuit whose disconnect was on its way was lit, and its stage was left out.

**Fix.** The log notes which ports the stages that it leaves out have freed. A step after the inherited circuits disconnects those. If nobody reported a stage, what came before it is forgotten, since it may have connected them again.

**Cost.** None.

**Test.** `ScheduleLogTest.DisconnectsWhatWasStillLitThoughAnEarlierStageHadRemovedIt`.
