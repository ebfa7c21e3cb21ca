# 190. Bytes for a paused host or switch counted as both dropped and delivered

**Found by** a model that tested the data path.

**How it showed.** A host was stopped for 1.6 s under streams. 93 GB never arrived, and the metrics counted 244 GB dropped.

**Cause.** After a lease of silence, spines write off what a host has not confirmed. The woken host then read those frames from its sockets, and delivered them.

**Fix.** A host that finds that it has sent nothing for a lease ignores the messages that a spine sent before it woke. The spine's next message shows them as lost, and says that they
have been counted. The same run now loses 246 GB and counts 248. Taking the write-off back was rejected, as a counter must not fall.

A switch now does the same, and also drops the frames that it held. It shows those itself only if their host turns out to have written nothing off, as when both were stopped.
A spine is silent to a host whose link it has closed, so only silence on an open link counts as a pause. Live, with a switch stopped for 1.6 s:

| Stopped | Never arrived, and counted, before | After |
|---|---|---|
| A rotor spine | 0 and 0.74 GB | 0.84 and 0.84 |
| A demand-aware spine | 0 and 13.38 | 14.59 and 14.59 |
| All switches and hosts | 0.22 and 0.22 | 3.94 and 3.94 |

**Cost.** An emulated host or switch that is paused for over a lease now loses what was sent to it, as `link_lost`, and flows among those bytes stay unfinished. If its peers were stopped with it, that is the
frames that were on their way. What a switch had passed on and not yet confirmed is still written off, as when it dies.

**Test.** `HostsEnd.DoesNotDeliverWhatASpineWroteOffDuringItsPause`, and the tester's live script. The two `PausedSpine` tests hold the switch's case.
