# Distrusting every restart

## The problem

Raft assumes that a disk never goes back. A restored backup or a replaced drive breaks that, and the replica cannot tell. In an
earlier probe etcd silently lost an acknowledged write when one member came back with an old disk while another was down. A
replica can forget three things: an entry that it acknowledged, a vote, and a term. The last lets a deposed leader commit.

## Options

| Option | Why it was or was not taken |
|---|---|
| Trust the disk | Spin finds two leaders in one term within 1,088 states. Planted in the code, it fails storm 20 |
| Distrust only an empty disk | An old disk looks like a sound one. Not built |
| Distrust every boot, and resume with a majority of whoever is there | Two leaders within 2,877 states |
| Distrust every boot, and resume only with every voter | Taken. Holds over 17.4 million states: 3 replicas, 3 terms, 3 entries, 3 restarts |
| Use the switches as witnesses | Not safe without a sync at the switches in every commit; see `resuming.md` |

## Why it is safe

A restarted replica R is trusted once it has stored an entry that a leader appended after hearing R's new incarnation, and
committed without R.

*Entries.* R then holds that leader's log, and so all that had committed.

*Votes and terms.* Suppose that R's forgotten vote helps to elect C in term t, even much later. C's majority and the one that
admitted R share some replica X other than R. If X voted first, the admitting leader's term is at least t, so R has the term
back, and it votes in no term whose leader it knows. If X stored the admission first, it refuses C, whose log dates from
before R's boot.

*Unanimity.* The winner's log has been compared with every other, so one surviving copy of a commit is enough, and its term
is above all that any replica remembers. Its voters are trusted once they have all stored its first entry, since nobody could
commit that without them (`resuming.md` says why it takes all).

One more rule came out of writing this argument down. A unanimous election must count only incarnations that were up before it
began, which the pre-vote establishes. Without it, C votes for L in term 1, C and R go on to term 2, R restarts empty, and then
R also votes for L in term 1. `spec/check` removes this and five other safeguards in turn, and each must fail.

## Departures from the first design

- **The entry does not carry the nonce.** The leader remembers which empty entry it appended for which incarnation, and
  tells that incarnation once it has committed. A nonce in the log could be compacted away before its owner read it, and a
  new leader simply starts the admission again.
- **Votes are not stored**, only terms. A restarted replica counts its stored term as voted in.
- **Known damage is kept apart from a possibly old disk.** Refusing to start was considered, but then a backup copied from a
  running replica could need an operator. Damage heals like an old disk, except that a cluster will not resume by itself when half
  of its voters know that they have lost data.
- **A forced resume removes the replicas that are gone**, in the winner's first entry. Otherwise one survivor of three could be
  elected and never commit. The operator's leave travels in vote replies, so the best surviving log wins whichever replica was asked.

## What it assumes, and costs

The first statement of the assumption was "a minority of the voters". With changes of membership that is too weak. Grow
{0, 1, 2} to five while 2 is cut off, then wipe 0 and 1: those three agree unanimously that they are a new cluster. For a time
the limit was simply extended to every membership that a replica could still believe in. `stale-membership.md` tells how the
leader came to enforce it, and `docs/internals/storage.md` has the full list.

With two of five dead, restarting a third stalled new schedules, where plain Raft would go on. Since `resuming.md`, that takes a
restart of its machine. In a cluster of two, any restart
needs an election. A rolling restart must wait for each replica to be trusted, which takes a few round trips and syncs once it has
caught up.

## The other model

`spec/handshake.pml` was written from the switch and ToR code, and found a flaw in it. After a host had restarted and its new
session had lapsed, a duplicate of the *old* incarnation's request reopened the old session, and a delayed frame was admitted onto
a port that had moved. A switch now remembers the newest session of each incarnation. The variant `REOPEN_AFTER_ANOTHER_BOOT`
keeps the counterexample.
