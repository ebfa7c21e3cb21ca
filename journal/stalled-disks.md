# A disk that hangs

## The problem

A follower answers heartbeats without waiting for its disk, so that a slow disk causes no election. One whose `fdatasync` never returned therefore looked well.
With three replicas, restarting the leader then stopped all commits. The successor had a live majority, so it kept its term. The old leader came back
untrusted, and its admission had to commit without it, on the hung disk. It would have believed its memo only if there had been no leader.

## Options

| Question | Options | Taken |
|---|---|---|
| The deadlock | Believe the memo once an admission has waited; or at boot | At boot. The model had always allowed it |
| Who notices | The leader, from acknowledgements that stop; or each replica, from its own writes | Each replica. The leader cannot tell a disk from a long catch-up, nor judge itself |
| What then | Exit, as after an error; or stand aside | Stand aside. A process cannot exit while a thread hangs in the kernel, and the disk may return |
| After how long | A fixed second | That, plus the bytes at 10 MB/s, plus three times the last write. With a fixed limit, disks that all take 1.5 s would depose every leader before its first commit |
| An idle log | Wait for the next write; sync with nothing dirty; a file of its own; an empty record | An empty record each second, which the next one overwrites, so the log does not grow. A sync with nothing to write need not touch the device |

The live test needs no special file system: it renames a pipe over the log, and the disk's thread waits for ever to open it.
