# Resuming with a majority

## The problem

Every boot is distrusted (`restart-distrust.md`). So with two of five replicas dead, restarting a third stopped all planning, and
four sound replicas refused to work after a power cut. Something outside the disk has to say that the disk is not old.

## Options

| Option | Crashes and upgrades | Power cuts | Verdict |
|---|---|---|---|
| A memo in the machine's memory | Yes | No | Taken |
| A mark in the data folder, written at a clean stop | No | No | A backup holds the mark too |
| The switches remember the newest commit | Yes | Only if they keep power | Unsafe: `WITNESSES` fails |
| The same on their disks, written in the background | Yes | Yes | Unsafe, by the same counterexample |
| The same, synced before each commit counts | Yes | Yes | Not built. Nine more syncs and a round trip in every commit, and no commits without most switches. On one machine their files are in the same backup |
| Commit on four of five | No | With one missing | Not built. With two dead, nothing could commit |

## Why a power cut still waits for everyone

Take three replicas, and switches that learn of each commit after it has happened. A and B commit an entry. Before the switches have
stored that, the power goes. A stays down, and B comes back with a copy of its disk from just before the entry. B and C are as
new as anything the switches know of, so they elect a leader, and the entry is lost with one old disk of three. Five replicas
lose it with one down and two old. From where B and C stand, this is the same as a power cut in which nothing was committed or restored.
So a witness has to know of a commit before it counts, and then it is one more replica. Spin finds a failure of this design in 61,047 states.

## The memo

It holds the term and the last entry that are on the disk, and is written before any message that rests on them. A disk that has both has
forgotten no vote and no acknowledgement, which is all that plain Raft asks. It costs one write to memory for each sync.

`spec/restart.pml` holds over 16.6 million states with three terms, and 10.9 million with three restarts. It fails without each of these:

| Safeguard | Variant | Without it |
|---|---|---|
| The memo names the last entry | `MEMO_WITHOUT_THE_LOG` | An acknowledgement is forgotten |
| And the term | `MEMO_WITHOUT_THE_TERM` | A vote is cast twice |
| A boot whose disk is in doubt leaves none | `MEMO_OF_AN_UNTRUSTED_BOOT` | Two restarts make an old disk look sound |
| It cannot go back with the disk | `TRUST_THE_DISK` | Both |

**A replica looks for a leader first.** Trusting the memo at boot would be as safe in the model, and about 0.2 s quicker. But after a
forced resume, two replicas that were given up could come back, form a majority of their old membership, and overrule the survivor.
So a replica trusts itself only after three timeouts in which no voter reports a leader. While there is one, it is admitted as before.

**The memo is named after the cluster's authority and the replica,** not after the folder or the port. Otherwise a folder restored
to an earlier place would find the memo that it had left there.

## A memo left on another machine

A replica that moves leaves its memo behind. If it goes back to that machine and that disk, and finds no leader, the memo vouches for an
old disk. With three replicas, one such return lost a commit (`memo_test.cpp`); 0.3.0 would have waited.

| Option | Verdict |
|---|---|
| State it as an assumption | Less safe than 0.3.0 |
| Let memos expire | A replica without one would have to wait as long before it is trusted, and a late restart could not resume |
| Name the machine in the log | Needs an identity for machines, users and containers, and a return to the same one looks current |
| Name a random lineage, or the incarnation | A late reply from the old boot would make the leader name it again, and revive its memo |
| Name the index of the admitting entry | Taken. It only rises, and a late reply costs one more admission |

A boot with a current memo keeps its lineage. Otherwise, with two of five dead, a leader about to step down would append an entry for
the restarted third that voids its memo and can never commit.

**Why someone knows.** Take any majority, and the first of its members to have been admitted elsewhere. That entry committed without it, so
another member stored it. A memo vouches only for the last disk of its lineage, so that member still has the entry, and the
winner's log must too. The first guess was that two of five could both go back past each other's move, and that the rule could
not be complete. The later mover's old disk holds the earlier one's entry.

**Unanimous elections.** Their voters used to be trusted on storing the first entry, perhaps before the others had it. Now it commits once
every voter has stored it, in the boot that voted, and only then are they and the leader trusted. So trust always follows a commit. It costs one
round trip, and a voter that dies in that moment is waited for, as one that died a moment sooner would be.

With `MOVES`, the model holds over 6.7 million states. With three terms or three restarts as well, it ran out of 8 GB after 68 million, with no failure.

| Safeguard | Variant | Without it |
|---|---|---|
| A candidate checks its voters' lineage, and its own | `ANY_LINEAGE_VOTES` | Two leaders in a term |
| A leader checks its followers' | `ANY_LINEAGE_ACKS` | Two commits disagree |
| Every voter stores a unanimous election's entry | `A_MAJORITY_FOUNDS` | A commit is lost |

With three replicas, the last rule also hides the loss of an older one, that a voter be up since before the election began. So
`ANY_INCARNATION_VOTES` is checked without it. The older rule stays, as it is what makes the lost disks of one election simultaneous.

## A majority that a forced resume gave up

Replicas 1 and 2 of three are killed, and later started where they reach nothing else. In one history, replica 0 is dead. In the other, an operator
forced it to go on alone. A forced resume needs no word from 1 and 2, so their disks, memos and messages are the same in both. They
are meant to resume in the first, so they do in the second. 0.3.0 escaped only by never resuming, and not if they were merely cut off or paused.

The switches could tell the two apart only if a forced resume waited until most of them had stored it, and every resume by memo waited for most
of them. They have no disks, so a restart of theirs would forget it. Tokens do not help: both sides pick the next term.

So the news must come from the operator. `force-resume` marks the replicas `spare`, and a spare ignores its memo, which is the rule of 0.3.0.
Where they share the cluster file, that is all. Elsewhere, the command names the file, and the machines to copy it to.

## Measured

Live, five replicas with default timeouts, on a machine with a load average near 50. From starting the process to a committed command, five times each:

| Case | Before | Now |
|---|---|---|
| Two dead, and a third killed and started | Never | 0.22 to 0.27 s |
| Two dead, and the other three killed and started | Never | 0.27 to 0.28 s |

## A leader that could never commit

The first entry after a unanimous election waits for the very boots that voted. In two of about 100,000 seeds of the fault simulation, one of
those voters restarted before storing it, and came back trusted by its memo. The leader heard it, so it kept its term, and waited for ever.
It now steps down unless each awaited voter is heard in the boot that voted.

## Memos that vanished

Three replicas came back on whole disks and found no memos, so a majority waited for the rest. A starting replica deleted every memo whose data folder it could not
find, and one in a chroot that shared `/dev/shm` found nobody's. A memo is now locked while its replica runs, and deleted only if it is unlocked and an hour old.
