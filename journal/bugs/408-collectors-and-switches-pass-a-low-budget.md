# 408. Collectors and switches pass a low packet budget

**Found by** a model that tested the connectors and monitoring.

**How it shows.** With 24 outside ToRs and `cluster init --packet-budget 800`, collectors take 1,100 to 1,300 packets a second, and switches about 1,000. Budgets of 1,500 and 3,000 were kept. The default is 25,000.

**Cause.** Writes get 85% of the budget, on the ground that acknowledgements ride on them. At these long gaps there are about two packets for each write. Only replicas slow down on their real count, and `cluster init` checks only the leader's needs.

**Tried, and undone.** [The patch](../paths/every-process-counts-packets.patch) has every process count its packets as a replica does. It stretches a host's gap to at most a third of `stale_after_ms` or half of `quiet_after_ms`, and has `cluster init` refuse a budget that those gaps would not keep.

| Three runs each, at a load average of 130 to 190 | Busiest collector | A switch | `status` |
|---|---|---|---|
| Without it | 1,141 to 1,306 | 1,012 to 1,058 | No trouble |
| With it | 904 to 920 | 579 to 609 | In at least two runs, a switch cut off from 9 or 11 hosts |

So it did not keep the budget, and it caused a worse fault. Probably both ends of a link wait, so that a round trip reaches `quiet_after_ms`. The collectors also sent more bytes than before, which I did not explain.

**Fix.** One rule for every role, in three parts.

1. Where writes would be over 4 ms apart, the pace charges each for a bare acknowledgement too. No default layout has gaps that long.
2. `cluster init` refuses a budget at which the slowest pace would make a host give up its collector, or a round trip to a switch reach `quiet_after_ms`. The first attempt had counted one end's wait only.
3. Every process that carries no emulated traffic counts its real packets, and slows down within those bounds.

These are the packets of the busiest second, either way, for 192 emulated ToRs of `drift` on 24 hosts, with two collectors, a budget of 2,400 and an MTU of 1,500. Each is one run over loopback, at a load average of 220.

| | Collector | Demand-aware switch | Rotor switch | Leader |
|---|---|---|---|---|
| 0.6.0 | 3,639 | 2,418 | 2,504 | 1,767 |
| Fixed | 2,447 | 1,783 | 1,485 | 2,002 |
| Again, at a load average of 140 | 2,274 | 1,929 | 1,907 | 2,211 |

The collector's count was still 2% over in one run. It includes its answers to the recorder, which are not paced; I did not count those apart. The first case, with outside ToRs, was not run again, as its budget is now refused.

**Tests.** `test_a_budget_is_refused_if_hosts_would_seem_stale_at_the_pace_that_keeps_it` and `test_the_budget_that_a_refusal_names_suits_every_role` in `tests/e2e/test_packet_budget.py`, and
`PlacementTest.ALowBudgetHasRoomForABareAcknowledgementOfEachWrite`.
