# 2307. Broken links and a dead packet network counted as room

**Found by** a model that tested the core. Drains ended safe, and 10 to 56% dropped.

**Cause.** The leader used a host's lost spines only to vote on dead ones, and hosts did not report packet switches at all.

**Fix.** Hosts report those too, and each host's lost links are part of [one view of what works](../what-works-now.md). No field was added to a report.

**Cost.** Beside a broken link, drains have the wide margins that apply beside a drained port.

**Tests.** `WhatWorks.ABrokenLinkAtEitherEndIsNoRoomForADrain`, `ThePacketNetworkIsRoomWhileBothEndsReachOneOfItsSwitches`, and `Carrying.ADrainCountsNoLinkThatTheSendersHostHasLost`.
