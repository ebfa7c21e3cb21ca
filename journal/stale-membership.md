# Old disks and old memberships

## The problem

Restarted replicas resume by a unanimous election (`restart-distrust.md`), among the voters that the candidate's log names.
An old disk names old voters. Seed 984,040 grew {0, 1, 2} to five while 0 was down, then gave 1 and 2 old disks: two of five,
which the promise allows. The three elected a leader, and a committed entry was lost. The case had been known and written
down as an assumption, which no operator could have checked.

A candidate is refused by any voter with a newer log. So for each log that a disk could go back to, more of its voters must
have stored something newer than may lose their disks. Asking where that fails gave three more cases.

| Case | Disks lost | Shown by |
|---|---|---|
| The seed's | 2 of 5 | Seed 984,040 |
| The same, but 0 was removed while down, and comes back intact | 2 of 5 | `FORGET_THE_REMOVED` in the model |
| A fifth voter commits on {0, 1, 4}. Only two of the four know, and they go back | 2 of 5 | `COMMIT_WITHOUT_THE_FORMER`; with that safeguard taken out of the code, seed 30 reaches the state |
| Leader 0 appends the removal of 2 and is cut off. 1 and 2 go on, 1 is wiped, and {0, 1} are unanimous | 1 of 3 | A directed test, in which the old code lost an entry |

The last needs no growth and one disk. A million seeds had not found it.

## Options

| Option | Why it was or was not taken |
|---|---|
| Add no voter until every current one has stored the last change | The first idea. Closes only the first case, and a dead voter would have to be removed before its replacement is added |
| Count learners in a unanimous election | Might close the third, but a learner that never starts would stop a cluster from resuming. Not built |
| Ask every controller of the cluster file | Spares do not run, and silence looks like a partition. Not built |
| Treat a removal as a promise that the replica never returns | A machine that reboots breaks it |
| Joint changes, and a list of unaware voters in the log | Taken |

A joint change leaves more than half of the former voters knowing of it. A membership of n therefore withstands n / 2 lost
disks, rounded down, whatever happens later. That is enough to replace any replica, and to grow by one. Only to go further must
the rest have heard, so the log carries them, and the size of the smallest membership that they belong to. One set and one
number are coarser than a list of memberships, but bounded. The leader goes on sending to them, so the remedy is only to start one.

The second entry is needed because a restarted replica does not know what has committed, and every term opens with a
membership, so two in a row prove nothing.

It costs one more entry for each change of voters, and sometimes another when a slow replica catches up. For that round trip, a
power cut makes the cluster wait for the replica that was being removed.

## What cannot be had

If every voter of an earlier membership goes back to that time, their disks are those of that cluster after a power cut, and
it must resume. So after growing from three to seven, the first three may not all go back at once, though they are a minority.
Refusing to more than double would make the promise shorter to state. But growing never lowers the number of disks that may be
lost, so refusing would save no data, and a cluster that had once been down to two could never have five again.

## Checks

`spec/members.pml` holds over 4.3 million states for four changes among six replicas, and 8.2 million for five among five. Five
among six did not fit in 3 GB. It leaves out terms and trust, and `spec/restart.pml` leaves out changes, so only the seeded
tests run both together. The model's first assertion excused a small membership only if all of its voters had heard, and failed
on a cluster that had shrunk to one; the assumption as now stated came from that.

A real loss took about a million seeds to meet, so the simulation now checks the rule itself at each change. The two planted
bugs are caught by seeds 30 and 318.

The storms found two flaws in the first version, both a leader that looked settled though it was about to leave: one that
had removed itself was still listed as a voter, and one that was already removed put off stepping down to record who had heard.
After that, 200,000 storms passed.
