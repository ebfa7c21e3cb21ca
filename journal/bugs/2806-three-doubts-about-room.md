# 2806. Three doubts about room

**Found by** reading the files of bugs 427, 903 and 349.

| Doubt | What came of it |
|---|---|
| With the collectors down, a schedule went by the last report | Real: a pair that was idle then kept only one circuit. A step now takes such a circuit only if the schedule has given the pair a newer one. Others wait for reports, or for `--force` |
| A drain cancelled a dark circuit that was to relay | Real, as only the circuit's own traffic was asked about. It is now left to light, and then goes by the rule for lit ones |
| An overdue move evicts a loaded circuit that has no room | Left as it is. `Room::admits` allows it only while the pair that gains overflows, or the paths do without the move. Something drops either way, and the heavier pair gets the port. The policy can undo it |

**Tests.** `Peaks.AStepLeavesAnUnheardPairAllOfItsCircuits` and `Peaks.ADrainLetsACircuitLightThatIsNeededAsARelay`, which failed before.
