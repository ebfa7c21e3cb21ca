# 3121. Trials did not see the queue of a card beneath a static interface

**Found by** a model that tested the connectors.

**How it showed.** With a bridge or a macvlan listed over the card, an unforced drain was called safe, and 15% dropped from then on.

**Cause.** The driver read only the queues of the listed interfaces, and such a one has none. Lending, backlogs and the draining of a stacked circuit interface were as blind.

**Fix.** Each interface stands for all the queues on its way out. Nothing says which card a tunnel uses, so with a tunnel the drops of every interface count.

**Cost.** Drops towards the servers can hold up a drain, if they are on a listed bridge or the ToR has a tunnel.

**Tests.** `LinuxDriverTest.SeesTheQueuesOfTheCardsBeneathItsInterfaces`. `ShowsWhatItsQueuesDropOnEveryPath` is the first test of the count at all.
Each was seen to fail without the fix.
