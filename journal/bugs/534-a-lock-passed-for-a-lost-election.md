# 534. A lock passed for a lost election

**Found by** a model that tested the fix of bug 432, with a PERMISSION_DENIED that said "locked by user netmaster".

**Cause.** gNMI gives a lower election id and a want of rights one code, so the agent goes by the message. It looked for "master" and "election" even inside other words.

**Fix.** It looks for whole phrases, such as "election id" and "current master". To miss one is the safer mistake: the Set then counts as failed, its port is named, and the log has the device's words.

**Test.** `GnmiErrors.OnlyADenialThatSpeaksOfArbitrationMeansThatAnotherAgentHasTheDevice`.
