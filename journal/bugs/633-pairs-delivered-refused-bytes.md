# 633. After a host died, pairs.csv had more delivered bytes than the summary

**Found by** a model that tested the file on mixes with faults. One of 13 was 0.3% over.

**Cause.** A host's last bytes before it dies can count as refused, since it never acknowledged them, though its ToRs had told of sending them. The row of untraced bytes took out of the paths only what the summary has as dropped.

**Fix.** It takes out all that the pairs have beyond the summary.

**Test.** `WhatADeadHostSentButNeverAcknowledgedIsNotDelivered` in `tests/results/pair_table_test.cpp`.
