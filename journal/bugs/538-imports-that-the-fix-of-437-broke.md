# 538. The fixes of 437 and 438 miscounted or refused files that 0.6.0 read rightly

**Found by** a model that tested those fixes, by giving 31 small files of known traffic to both versions.

| The file | What happened | Cause | Fix |
|---|---|---|---|
| One connection, sprayed over two line cards of a switch | Half of it was imported | Each observation domain was taken to have seen the whole | Domains at one address whose records share just one interface are treated as one exporter's interfaces are, so the import asks |
| Two hosts that ping each other | The whole file was refused | The ICMP type counted as an interface, though no packet has two types | It is part of the connection |
| `prio -1`, or `id a1` | Refused as malformed | Every idle attribute could lack its value, so a value that was no whole number was taken for the next name | Only `addon` and `msg` may lack one |
| A start of `0.0e+01` | The import asked for its unit | Any digit but 0 made a start late | The number is read |

**Not taken.** Asking whenever two domains at one address differ in their totals. An even spray gives equal totals, so that misses the usual case. And it would stop every recording of a distributed
switch that begins in the middle of a flow.

**Left as it is.** These are now refused, with the option named, and can indeed be read in two ways: equal records of one exporter that differ only in class, VLAN, observation point or one interface;
records without ports from two exporters whose totals differ; and nearly equal samples of one connection in whole seconds, with no exporter.
If nfdump gives an exporter a new id in the middle of a connection, records that lie within 2 s of the change count as copies, as after any change of path.

**Tests.** `ExporterIdentityTest.TrafficMayBeSplitBetweenTheLineCardsOfOneSwitch` and the two after it. `ImportTest.AnIdOrPriorityMayBeAnyWordAndAStartOfZeroNeedsNoUnit`.
