# 2306. Dead ToRs counted as relays

**Found by** a model that tested the traffic's paths. With one of four hosts dead, 8% dropped beside free ports.

**Cause.** Only the board knew that a ToR was gone.

**Fix.** A dead ToR is part of [one view of what works](../what-works-now.md), and counts as a drained one does.

**Cost.** Drains beside dead ToRs inherit the wide margins that apply beside drained ones. Of eight steady drains that finished beside a dead host before, four now wait.

**Tests.** `WhatWorks.DeadToRsRelayNothing`.
