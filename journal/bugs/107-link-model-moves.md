# 107. The link model lost or kept too much when it moved

**Found by** a model that tested the data path.

**How it showed.** Restarting or draining spine 0 made flows twice as fast. Undraining it after an overload dropped much of a later light replay.

**Cause.** Hosts restated their rates to a new model, but not their flows. A model that came back kept a host's old rates until the time of its new report, and so played
200 ms of them.

**Fix.** A host restates what is left of every flow, and the model forgets that host's backlogs. After a gap, the old rates end where the host's last report did. Ending
the rates alone still dropped 54 MB, from the old backlogs.

**Cost.** A restating report lists the flows under way.

**Tests.** `FlowsUnderWayStillPayForRelaysWhenTheLinkModelMoves` and `ALinkModelThatReturnsChargesNoOldOverload` in `tests/data_plane/budgets_test.cpp`.
