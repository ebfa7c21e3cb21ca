# 3015. With over 64 drains, one that waited held up others

**Found by** a model that tested the core.

**How it showed.** Beside 63 absent racks and a waiting drain, the drain of an idle ToR never ended.

**Cause.** A host named the drains in use by one bit each, which every 64th shared.

**Fix.** Each drain has a bit of its own.

**Cost.** Up to 512 bytes in a host's report while drains are in use.

**Tests.** `ManyDrains.OneThatWaitsHoldsUpNoneOfEightyOthers`.
