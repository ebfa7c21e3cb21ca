# 211. One broken link put drained spines back in use

**Found by** a model that tested the fixes for drains.

**How it showed.** With one link broken between a static spine and a host, the drain of another static spine never ended, though no pair needed it.

**Cause.** A host took a spine that it did not hear to be down for everybody, found pairs that the drains would then cut off, and ignored the drains. A frame with no route also tried drained parts before the unheard spine.

**Fix.** Hosts tell the spines which spines they cannot use, and each spine answers with those that none of its hosts can. A spine that another host uses counts as one broken link. Frames try an unheard spine before drained parts.

Always taking the hopeful view needs no new field, but would leave a drain safe beside a spine that is really dead.

**Cost.** One list, usually empty, in each message between a host and an emulated spine. After a spine dies, drains stop being safe a few heartbeats later than before. Frames with no other route use them meanwhile.

**Test.** `DrainsOfStaticSpines.ABrokenLinkPutsNoneBackInUse`. `ADeadSpineDoesIfPairsHaveNoOtherPath` guards the other side.

**What failed.** Sending each change of the list at once added messages, which moved a circuit by 6 us in `IdleTimeTest`. The list now rides on the messages that are sent anyway.
