# 2818. Replicas that were given up undid a drain at the hosts, and answer reads

**Found by** a model that read `../generations.md` and `../drains.md`. Both parts were reproduced on the simulated cluster. They need every member to have been given up, to return, and to reach no switch.

## The drain: fixed

**How it showed.** While the true leader was down, the hosts dropped a drain that had been `done`.

**Cause.** A leader gives orders while the switches are silent, if every member follows it. A host takes earlier orders from a leader that insists, since its own may be of a lost log.

**Fix.** Orders now say whether the switches confirm their leader. Unconfirmed ones never replace later ones, and end no drain of another generation. A collector prefers a confirmed leader whatever the terms. `spec/orders.pml` holds, and fails without either rule of the host.

**Not taken.** Giving no orders without the switches. A host that had lost its folder would then learn no drains while half of them were off.

**Cost.** After a forced resume, a host that missed an undrain keeps the drain until the switches answer.

**Tests.** `AllGivenUp.TheyUndoNoDrainAtTheHosts`, seen to fail first. `KeptOrders.ALeaderThatNoSwitchConfirms...` needs the new field, so it was not.

## The reads: fixed beside a collector that heard the successor

Each update from a collector names the generation of the last leader that the switches confirmed. A leader that hears of a later one than its own reads nothing without the switches.
The hosts' kept orders would outlast a collector's restart. But they may be of a resume that was never accepted, and would then stop the true leader's reads for good.

**Cost.** Four bytes in each update.

**Test.** `AllGivenUp.TheyAnswerNoReadBesideACollector...`, which was the expected failure.

## What is left: no fix keeps promise 4

Promise 4 says that reads go on without the switches if every replica follows the leader. Replicas that were all given up, and reach only each other, have the same disks and messages as a sound cluster whose other processes are off.
So any rule answers both or neither. For the same reason, a host that has lost its folder takes their orders. `AllGivenUp.TheyAnswerNoRead` is the expected failure.
