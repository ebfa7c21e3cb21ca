# Founding a log once, and telling logs apart

## The problem

Testers split a cluster by replacing its first three replicas as the manual says (bug 3), and erased writes with a folder from before a
restore (bug 4). Every model had passed, as each began with one log already in place.

## Who may found

| Option | Verdict |
|---|---|
| Empty replicas first ask every controller of the file | Silence looks like a spare, and the true voters may be the slow ones after a power cut |
| A command, such as `cluster wait` | Safe. But most of the testers' scripts start the shares and poll `status`, and so will operators with systemd. They would wait for ever |
| A mark in the cluster's folder | A share that is copied again brings it back |
| The switches, which now keep their last leader on disk | On one machine their files go with the replicas'. A volume that failed to mount would give a healthy, empty cluster |
| The mark and every demand-aware switch | Taken. `NO_WITNESS` fails in the model. So does `ONE_WITNESS`, as the founders' machines often hold switches too |

Each replica spends its own mark (bug 226), and no copy renews it (bugs 303 and 304). What remains needs all the founders to lose their shares and data, and get marked shares, while every switch has lost its folder and heard no true leader since.
Even then the logs are never mixed. Any later founding is a forced resume, so it needed no new request, and its generation already outranks
switches, devices and old disks.

## The identity

`generations.md` turned down a random id, since an entry that names the log may never commit, and nobody could say which of two logs is the
stranger. Both have an answer now.

- The name is in each membership, but a replica calls it *settled* only once a leader has said that it committed. That is stored in the same record
  as the first payload. Logs with unsettled names are compared as before, so a founding that fails halfway needs no operator.
- Between settled names, the log that an operator forced last prevails. If neither was forced, they stay strangers.

At first "last" meant the later generation, and the model agreed, since its new log always outranks the old. The script that first showed bug 4
then failed in some runs. It deletes the switches' folders too, so nothing could tell the new log how far the old one had counted, and both were
in their first forced generation, ordered by random bits. Where the old one was higher, its single disk could have stopped the new leader. Only a
clock survives the loss of every disk. So a forced resume is dated, later than any date that a replica or switch reports, which makes a wrong
clock harmless while one of them remembers. The generations of a log that gives way are ignored.

The fault simulation then found a way round that, at seed 1227: an empty replica took the old log's generation from a trial election, and passed
it to the new log's voters, who stopped. An empty replica now takes no generation from a trial.

An id derived from the cluster's would have suited logs of earlier releases, but would give the logs from before and after a restore by 0.5.0
the same name. So the first leader draws one, and the memo's version was raised to make that election unanimous. Then any unnamed log that turns
up later is an old disk, and can be replaced whole.

## What the loser does

| Option | Verdict |
|---|---|
| Stop, and ask for its folder to be moved | The manual promises that an old disk mends itself |
| Empty itself on any message of the winner | A mistaken `force-resume` would destroy the only copy. After an upgrade that was undone, one old folder would empty the two good ones |
| Vote as an empty disk, and start over only for an elected leader, keeping a copy | Taken |

## Replaced voters

A replica that was removed may hold anything, as the promise counts only voters. Two of those and one voter's old disk are all the voters of the
first membership, with the right identity. `stale-membership.md` had found no way for disks to tell. The switches can: each keeps the count of
changes of voters, which only rises along a true log. Without that the model fails after 1,015 states (`ANY_VOTERS`).

The first model also had a variant without the rule that most voters must have a log. It held, since there every switch answers, and the count
alone is enough. The rule stays: it keeps such a leader from being elected at all, and asks before a majority's loss is accepted.

`spec/founding.pml` holds over 112,988 states. With three writes, `ANY_LOG` held too: it takes a fourth to show the mixture.

A replica that a forced resume had given up used to stop when it was added again, and ask to be emptied. At seed 2979 the leader that was given up
still ran, and refilled the empty folder before the true one could, every time. Such a replica now starts over by itself, and keeps the new term.

At seed 3107 a leader of replaced voters held the loyalty of the one true voter that it shared, so the others never had a unanimous election. A
candidate that shows a later committed change of voters now ends that loyalty.
