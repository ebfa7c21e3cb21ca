# 174. A drain took the circuits of pairs whose static routes share links

**Found by** a model that tested the data paths.

**How it showed.** On 24 ToRs with two static spines, three neighbouring pairs sent 110 Gb/s each. Both demand-aware spines were drained, the drains ended `done`, and 39% was dropped from then on.

**Causes and fixes.** I drained every demand-aware spine in rehearsals of 249 random fabrics and loads that dropped nothing otherwise. That found two more causes than the report named.

| Each added to the last | Cases that drop for good |
|---|---|
| At first | 89 |
| Each pair was given the whole of its static routes. Now the traffic of all pairs is added up on each link, with spread traffic by the routes' real length | 74 |
| A replacement whose own spine was drained before it lit was counted on, but no ToR takes a new circuit there. It now goes at once. And a replacement could evict another pair without room, as if that gained something | 19 |
| Only lit circuits count, and the drains come after 1.25 s, not 0.15 | 9 |

Of those cases 63 emptied their spines with no loss at first, and 59 in the last row.

**The rest.** Those nine loaded a few rotor relays unevenly, or came within a second of a rise of spread traffic, which a collector kept back. A second sweep was aimed at both: 883 cases of 16 to 64 ToRs,
with up to four pairs to two receivers, often with drained rotor ports, and drains after 0.15 s.

- A collector passes on a change of spread traffic by a quarter, as it does for a light pair. While a drain waits, it passes on any change of over 0.5% of a link, at once at first and then every eighth report.
- `RotorLoads` adds up all senders on each link from a relay to the circuit's receiver. It follows each sender slot by slot, as bytes take the next slot that leads on.
- A trade that built a drain's replacement as its second circuit was judged as the policy's own move, which may overfill paths that are full anyway. That dropped 7%.

| Of the first 294 cases | Drop for good | Emptied with no loss |
|---|---|---|
| Before | 37 | 104 |
| The collector, and relays loaded evenly by each sender | 9 | 99 |
| Slot by slot, with spread traffic | 5 | 83 |
| A sender's direct link takes others' transit first | 3 | 82 |

Taking what goes direct off a sender's rate was wrong all the same: a direct slot relieves only its own turn. It then counted for nothing, until [301](301-relay-check-held-a-schedule.md). Of all 883 cases, 96 dropped before and 9 do now.
With no margin on the relays, 10 drop and 255 are emptied; with 10%, 8 and 229. It is 5%.

**All links at once.** The nine had drained rotor ports, and the drained traffic tipped the relays of another receiver by taking slots from its senders. `RotorLoads` now finds the loads of the
busiest receivers together, in up to six rounds, sharing slots as the rate model does. A change waits if it overfills a relay that the pair uses, or adds to any that is overfull.
A third sweep had 2,500 cases of 16 to 64 ToRs, in 47 of which traffic is dropped with no drain.

| Of its first 700, each added to the last | Drop for good | Emptied with no loss |
|---|---|---|
| Before | 13 | 286 |
| Rounds over all heavy pairs, always slot by slot | 19 | 316 |
| A whole cycle at once, unless the slots are few and some pairs have none | 18 | 322 |
| Spread traffic that has no slot of its own is offered a share of the others, which tilts a heavy pair's choice of relays | 0 | 323 |

Of all 2,500, 52 dropped before and 3 do now, and 1,113 are emptied where 973 were. Of 400 more, with up to 300 ToRs, twelve pairs and whole rotors drained, 35 dropped and 3 do. Two more causes showed there:

- Relays can be loaded over four times as unevenly as the mean, so fabrics of up to 256 ToRs are now judged from an eighth of a receiver's rotors.
- A replacement evicted another pair by a rate that a collector had kept back. Such an eviction now waits for one report period after a drain.

Calling a relay full at 99% held drains whose sender only fills its own slots, so the margin of 1% is on the rates.

**Waiting when in doubt.** Six cases were left, each with a drained rotor port, and the rounds had added one that used to wait: a sender of two pairs, which dropped 2.3 of 495 Gb/s.
A fourth sweep drained rotor ports at the pairs' own ends. Three rules came of it. They apply only to a move that gains nothing, and can only make it wait.

- The estimate let a sender's two queues keep their backlog, and so halve every slot. In fact the backlog leaves by static spines, and one queue may then have a whole slot. With few slots, both must now fit.
- A receiver that has lost some rotor ports must have room on the rest for all that comes without a circuit. Counting on static spines there dropped up to 51 Gb/s at 200 ToRs.
- While a rotor port is drained, the links into a receiver of several senders, or of displaced spread traffic, count as full at 95%.

| Fourth sweep | Cases | Drop for good | Most dropped, Gb/s | Emptied with no loss |
|---|---|---|---|---|
| 16 to 64 ToRs, before | 2,952 | 3 | 0.45 | 1,035 |
| After | 2,952 | 0 | 0 | 930 |
| 100 to 300 ToRs, before | 445 | 11 | 51 | 82 |
| After, with the fix of [409](409-double-direct-slot-counted-as-a-relay.md), which accounts for two and was later undone | 445 | 4 | 0.39 | 73 |

The rules were chosen on these same cases, and no fresh sweep was run. Of the 15 cases that dropped, the first rule alone cured one, and the second three. The 95% alone, for every receiver, cured ten.
Replacing the old estimate by the first rule made another case drop, so both are checked. A margin of 10% on the rates cured two, as a full slot does not grow with its sender's rate.
The 95% for every receiver cured three of the last four. But it held a lone sender that only fills its own slots, which `DrainedPorts.ASendersDrainedRotorPortsHaveNoRoom` forbids.

**The simpler rule.** Those four dropped 0.03 to 0.39 Gb/s. A fifth sweep had 1,169 cases of 16 to 300 ToRs, seven in ten with drained rotor ports. Six dropped, all beyond 128 ToRs, and in each the receiver or one
of its senders had a drained rotor port. I first guessed that the margin was too small.

| Option | Of the six, still drop | Of 60 cases with drained ports that were emptied, now held |
|---|---|---|
| Links count as full at 85%, or 75% | 6; 6 | 3; 7 |
| Lone senders too, at 95%, 85% or 75% | 3; 3; 3 | 8; 16; 24 |
| **Such a receiver needs room for three times its traffic** | 0 | Not counted apart |

So the estimate is wrong there, and not merely tight: a sender's bytes come in bursts that repeat every cycle ([409](409-double-direct-slot-counted-as-a-relay.md)). The last rule replaces the one for a receiver's own ports.
Of the whole sweep, 181 cases are now emptied where 332 were. The others wait, say that the room is in doubt, and can be forced. A seventh case drops 4.4 Gb/s from the rotor ports' own drain, with every circuit kept.

**Cost.** While some sender overflows its rotors, judging one circuit reads every row, which is charged to the planner's turn. Only the 512 heaviest pairs are followed along their routes.
A policy's own moves are judged as before. On fabrics with few rotors, more drains wait that would have dropped nothing: 241 of the second sweep's cases are emptied with no loss, where 339 were.
Relays are followed only for a busy receiver, for its 32 heaviest senders and the 32 heaviest other pairs. Beyond 256 ToRs there are fewer rounds and other pairs.

**Tests.** `DrainedPorts.PairsWhoseStaticRoutesShareLinksShareTheirRoom` and those after it in `tests/planner/drain_test.cpp`. `tests/e2e/test_drain_room.py`. `Collector.KeepsNothingBackFromADrainThatWaits`.
