# Four lost writes

Switches have since been given disks, every request passes their fence, and logs have identities: see `founding.md` and bugs 11 to 15.

## The problem

Testers lost acknowledged writes from 0.4.0 in four ways. Every model had passed, because each assumed the case away: nobody forces a resume,
and a folder is always an earlier state of the same history.

| How | What 0.4.0 believed |
|---|---|
| Upgrade, go back to 0.3.0 on copies, write, upgrade again with one old disk | That a disk with the memo's term and index is the memo's disk |
| Force out three of five, which come back and elect a leader | That the operator would copy a cluster file |
| A backup of the lone voter that 0.3.0 later grew to three | That a log of one voter is a cluster of one |
| A folder from an earlier cluster, with a higher term | That the highest term is the best log |

## Generations

| Option | Verdict |
|---|---|
| A second number beside the term, in every message and stamp | Touches switches, records, gNMI's election id and the stored state. Not built |
| The high 32 bits of the token | Taken. Every comparison in the system was already right, and old terms are generation 0 |
| Never adopt a generation that was only heard of | Needs a second stored field to stay stopped after a restart |
| Adopt it as any term, but stand only in the generation of one's own log | Taken. The stored term is the memory, and refusing earlier terms is the stop |

The price of the last: a forced election that raises the token and then fails leaves replicas that need forcing again. They say so.

The fault simulation found one flaw in its first 20 seeds. A survivor that restarts does not know what has committed, so it sent its log to the
members of the last snapshot, which included those given up. One of them then held a log of the new generation, did not know that its removal had
committed, and was elected. That is safe in Raft, and still not what the operator asked for. A leader now leaves earlier generations' members alone.

## How often to ask the switches

| Option | Verdict |
|---|---|
| Never | `NO_ROUND`: the replicas that were given up acknowledge writes |
| Once a term | `ONE_ROUND_A_TERM`: a leader that was cut off with a majority, and forced out meanwhile, still does. That is the very case in which an operator forces by mistake |
| Heard from recently | A paused leader reads old statuses as new |
| A numbered round before each write | Taken. It runs beside the replicas' round, so it adds no round trip |

It refuses writes while most switches are down, when few could take effect anyway. Demanding more than half would also refuse them with one of two
down. Two generations need only share a switch, so generation 0 asks for half, and later ones for more (`HALF_AFTER_FORCING`).
Stages need no round: a switch refuses them itself.

Reads, repeats and changes of members had none at first. History checks then caught forced-out replicas that refused new writes, but showed their forked log, and
answered a repeated pin from it with `committed`. Every request now takes the round. Those three kinds fail only if it does and a switch holds a later generation,
since they are most wanted when switches are down. So forced-out replicas that reach no switch can still answer them. Stepping down at a switch's word was
not taken: one faulty switch could then stop the cluster.

The first deadline, 500 ms, was also when the client asked again, so the answer was `unknown` and not `refused`. It is 400.

`SWITCHES_FORGET` is what remains: switches have no disks. So `force-resume` says to switch the others off, and a `spare` still ignores its memo.

## Folders

| Question | Options | Taken |
|---|---|---|
| What names a cluster | A random id chosen by the first leader needs a second entry to say that it has committed, and a majority to say who is the stranger. A hash of the authority is known at boot | The hash. `replica adopt` serves those who replace credentials |
| What ties a memo to its disk | The lineage is an index, which two histories can share. The boot that wrote last changes between the write and the memo | A random folder id, kept only by a boot that the memo vouches for |
| Logs of 0.3.0 and 0.4.0 name no cluster | Refusing them all needs a command on every machine at each upgrade | Each log records where its earlier format ended. The upgrade's election is unanimous, so a longer old log is of another history |

The third was not in the first design. Without it (`ANY_ANCESTRY`), the fourth loss comes back with an old cluster of 0.4.0, and the first with the
folder of the undone upgrade as the old disk. Two folders that are both of an earlier format still cannot be told apart.

## What went

A restarted replica used to look for a leader for three timeouts before it believed its memo, only to protect forced resumes. That wait, the standing
`vouched` and the empty admitting entry are gone. It also caused a deadlock; see `stalled-disks.md`. The restart model shrank with it: three terms, three restarts
and three entries take 25 million states, and its deep case has three entries again. One variant, `ANY_LINEAGE_ACKS`, then stopped failing,
because the needless admission had been the model's only way to make a further entry. With moves, a leader now also proposes.

Counting the cluster file's controllers could not go: an *empty* folder of a cluster that 0.3.0 grew has no log to be refused by.

`spec/forced.pml` holds over 1.9 million states, and 12 million with two ordinary elections. `spec/folders.pml` takes 17,000.
