# 4641. The placer counted circuits as dark that were long lit

**Found by** a model that tested the placer, by reading.

**Cause.** A swap that takes a loaded circuit dark holds part of the allowance of dark ports. Only `Staging::admit()` gave old holds back, and the placer does not call it.
So a burst began with the holds of the last one, unless the front or an adviser had moved a loaded circuit since those were lit. The swaps that were refused then waited for the board. It cost time, and no traffic.

**Fix.** The placer has the allowance refilled as it begins. With 24 spines and an allowance of 61, the first stages of five bursts had used as few as 26. They now use at least 57.

**What is left.** Within one burst, a swap that the board has replayed counts twice, since the placer keeps its own count too. That errs on the safe side.

**Test.** `PlacerTest.EachBurstHasTheWholeAllowanceOfDarkPorts`. It fails without the fix.
