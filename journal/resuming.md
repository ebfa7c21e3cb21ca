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
So a witness has to know of a commit before it counts, and then it is one more replica. Spin finds a failure of this design in 60,772 states.

## The memo

It holds the term and the last entry that are on the disk, and is written before any message that rests on them. A disk that has both has
forgotten no vote and no acknowledgement, which is all that plain Raft asks. It costs one write to memory for each sync.

`spec/restart.pml` holds over 15.8 million states with three terms, and 8.8 million with three restarts. It fails without each of these:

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

**What is left.** A replica that moves to another machine leaves its memo behind. If it later goes back to that machine and that disk,
with no reboot there, and finds no leader, it trusts an old disk. Recording each replica's machine in the log would close that, except
for one that joins in a unanimous election, which is trusted before a majority has the record. That needed a rule of its own, so the
manual states the assumption instead.

## Measured

Live, five replicas with default timeouts, on a machine with a load average near 50. From starting the process to a committed command, five times each:

| Case | Before | Now |
|---|---|---|
| Two dead, and a third killed and started | Never | 0.22 to 0.27 s |
| Two dead, and the other three killed and started | Never | 0.27 to 0.28 s |
