# 3307. After a restore, a request was done though its device was off

**Found by** a model that tested the fix of [3219](3219-two-records-failed.md), which caused it.

**How it showed.** A pin waited for a device that was off, while its agent ran. After the loss of every log and a restore, and once the pin had been removed, its repeat said "Pinned, and lit".

**Cause.** The end of a halt held back a restore's circuits only if their agent was silent, and the end of a restore closed its backup's open requests as done.

**Fix.** That of [3263](3263-a-restore-called-a-dark-request-done.md), which was made meanwhile: a restore ends no request. The finder's script passes with it.

**Cost.** None beyond that fix's.

**Test.** `RestoredRepeats.*` hold the rule. No test has this very fault.
