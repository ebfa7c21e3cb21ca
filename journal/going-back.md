# Rollbacks and backups

## The problem

The only backup was a copy of a data folder, and the only restore was to put copies back. If all were put back, a pin or a pause made since vanished without a word,
as only a lost *epoch* halts the controller. A wiring could not be put back at all: a schedule file must name both ends of a disconnect, so it cannot say "and nothing else".

## Restoring

| Option | Verdict |
|---|---|
| Write the backup into the data folders, with its old term | Safe beside surviving logs, but silent about lost pins and revocations when none survives. Marking it halted would give two states to one index |
| The same in a new generation, halted | One restored replica would outrank a healthy majority. It also needs a command on each machine |
| One more entry in the running cluster's log | Taken |

Only the last was built. A backup has no term, epoch or membership, so there is nothing in it that could outrank a log or confuse a switch. The leader compares the
request ids that it remembers with the backup's, and so can name what a restore would undo. With every disk lost, the empty log meets the switches' epochs and halts as it
always did. The restore commits during the halt, and moves nothing until that is cleared, above the switches' epochs.

The price is that `clear-halt` first rewires the switches to the empty log, and the backup's circuits are staged after that. Setting the committed wiring directly would spare
them, but for a while one epoch would have stood for two wirings.

The wiring comes as a schedule and not as a target, because a `TargetReachedEntry` that was already on its way would clear the target.

Credentials and drains are not rolled back with the rest. They stand for facts outside the cluster: a key has leaked, or a spine is unplugged. So a backup supplies them only to a log that has
never had any of its own.

## Rolling back

Planned stages come by the thousand each second, and the log forgets them at each snapshot. So a wiring is kept only when a schedule is about to replace it: two bytes a port, which
is 128 KiB at 4,096 ToRs and 16 spines, and 1 MiB for the eight in a snapshot. Snapshots share them and do not copy them.

A rollback names every port, and not only those that differ. The planner may have stages on their way to the log when the difference is taken.

So it costs the replicas as much as any schedule with one step of 65,536 changes. Live at 4,096 ToRs under `drift`, on a 32-core machine at a load of about 40, one run each: `backup` took 0.1 s and
131 kB, applying a shown wiring 0.5 s, a rollback 0.3 s and a restore 1.0 s, with no election. The length of the leader's turn was not measured.
