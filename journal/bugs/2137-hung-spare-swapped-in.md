# 2137. A former voter whose disk had hung was swapped in

**Found by** a model that tested the core.

**How it showed.** A sound spare idled, and the loss of one more voter stopped the controller.

**Cause.** The former voter had stored the last change of members, which was all that a swap asked for.

**Fix.** Once a spare answers its call, the leader appends an entry that it must store. One whose disk stalls loses its turn.

**Cost.** One entry for each spare that is tried.

**Tests.** `AFormerVoterWhoseDiskHasHungSinceIsPassedOver` in `tests/sim/spares_test.cpp`.
