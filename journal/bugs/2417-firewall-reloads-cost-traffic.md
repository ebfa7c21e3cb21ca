# 2417. Firewall reloads cost traffic

**Found by** a model that tested the connectors.

**How it showed.** Each flush at a receiver with 8,184 prefixes lost 262 ms of traffic. A large change to another table made the agent load its own again.

**Cause.** The one rule that a receiver needs waited for the whole table. And lost events counted as a change.

**Fix.** That rule is added first, over netlink: a flush now loses 2 ms. After lost events, the agent counts its table's rules and elements, and reloads only if they differ.

**Cost.** Each load also reads the table back. A change that keeps every count, made while events are lost, goes unseen.

**Test.** `LinuxDriverTest.TakesInWhatCircuitsBringBeforeItsTableHasLoadedAgain`, `LinuxDriverTest.TellsALargeChangeToAnotherTableFromOneThatHidesAChangeToItsOwn`.
