# 2815. A growth could not be withdrawn, and a replica on a very slow link never caught up

**Found by** a model that read bugs 233 and 289.

## The growth

**Cause.** The log stays ready for every size that it has acknowledged, so that a later `fabric apply` cannot strand a restart. Drains must fit those sizes, so a mistaken one held them up for good.

**Fix.** `fabric apply --cancel-growth` drops them, and each refusal names it. It cannot be the default, for the reason above. The entry already lists the sizes that remain, so no format changes.
A restore of an earlier backup brings such a size back, and says so.

**Test.** `Growing.AGrowthThatWasWithdrawn...`. It needs the new field, so it was not seen to fail.

## The slow link

**How it showed.** At 500 and 250 kbit/s, seven of eight cases had no leader after twice the time that the backlog takes.

**Cause.** One message of 32 KiB took longer than a leader bears silence, so each leader stepped down, and the next sent it again.

**Fix.** A leader that has yet to commit, and is sending a backlog to a follower that has answered it, waits 256 heartbeats longer. So many heartbeats have more bytes than that message, so a slower link cannot carry even an idle cluster.
Bug 233 rejected a longer wait because a leader that is cut off would hold its followers. One that has committed anything still steps down as fast as before.

**Not taken.** Smaller entries would cost every large stage more messages.

**Cost.** A leader that loses its majority in just that state steps down 1.3 s later, by default.

**Test.** Those cases, in `tests/consensus/slow_link_test.cpp`.
