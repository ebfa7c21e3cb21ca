# 3121. Trials did not see the queue of a card beneath a static interface

**Found by** a model that tested the connectors.

**How it showed.** With a bridge or a macvlan listed over the card, an unforced drain was called safe, and 15% dropped from then on.

**Cause.** The driver read only the queues of the listed interfaces, and such a one has none. Lending, backlogs and the draining of a stacked circuit interface were as blind.

**Fix.** Each interface stands for all the queues on its way out. Nothing says which card a tunnel uses, so with a tunnel the drops of every interface count.

**Cost.** Drops towards the servers can hold up a drain, if they are on a listed bridge or the ToR has a tunnel.

**Tests.** `LinuxDriverTest.SeesTheQueuesOfTheCardsBeneathItsInterfaces`. `ShowsWhatItsQueuesDropOnEveryPath` is the first test of the count at all.
Each was seen to fail without the fix.

## What that left of a stacked circuit interface

**Found by** reading, and then reproduced. The search for queues stopped at a tunnel, such as VXLAN or MACsec, and at an interface whose card is in another network namespace. Such a circuit was released about a millisecond after it was stopped, with frames still in its card's queue. They would meet a dark link. A macvlan over a card of the same namespace was sound.

**Fix.** The search goes on beneath a tunnel that names its card. Where the card cannot be read, the release waits an eighth of a lease, which is what promise 1 gives the queue of a dead agent.
Waiting for every queue of the machine was not chosen: a busy one is never idle.

**Cost.** Moves from such an interface take that much longer, 25 ms at a lease of 200.

**Tests.** `DrainsTheCardBeneathACircuitInterfaceThatIsATunnel` and `GivesACardThatItCannotSeeAnEighthOfALeaseToDrain`. Both were seen to fail first.
