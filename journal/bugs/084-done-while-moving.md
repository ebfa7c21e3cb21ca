# 84. A disconnect or a pause ended `done` while a switch had yet to act

**Found by** a model that tested the clients and connectors, and one that tested the paths of traffic.

**How it showed.** A frozen device still forwarded a circuit whose disconnect was `done`. A pause was `done` while a frozen switch had stages waiting, and that moved eight ports when it woke.

**Cause.** A switch called a port settled once its ToR had let go, whatever the device did. A pause waited only for earlier stages to commit.

**Fix.** A switch finishes an epoch only when its device has shown the removals. A pause, and a schedule that pauses or cancels, waits until every switch in service has finished what it was given. A pause also waits for one that is
silent with moves left and its connection whole. A dead switch is named in the answer and not waited for: it holds no commands, and starts again from the committed wiring.

The first version only named the frozen switch. That met the script that first showed the bug, but not the promise.

**Cost.** A pause takes up to one move's time longer, and ends `committed` while such a switch stays frozen. A schedule does not wait for a frozen switch that it does not use, but names it.

**Test.** The two about a pause in `tests/sim/outcomes_test.cpp`.
