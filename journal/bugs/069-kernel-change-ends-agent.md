# 69. A flush or a removed card ended the Linux agent

**Found by** a model that tested the clients and connectors.

**How it showed.** Now and then `nft flush ruleset` made the agent exit. So did two interfaces that vanished together, and it then would not start until they were back.

**Cause.** Any error from the kernel was fatal unless the event that explained it had already come. A reload was tried once, with interfaces that might have gone since
they were read. The start demanded every interface.

**Fix.** Any error leads to a reload: three tries at once, and then one each half second. Meanwhile `status` names the error, the ToR receives from no circuit, and it
releases none until the leases in the kernel have ended. A missing interface is a fault in `status`. Only a machine that has none of them is refused.
A ToR driver can no longer fail, so that call has gone from its interface.

**Cost.** A misspelt interface no longer stops the start.

**Tests.** `LinuxDriverTest.OutlastsFlushesAtAnyMoment`, `StartsWithoutAMissingInterfaceAndNamesIt` and `ReportsNoStopAndTakesNothingUntilItCanRestoreItsRules`. The last two
replace tests that expected the exit.
