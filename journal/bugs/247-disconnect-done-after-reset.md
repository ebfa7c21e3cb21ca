# 247. A disconnect ended `done` after one reset connection

**Found by** a model that reviewed the fixes, as a lead. It repeated in a whole cluster in virtual time.

**How it showed.** The leader's connection to a switch was reset, and was back 50 ms later. A disconnect in between ended `done`, and said that the switch was down. The circuit was still lit, and its ToR could send.

**Cause.** A broken connection made the leader forget when it had last heard the switch. So the switch was down at once, and requests do not wait for a switch that is down.

**Fix.** It takes no circuits from that moment, as before, but is down only after `quiet_after_ms` without a word. A connection is dialled again after 10 ms.

**Cost.** A disconnect or drain just after a switch dies takes up to `quiet_after_ms` longer.

**Test.** `Links.ADisconnectWaitsOutAConnectionThatIsReset`.
