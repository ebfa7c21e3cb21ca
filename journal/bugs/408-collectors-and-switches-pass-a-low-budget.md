# 408. Collectors and switches pass a low packet budget (open)

**Found by** a model that tested the connectors and monitoring.

**How it shows.** With 24 outside ToRs and `cluster init --packet-budget 800`, collectors take 1,100 to 1,300 packets a second, and switches about 1,000. Budgets of 1,500 and 3,000 were kept. The default is 25,000.

**Cause.** Writes get 85% of the budget, on the ground that acknowledgements ride on them. At these long gaps there are about two packets for each write. Only replicas slow down on their real count, and `cluster init` checks only the leader's needs.

**Tried, and undone.** [The patch](../paths/every-process-counts-packets.patch) has every process count its packets as a replica does. It stretches a host's gap to at most a third of `stale_after_ms` or half of `quiet_after_ms`, and has `cluster init` refuse a budget that those gaps would not keep.

| Three runs each, at a load average of 130 to 190 | Busiest collector | A switch | `status` |
|---|---|---|---|
| Without it | 1,141 to 1,306 | 1,012 to 1,058 | No trouble |
| With it | 904 to 920 | 579 to 609 | In at least two runs, a switch cut off from 9 or 11 hosts |

So it did not keep the budget, and it caused a worse fault. Probably both ends of a link wait, so that a round trip reaches `quiet_after_ms`. The collectors also sent more bytes than before, which I did not explain.

**Not tried, for lack of time.** Leave the pace alone, and have `cluster init` refuse a budget so low that gaps outlast the kernel's delay of acknowledgements. That needs measurements of where the second packet begins.

**Test, expected to fail.** `test_a_budget_is_refused_if_hosts_would_seem_stale_at_the_pace_that_keeps_it`, in `tests/e2e/test_packet_budget.py`. It shows only that `cluster init` accepts such a budget, since a count of live packets would depend on the machine's load.
