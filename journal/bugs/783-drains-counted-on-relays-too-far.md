# 783. Drains that counted on relays dropped traffic

**Found by** a model that tested the new [check of room](../room-beside-relays.md), in 5 of 1,230 random fabrics. The worst lost 4.5% for good. No release had it.

| Cause | Fix |
|---|---|
| A loaded circuit went if relays had room for its traffic. But ToRs put that on the rotors and static links first, and relay only what those have lost | A circuit's own traffic must fit without relays, as in 0.6.0 |
| A row's remainder had all of the rotors' slots, though it was for the 23 ToRs that the row did not name. Named pairs were moved off their own slots, which ToRs never do | Each has its own slots only, and what fits those stays |
| Each ToR had the mean room on static links. With two such spines, transit left one ToR 14 Gb/s and another 61 | A ToR has 70% of its links, less the whole transit |

The first two were fixed together, and cured five of six cases. On 1,350 fresh seeds, the same model then found a loss of 0.01%, which is [771](771-a-dead-rotor-counts-as-room.md), and one of 0.04% that the older check has too.

**Tests.** `FourRelays.ALoadedCircuitsOwnTrafficMustFitWithoutThem` and `FullStaticLinks.AreNoReasonToTakeTheLastRelays`. The second cause has no test of its own.
