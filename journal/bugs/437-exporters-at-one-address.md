# 437. Two exporters at one address counted twice

**Found by** a model that tested the importers against what other people had reported of such tools.

**How it showed.** Two hosts of a distributed switch exported one transfer of 30 GB from one address. It imported as 58 or 60 GB. A map that gave a rack two exporters was refused.

**Cause.** An observer was an address and a direction. The records of two, cut at different instants, were then one exporter's, which add up.

**The whole kind.** We went through every field that goflow2 (1.3.7 and its main branch) and nfdump's CSV can print, and asked of each whether two records that differ only in it are copies or parts.

| Field | Two records that differ in it are | Now |
|---|---|---|
| Observation domain, engine, nfdump's exporter id, protocol (sFlow beside IPFIX) | Two observers | Part of the exporter's identity |
| Interfaces, observation point, VLAN, VRF, ToS | Copies if packets cross the device twice; parts if they are sprayed or marked | The import asks, unless the totals are equal and the two share no interface |
| Exporter, in a file with no ports | Copies along a path; parts across equal paths | The import asks, unless the totals are equal |
| A sampling rate of 0 beside one of 512 | The collector had not yet heard the rate | The import asks. It only warned, and counted one byte in 512 |

A record with no time at all now stops the import, and an exporter that never gives bytes draws a warning. A prefix may have several rows in the map.

**Options weighed.** Making the interface part of the identity is one line, but a connection sprayed over four uplinks would then count a quarter, and one that changes uplink would lose its last two seconds.
So interfaces are told apart only where their records cover the same time, and the question is put only if the two readings differ by over 1.25%. A ToR that saw the whole flow settles it without a question.
Samples never take part, as a packet is sampled once, wherever it enters.

**Checked with a real collector.** We sent that transfer as IPFIX from two domains to nfcapd 1.7.1. Its CSV tells them apart only by `exid`, and imports as 30 GB with no option.

**Cost.** 400,000 goflow2 records took 0.72 to 0.78 CPU seconds, against 0.62 to 0.65 before, in three runs each on a busy machine.

**Limit.** If a connection is sprayed over several exporters and none sees all of it, the largest part counts. The manual says so.

**Test.** `tests/trace/exporter_identity_test.cpp`.
