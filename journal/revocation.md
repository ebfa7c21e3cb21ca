# A revocation that holds everywhere

## The problem

Testers showed twelve ways to make a revoked or foreign credential work, or a valid one fail. They had one cause. A credential was judged by three lists: the
log's, a file that each replica kept, and the folder's original files. Only replicas heard of a change, and only while they followed a leader.

## How the keyring reaches a process

| Option | Verdict |
|---|---|
| Inside switch commands and host orders | Changes four state machines, and misses gateways, static and rotor switches, and removed replicas |
| Every process connects to the replicas | 5,000 more connections at 1,000 machines, which the design has avoided |
| The leader dials each process after a change | It cannot tell when one has lost its disk, so it would poll for ever |
| Replicas sign it, and anyone passes it on | Safe from any direction, but what a process merges is no longer signed |
| The runtime passes it on over the connections that exist | Taken. No role but the controller knows of it, and a cluster that has changed nothing sends nothing |

Grants flow outwards only: from replicas to everyone they reach, from collectors to hosts, from demand-aware switches to gateways, and from hosts and gateways to the
switches that only emulate. Back flow revocations of clients, and those of processes that a replica has signed (bug 178). Otherwise a leaked switch key could make an operator, or revoke the replicas.
The price is that after the loss of every disk a rotated operator is known as revoked, while its new token is only in the backup. `restore` then shows a replica's key.

## Which of two keyrings wins

Within one log: the later generation, then the later last change. The generation is that of the last applied entry, not of the last change. That was the fault in 0.5.0,
where a log that a forced resume had abandoned kept the higher stamp for ever. A keyring of another log wins only if its replica had a leader.

Revocations are a set that only grows, whichever keyring wins. A leader logs those that its process knows and its log lacks before it judges any request.
There was one exception, until bug 2816: if a forced resume lost a rotation, the old token worked again, since the new one cannot be learnt safely and the name would have none.

The set holds 1,024 tokens, 42 kB. It was first 4,096, and every process echoed each change back. By estimate that was several milliseconds of merging for each echo on the
leader's loop, so the echo was dropped too. 1,200 rotations in a row at 64 ToRs then caused no election, with default timing, on a machine at load 60.
A first rule let a restore add tokens whenever the list was not full. A test showed that a list learnt from a full one can be one short, and revived an old token.

## What a stale process may grant

A process that is cut off cannot know. Refusing everything there would blind an operator just when status is needed. So it still lets a token read, feed and restart, none of
which lasts, and all else goes through the leader. The forced resume has no leader to ask, and needs a replica's own key.

## A disk that fails

| Option | Verdict |
|---|---|
| Answer `done` once a majority has written the file | The replica with the full disk still forgets |
| Exit when the write fails | It forgets at that very restart |
| Read the revocations in the log's unapplied entries at boot | Taken. A committed revocation is already durable on a majority. The write is also tried again |

## Clones and adopted folders

Rewriting old entries was rejected: `adopt` runs on each replica alone, and a half-replicated entry cannot be rewritten alike on all. The keyring now names its cluster, and a
leader that finds another name logs a fresh one. Until then no replica puts the log's keyring in force. A log of 0.5.0 names none, so `clone` and `adopt` leave a mark beside it.
That first entry carries the whole keyring, because replicas that replay 0.5.0's entries and those that start from its snapshot know different revocations.

## Which credential a command shows

It used to be the weakest file that allowed the command, revoked or not. Now the command goes on to the next when it is turned away. In TLS 1.3 a client finishes its handshake
before it is judged, so its first messages were lost with the connection. A client now writes nothing until it has a welcome frame, which costs half a round trip over TCP.
