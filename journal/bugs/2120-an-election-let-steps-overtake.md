# 2120. A change of leader let later steps overtake one that waited

**Found by** a model that tested the core.

**How it showed.** Step 1 was blocked, and step 2 had followed 10 ms later. The next leader ran step 3.

**Cause.** A new leader waited only for the last step that had begun.

**Fix.** It waits for every change that no stage has carried, and for the switches of all steps that the last one did not wait for.

**Cost.** None.

**Tests.** `BlockedChanges.ANewLeaderLetsNoStepOvertakeAnEarlierOneThatIsBlocked`.
