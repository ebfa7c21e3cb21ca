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

Two cases were left, and for a time were written down as limits. If every voter of an earlier membership goes back to that
time, as the first one of three or the first three of seven, their disks are those of that cluster after a power cut. And 0.1.0
kept no list of the unaware, so a replica that it removed while down makes up the number with two old disks.

Nothing in the data folders tells these from a cluster that must resume. The cluster file does: it is kept elsewhere, and already
said which controllers are not spare. Call those of them outside a candidate's electorate its outsiders.

| Option | Why it was or was not taken |
|---|---|
| Refuse to more than double | Saves no data, and a cluster that had once been down to two could never have five again |
| Ask the switches | They may be cut off too, and a restarted one remembers nothing |
| Need every outsider | One dead replica that was replaced, but not marked spare, would stop a resume |
| Count spares too, so that the file never has to change | One replica with the default two spares could not resume |
| Let fewer outsiders hold out than there are voters | The first proposal. Closes the first case, but not five with two replaced by 0.1.0 and grown to seven: four are silent, and three disks lose the commit |
| Let half as many hold out as there are voters, rounded up, and fewer than all | Taken. Three voters still resume with two dead outsiders |
| Also let any outsider that answers veto | Adds nothing to the sum below, and one log that a forced resume gave up could block for ever |

Let the earlier electorate have n voters. Even under 0.1.0, at least n / 2 of them, rounded up, stored its end, and all of those
must have lost it. They are a minority, so more current voters than that are sound, and those hold out. The exception is the first
replica that was added, which may not know that it votes. But growth that goes on without it has had all n store the end, and then
at least n others hold out. Hence both limits.

The first version had outsiders vote as voters do, and storm 891 never converged. A sole voter had sent an entry to its learner and
died before its own sync, so the learner refused it for ever. An outsider now objects only if its newer log also proves a voter that
the candidate lacks, and it casts no vote, so it cannot split one. It is asked in the election as well as the pre-vote, since a
pre-vote's answer may be from before the growth.

The rule is only as good as the file, and the manual had two ways to add a replica: by hand with no edit, or by editing one
machine's copy. Now every message carries its sender's list, a learner is promoted only once every running voter lists it, and
controllers reread the file. `replica add` edits the copy that it is given, which keeps both ways working on one machine. Demanding
the edit only for growth past double would have spared most clusters, but needs the fewest voters ever in the stored format.

What remains is that the file must not go back with the disks on every one of the earlier voters. The price is that three replicas
shrunk or forced to one do not resume until the other two are started or marked spare.

The list of the unaware is still needed: three grown to five have only two outsiders. Keeping *removed* replicas on it is not,
within the model's bounds. It stays, as it keeps a cluster that has not doubled safe whatever its file says.

## Checks

`spec/members.pml` holds over 10.5 million states for four changes among seven replicas, 4.9 million for six changes from one
voter, and 10.5 million for four that begin under 0.1.0. Each of the three starts fails if outsiders are ignored, and the last also if
one more may hold out. The model first tracked every earlier log at once, and five changes among six did not fit in 3 GB; picking one
log in each run shrank a state to 28 bytes. It leaves out terms and trust, and `spec/restart.pml` leaves out changes, so only the
seeded tests run both together.

A real loss took about a million seeds to meet, so the simulation now checks the rule itself at each change. It had never
reached the two later cases: it began with three or five replicas and two more to add. Every fourth seed now has a second trial that
outgrows its first members and sends them back. That catches an election that ignores outsiders at seed 12, and a spare that votes
at seed 144. Only the storms start from logs of version 1.

The storms found two flaws in the first version, both a leader that looked settled though it was about to leave: one that
had removed itself was still listed as a voter, and one that was already removed put off stepping down to record who had heard.
After that, 200,000 storms passed.

## Who keeps `spare` up to date

The rule makes a cluster wait after a power cut if too many non-members are down and not marked spare. At first marking them was
left to the operator. An outside check then forced five replicas down to two: status said `healthy`, and the cluster did not resume.

| Option | Why it was or was not taken |
|---|---|
| Tell the operator in the manual | The first design. The mistake shows only at the next power cut |
| `replica remove` and `force-resume` mark them, once a leader no longer lists them | Taken. The file is locked while the leader is asked, and a successful add clears the mark again, so no voter is left spare: none was in 30 racing adds |
| Status warns when a restart of all voters would wait | Taken too, since a command can edit only the copy that it is given |
| Undo the edit of every add that does not succeed | Only a refused one is undone. If the outcome is unknown, the replica may yet become a voter |
