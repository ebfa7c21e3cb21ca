# 190. Bytes for a paused host counted as both dropped and delivered

**Found by** a model that tested the data path.

**How it showed.** A host was stopped for 1.6 s under streams. 93 GB never arrived, and the metrics counted 244 GB dropped.

**Cause.** After a lease of silence, spines write off what a host has not confirmed. The woken host then read those frames from its sockets, and delivered them.

**Fix.** A host that finds that it has sent nothing for a lease ignores the messages that a spine sent before it woke. The spine's next message shows them as lost, and says that they
have been counted. The same run now loses 246 GB and counts 248. Taking the write-off back was rejected, as a counter must not fall.

**Cost.** An emulated host that is paused for over a lease now loses what was sent to it, as `link_lost`, and flows among those bytes stay unfinished. If the spines were stopped with it, that is the
few frames that were on their way. A paused switch still passes on what hosts have written off.

**Test.** `HostsEnd.DoesNotDeliverWhatASpineWroteOffDuringItsPause`, and the tester's live script. `StillPassesOnWhatAHostWroteOffDuringItsPause` shows the switch's case, and is expected to fail.
