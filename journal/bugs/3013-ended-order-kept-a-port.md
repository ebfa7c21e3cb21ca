# 3013. A pin or step to a failed port kept its sound port after it had ended

**Found by** a model that tested with a record of requests. 15% dropped with planning running.

**Cause.** An operator's circuit was locked until it lit, and nothing else ended the lock.

**Fix.** An unpin ends it, and so does the next schedule or a cancel.

**Cost.** None.

**Tests.** `FailedPorts.APinOrStepThatHasEndedFreesItsSoundPort`.
