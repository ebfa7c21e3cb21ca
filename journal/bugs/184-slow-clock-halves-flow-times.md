# 184. A slow clock let flows overfill their receiver

**Found by** a model that tested the rehearsal commands.

**How it showed.** With one host's clock 200 ms behind, an incast finished in half the time that the receiver's links need.

**Cause.** A receiver took a source's clock to agree with its own if the note was under 400 ms old, so it served that host's flows 200 ms before the others.

**Fix.** Messages from a spine carry its time, and a host keeps its offset to each spine by the quickest of them. A note carries its source's offset to the spine that it takes, and the receiver subtracts it from its own.
Notes themselves wait too long in batches to tell a clock by. The live run now gives 100%.

**Cost.** Eight bytes a message and a note. The time series still shifts that host's bytes by its clock's error.

**Test.** `Budgets.FlowsShareAReceiverThoughTheirClocksDisagree`. It gives the hosts their offsets; measuring them was checked only by the live script.
