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
| The same, but 0 was removed while down, and comes back intact | 2 of 5 | `FORGET_THE_REMOVED` in the model, with `OLD_FILES` |
| A fifth voter commits on {0, 1, 4}. Only two of the four know, and they go back | 2 of 5 | `COMMIT_WITHOUT_THE_FORMER`; with that safeguard taken out of the code, seed 30 reaches the state |
| Leader 0 appends the removal of 2 and is cut off. 1 and 2 go on, 1 is wiped, and {0, 1} are unanimous | 1 of 3 | A directed test, in which the old code lost an entry |

The last needs no growth and one disk. A million seeds had not found it.

## Options

| Option | Why it was or was not taken |
|---|---|
| Add no voter until every current one has stored the last change | The first idea. Closes only the first case, and a dead voter would have to be removed before its replacement is added |
| Count learners in a unanimous election | Might close the third, but a learner that never starts would stop a cluster from resuming. Not built |
| Ask every controller of the cluster file | Spares do not run, and silence looks like a partition. Not built at first; see below |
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

## What the disks cannot tell

If every voter of an earlier membership goes back to that time, as the first one of three or the first three of seven, their
disks are those of that cluster after a power cut. Nothing in them tells the two apart.

0.3.0 asked the cluster file. Controllers that it did not call `spare`, and that a candidate's log did not name, could hold
up a unanimous election. The model proved that safe on one assumption: that the file never goes back with the disks. An ordinary
restore breaks it. One replica was grown to three, and started alone from a backup of its whole folder. It elected itself, acknowledged
pins, and lost them when the others returned. The rule had also needed a file watcher, a list in every message, two status fields
and careful edits by three commands. **The wrong guess** was that operators would treat two files in one folder differently.

| Option | Why it was or was not taken |
|---|---|
| Switches as witnesses, in memory | The failing case stops them too |
| Switches as witnesses, on disk | On one machine their files are in the same backup. It moves the assumption and does not remove it |
| Ask every controller of the file, spare or not | A lone replica with the default two spares could never resume, and an old file may list fewer |
| A lone replica never resumes without an operator | Its first boot and a wiped disk look alike, so it would not even start |
| Refuse to more than double, counting every membership | Safe, but five replicas forced down to one could never be three again, and that is the usual end of a disaster |
| The same, but one or two voters in a larger cluster do not count, and do not resume alone | Taken. One byte in the membership |
| A clone with new credentials, to go further | Taken. It also rests on a copied file, but fails the other way: with the old one, a replica reaches nobody |

The price is a stop to go from one replica to three. The clone rewrites every membership in the log. Appending a new one
would have left a prefix that names the lone voter, and a wiped replica passes through every prefix as it catches up.

The limit of twice the fewest voters still let one replica grow to two, and that was a mistake. The first replica could be restored
from a backup, elect itself, and acknowledge writes that the second then undid. So a cluster that began with one replica does not
grow at all. The other choice was to allow two and warn, which leaves a lost write behind an ordinary restore.

Three more holes showed as soon as the model lost the file's help. All need a spell with one or two voters.

| Counterexample | Rule | Variant that keeps it |
|---|---|---|
| A removed replica stored its removal, but not the entry that ends the change. It still votes under the first, with two old disks | It is unaware until it stores the second | `THE_REMOVED_NEED_ONLY_THE_CHANGE` |
| Two shrink to one, so only one of the two stored the end | An unaware voter's membership counts only those that stayed | `COUNT_THE_REMOVED_AS_DECIDING` |
| A lone voter's addition of a second is abandoned, but the second keeps the entry, and the pair looks large enough | Only the voters before a change count toward the fewest | `COUNT_A_VOTER_BEING_ADDED` |

One thing cannot be mended. A backup that 0.3.0 made of a lone replica, with its cluster file, is byte for byte a cluster that has to
open. So a cluster that 0.3.0 more than doubled is told to clone itself. Until then it is as safe as it was: a log without
the new byte does not resume alone if the file starts more than twice its voters.

## Checks

`spec/members.pml` holds over 8.0 million states for four changes among seven replicas, and as many for six changes from two
voters. The model first tracked every earlier log at once, and five changes among six did not fit in 3 GB; picking one
log in each run shrank a state to 28 bytes. It leaves out terms and trust, and `spec/restart.pml` leaves out changes, so only the
seeded tests run both together.

A real loss took about a million seeds to meet, so the simulation checks the rule itself at each change. Every fourth seed has
a second trial, in which the operator keeps trying to more than double the cluster, and earlier voters are sent back.

The storms found two flaws in the first version, both a leader that looked settled though it was about to leave: one that
had removed itself was still listed as a voter, and one that was already removed put off stepping down to record who had heard.
