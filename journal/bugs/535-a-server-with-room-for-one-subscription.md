# 535. A server with room for one subscription was never used

**Found by** a model that tested the driver, with a server that takes 50 ms to end a subscription that has been cancelled.

**Cause.** A contact reads the state, cancels that subscription, and at once opens the lasting one. That was refused, and each new attempt repeated both steps.

**Fix.** Only the lasting one is tried again, for about 3 s. RESOURCE_EXHAUSTED no longer counts as a reason to try another mode, which could have left such a server on samples.

**Test.** `DriverAndDevice.AServerThatIsSlowToEndItsOneSubscriptionIsAskedAgain`.
