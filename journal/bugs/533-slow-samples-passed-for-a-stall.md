# 533. Slow samples passed for a stalled subscription

**Found by** a model that tested the fix of bug 445, with a server that samples every 3 s at best.

**Cause.** The audit gave a subscription two quiet seconds to catch up with a reading, and a move had `timeout_ms` plus 2 s to be reported. Neither allowed for the interval, so every move ended the contact.

**Fix.** `SampleWatch` measures the interval, and both limits grow by it. Until two samples have come it assumes a minute, which only delays the notice of a fault.

**Not chosen.** Trusting the interval that was asked for: 0 means "your shortest", and a server may lengthen it without a word. Reading the state anew for each move would be far faster on such a server, but
a reading and a sample have no order between them, so it would have to replace the subscription, and would get round a limit that the server has set on purpose.

**Tests.** `StateAudit.ASubscriptionThatSamplesHasStalledOnlyOnceASampleIsOverdue`, `Session.AMoveOnADeviceThatSamplesHasThreeSamplesMore`.
