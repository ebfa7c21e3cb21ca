# 67. The agent's audit ended its own subscription

**Found by** a model that tried the faults in other projects' public bug reports.

**How it showed.** Behind a relay with SONiC's rule of one Subscribe for each connection, the agent lost its device 7 times in 15 s.

**Cause.** The audit reads the state through a second Subscribe, and sent it on the same connection. The emulated device allowed any number.

**Fix.** Each contact has a second connection for reading the state. The emulated device has the habit `one-subscribe`, which is part of `sonic`.

**Cost.** One more connection to each device.

**Tests.** `DriverAndDevice.ReadingTheStateAgainDoesNotEndTheSubscription`.
