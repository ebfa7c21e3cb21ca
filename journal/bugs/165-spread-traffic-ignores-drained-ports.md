# 165. Above 128 ToRs, spread traffic passed through drained ports

**Found by** a model that tested the rehearsal commands.

**How it showed.** A ToR with 560 Gb/s of ports left received 2,000 Gb/s of rows to `*`, and nothing was dropped.

**Cause.** Receivers trusted the senders to keep spread traffic within the rotors, and the link model for large fabrics does that only in the mean.

**Fix.** Each ToR has one more book, for all its downlinks together, and spread bytes are charged to it. Above 128 ToRs what does not fit is dropped there, less what the link model has found.
Up to 128 ToRs the sources already hold back the excess, so dropping it again would double it. There `worst_tors` still lays those drops at the sources.

**Cost.** With the other changes of that day, rehearsals of `drift` and `squeeze` at 4,096 ToRs took 7 to 28% more processor time, on a loaded machine.

**Test.** `Budgets.SpreadTrafficDoesNotPassAReceiversDrainedPorts`. The tester's script now finds 35.4 GB dropped of the 36 that do not fit.
