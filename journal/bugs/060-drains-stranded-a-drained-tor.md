# 60. Drains could strand a drained ToR

**Found by** a model that tested the operator's tools.

**How it showed.** On a ring, ToR 2 was drained and then both of its neighbours. All three were called safe. With the neighbours off, ToR 2 ran and reached nobody.

**Cause.** The check counted pairs twice: with the drained ToRs down, and with none of them drained. Neither asks whether a drained ToR has a path through ToRs that are not.

**Fix.** One count, in which a drained ToR sends and receives but relays nothing.

**Cost.** The last of such drains is refused, even if the ToR in the middle is already off: the leader cannot know that it stays off.

**Tests.** `Drains.ADrainedToRMustKeepAPathOfItsOwn`, `Topology.CountsThemSoWithDrainsAndBrokenLinksToo`.
