# 3075. A drain waited for a job's blocked move, beside a spine with room

**Found by** a model that tested the core.

**How it showed.** A heavy pair held the only port to which a job could move. Another spine then got room, and the drain went on waiting.

**Cause.** The spine was chosen once. A second search would have chosen it again, as the job's own unbuilt circuit hid the traffic in its way.

**Fix.** A new circuit that is still unbuilt after two seconds is placed again, about once a second, and its present place is priced like any other.

The same tester suspected that `pin --force` of such a circuit forced nothing. It was so: only the job's right to force was asked. Now the pin's is too, as `JobBesideTraffic.APinOfTheCircuitThatAMoveWaitsForCanBeForced` shows, which failed first.

**Cost.** Those searches, within the tenth of the leader's time that hopeless ones may take.

**Test.** `JobInItsOwnWay.AMoveThatTrafficHoldsUpTakesRoomThatComesLater`, seen to fail first.
