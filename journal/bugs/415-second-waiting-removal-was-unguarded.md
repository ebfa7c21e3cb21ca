# 415. While one removal was withheld, the next took a pair's only lit circuit

**Found by** a model that tested the fix of [323](323-later-steps-overtook-a-held-step.md).

**How it showed.** One removal was withheld for a dead switch. The next schedule moved another pair, and its removal waited for traffic. The switch of that replacement died too, and the removal went when the traffic ended.

**Cause.** One flag withheld the whole target, and the planner was replaced only when the flag changed. Steps that started while it was set went straight to the planner, and stayed there.

**Fix.** `RemovalGuard` names the ports to withhold. A planner gets the rest of the target, and is replaced whenever that list changes, or a step names one of its ports.

Withholding every later step too would be simpler, but an operator could then not work around the dead switch.

**Cost.** A new planner for each change of the list.

**Tests.** `StepsOfTwoSchedules.EachIsWithheldForItsOwnCircuits` and `ARepeatedRemovalCountsOnTheLaterOnesCircuits`.
