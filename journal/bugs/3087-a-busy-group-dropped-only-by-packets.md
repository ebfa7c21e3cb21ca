# 3087. A group that sent all to all over rotors dropped only by packets (open up to 16 ToRs)

**Found by** a model that tested the rehearsal commands. It is a small case of bug 116.

**How it showed.** There are rotors and no other spines, and a third of the ToRs send each other steady rows. In the mean the load fits: at 64 ToRs, each idle relay's link to a member is 76% full.

| ToRs, rotors, group | Gb/s a ToR | The rate model dropped | Packets dropped | Now, by rates | By packets |
|---|---|---|---|---|---|
| 32, 16, 10 | 900 | 0 | 0 | 0 | 0 |
| 32, 16, 10 | 1,200 | 0 | 5.1% | 5.3% | 5.1% |
| 64, 16, 20 | 1,200 | 0 | 7.4% | 7.2% | 7.3% |
| 128, 15, 41 | 1,200 | 0 | 18.7% | 8.3% | 8.5% |
| 160, 16, 50 | 1,200 | 0 | 25.6% | 5.3% | 5.9% |
| 193, 16, 30 | 1,200 | 0 | 36.1% | 0 | 0 |

**Causes.** There were three in the rate model, and two in the packet engine.

1. A source keeps back what its own slot will carry, so after that slot it relays nothing for a while. Generated rotors put that pause at the same relays for all of a receiver's sources, and the other relays get the pair's whole rate.
   The exact solver now plays three cycles of each source whose receiver could be overfull that way, and adds the difference to each link's transit (`rotor_phases.cpp`). They count only where they add over half a percent of the receiver's rotors to its losses.
   An earlier attempt under bug 116 played all short cycles slot by slot, and caused false drops.
2. Above 128 ToRs, sums for each ToR could not show that members have no room on their links to each other, and so relay nothing. `GroupLoads` finds how far a receiver's sources lack the same relays, and which share of the slots has no pause.
3. There, too, a solution with losses was kept when the load fell, so a burst of 3 ms lost 17% for 7%.
4. Packets of equal streams that started together came at the same instants, and each stream kept to a few rotors. Moving the rows' starts by up to 20 µs took 36% to nothing. Each stream now has a lead of its own, of under one packet.
5. That showed that `AFirstHopTakesTheLastRoomOfAReceiverThatHasNoCircuit` had passed only by its streams' phase: at others, packets dropped up to 11%. After a first hop, they went on to relays that were full.
   They now wait for room, as the manual has it and as flows did. Nine phases and sizes then dropped nothing.

**What failed.** Adding the pauses only after the solution had settled dropped 0.7% where packets drop 0.09%, as direct bytes did not take the room that pauses leave. Drawing idle rotors by lot left 2.8% of the 36%. A lead for each packet made a queue on a circuit that fits.
The tester guessed that packets go to busy members, and barring those changed nothing. The first guess here, that each relay gets the longest queue, was wrong too.

**Still open.** Up to 16 ToRs, pauses are not followed. With them, 48 groups of 8 to 32 ToRs were within 0.6 points of the packets' drops in the mean, and 15 of those had dropped nothing where packets drop over 2%.
But the eight ToRs of `test_trials.py` then had two steady states on one wiring, as in bug 3115: no drops while a trial watched, and 5 Gb/s for good after an outage. That was not traced. By packets, their first wiring drops 0.09%.

Two more gaps belong to bug 116. While a rotor is out, so that some pairs have no link, pauses are not followed. Above 128 ToRs they are followed only for sources that fill a twentieth of their links, and those drops were 0.5 to 1.5 times the packets'.

**A lead that did not hold.** Flows of a permutation were said to be slow at 129 ToRs, where the solver changes. On nine fabrics, with flows of 2 MB to 5 GB, their median was at most 5% later than at 128 ToRs, and up to 7% sooner.
On four fabrics, one with absent racks, it was 0.6 to 3.1% later than by packets, and 0.3 to 1.3% at 128.

**Cost.** More work for a solution in which a receiver's relays are nearly full. Rehearsals of such groups now drop, and `capacity` is lower for them.

**Test.** `tests/e2e/test_rotor_groups.py`. Three of its cases with drops showed the gaps above before the fix, and the fourth is a strict expected failure.
