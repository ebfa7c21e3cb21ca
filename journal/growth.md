# Growth

## The problem

Only emulated ToRs could be added. Real equipment had to be described at its final size, and that is no good default: 32 racks declared as 128 dropped 2.7% of a load that otherwise lost nothing.
Three things stood in the way. No key could be signed for a new process. The log refused another number of spines. And the demand-aware switches are the quorum that shuts out replicas that were given up.

## A quorum that grows

Files are copied by hand, so two sizes can run at once, and a forced log may be from before the growth. With two switches that become six, replicas that were given up serve with the two, while the survivors serve with the four new ones.
A switch that the log had never admitted counted at once, so the code would have allowed exactly that.

| Option | Verdict |
|---|---|
| The first switches stay the only witnesses | Safe, and no work. But a fabric that began with two would stop without those two for ever. Not built |
| A joint quorum of old and new, until an entry ends it | Needs an entry, and `force-resume` must learn of it. It is also unsafe here: a log can be ready for 6 and for 12, and joint quorums of (2, 6) and (2, 12) stop meeting once one side has ended its own. Not built |
| **An added switch counts once more than half of those before it accept the leader** | Taken. It is a change of members by one at a time, with the existing word for a blank switch. The log keeps only how many it began with |

`force-resume` needed no change. If it names most voters, it counts no blank switch. A new switch that is not blank shows that most old ones have stored the larger size, which shuts the smaller out. That is an argument: `spec/given_up.pml` has no growth.

`spec/forced.pml` lets every write go by any size. It holds from one switch to three, in 2.2 million states, and from two to three. It fails without each of these:

| Safeguard | Without it |
|---|---|
| The rule above | Both sides serve, as described |
| More than half, and not half | A leader lets the third switch in with the first, and the other side serves with the second |
| A switch keeps the largest size that it has obeyed | Old files are put back beside an old log, and the first switch serves alone |
| The leader's word and its token reach the switch together | The switch counts for the side that was given up. The first model lacked this and failed, though the code had it |

Three switches are few. Larger steps rest on the induction, and on a simulated growth from two to six.

The cost is that more than half of the old switches must run once after the growth. So it is refused while half are drained.
An added switch that later loses its folder needs the same rule, half of all switches, or the operator's word.

## Keys

The authority's key is thrown away ([named-credentials.md](named-credentials.md)), so a growth makes a fresh authority, appends it to `ca.pem`, and throws its key away too.
The cluster's identity was already that of the first certificate. A replica's note in memory was named after the whole file, so a growth would have looked like a power cut of every replica. It now goes by the first.

## Who checks the fibres

The leader has only checksums of the cabling and the classes. A list of two million fibres does not belong in the log, which keeps up to eight sizes.
So the command checks that every fibre stays, and sends the checksums that it checked against. A command with outdated files is then refused like any other change of a fixed key.
Fibres alone need nothing of the log.

## Interruptions

`fabric.toml`, `cluster.toml` and the files of equipment only load together, and a command with the new ones cannot talk to processes with the old.

| Option | Verdict |
|---|---|
| Replace them one by one | A crash between two leaves a folder that no command loads, and no repeat could tell what was meant |
| A supervisor restarts everything when a reload finds a larger size | A slip in an edit would take a machine's processes down at the next reload. Not built |
| **Commit them by one rename, and keep the old ones** | Taken. A repeat finishes the moves, and talks to the old processes with the old files |

The tests kill the command at seven system calls, from before the first key to after the restart. Keys come first, and a repeat makes them again, so each failed try leaves one unused authority in `ca.pem`.

## Jobs stay where they are

The first live test moved a reservation to a new spine. The new switches were admitted first, so the job's circuit looked broken while another spine served.
The first guess was that only old switches have a lease to wait out. But a simulation in which all start together moved no job: it takes a head start.
The first leader after a growth now gives circuits as long as a switch's restart may take. A job whose switch does not return is then dark for two leases and a second before it moves.

## Where new processes go

No process moves. The first version moved the two that carry an emulated packet network, whose numbers pass to new spines, so that spines would go to the new machines.
Copying a share deletes nothing, so their old machines kept keys of another machine's processes, could no longer tell which machine they were, and did not start.

## What a model that followed the manual found

| What it did | What happened | Now |
|---|---|---|
| Gave `--devices-file` only the new device | The old ones became emulated, and `status` was healthy | Old devices must keep their addresses and port names, and old ToRs their networks, sockets and interfaces |
| Named the larger file with `--cancel-growth` | The cluster grew | Invalid |
| Used a folder of the other size | "No controller replica answers" | Every command names the size as a cause |
| Grew beside a switch that was drained and revoked | The command waited 120 s for it | It waits for nothing that is drained, and says that it is waiting |
| Called off a second growth | It put back the `devices.toml.before` of the first | Each growth removes such copies first |
| Read `history` | It did not show the size | It does |

## What remains

- A growth stops all circuits for the restart, as the sizes are part of the handshake.
- It adds no collectors or gateways. It is refused if the packet budget then no longer fits.
- A file of equipment that is edited in place leaves nothing to compare it with.
- An emulated packet switch's number passes to a new spine, with its key. If that key was revoked, the spine cannot serve.

Growth under traffic, and of clusters from earlier releases, [was tried later](what-earlier-releases-stored.md#growth).
