# 2410. A circuit skipped the egress firewall

**Found by** a model that tested the connectors.

**How it showed.** 1,503 of 1,503 forbidden datagrams arrived, by a circuit that they had earned themselves.

**Cause.** The driver's chain had the usual priority, and ran first.

**Fix.** It has the last priority. What cannot run before it (`tc` filters, chains on lower interfaces, a bridge's chains) keeps the interface off circuits, unless `bypass_filters` is set. [The design](../what-a-linux-tor-diverts.md) has the alternatives.

**Cost.** Any such filter counts, even one that only classifies. A new `tc` filter is noticed in a millisecond, and a new chain or tcx program in 100 ms. The check for tcx programs has no test.

**Test.** `LinuxDriverTest.NeitherCountsNorDivertsWhatTheHostsFirewallDrops`, `LinuxDriverTest.DivertsNothingPastATcFilterUnlessItMay`, `LinuxDriverTest.DivertsNothingPastWhatLiesBeneathAStaticInterface`.
