# Keeping large work off the commit

## The problem

A stage's commit should cost one sync and one round trip. In 0.4.0 three things came between: a write waited for the event loop to see the last one end,
every snapshot was encoded on the loop, and a schedule was one request and one entry. Eight million changes caused two elections, and two million under load
a p99 of 280 ms.

All figures are at 4,096 ToRs with five replicas, on a shared 32-core machine with one virtual disk, from single runs.

## The next write

Each record now goes to the disk's thread at once. That breaks the rule that a sound record behind a broken one proves damage, since two that share a sync land in any order.

| Option | Verdict |
|---|---|
| The disk's thread joins queued records into one frame | It would have to know the format, and the node could not name offsets. Not built |
| A sync for each record | Makes a queue of syncs, which is worse than waiting for the loop |
| Each record says how much of the file was durable when it was begun | Taken. Eight bytes. Damage to the last batch now looks like a power cut, as that to the last record always did |

By itself it saves a turn of the loop and two wake-ups for a stage that arrives during a sync: 66 µs at least, by the machine's costs. It was not timed alone.
The fault simulation's log check then credited a disk with such a stranded record, and blamed a sound memo at seed 330.

| Five writers at once, time of the third; p50 / p99 in µs, two runs | 1 kB | 50 kB |
|---|---|---|
| `pwrite` and `fdatasync` (kept) | 521 / 826, 451 / 1,321 | 453 / 630, 725 / 1,428 |
| `O_DIRECT` and `fdatasync` | 352 / 683, 370 / 790 | 379 / 587, 712 / 1,408 |
| `O_DIRECT` and `O_DSYNC` | 330 / 590, 558 / 903 | 388 / 602, 726 / 1,591 |

Direct writes gain about 0.1 ms, within the noise for large records, and need aligned blocks and a fallback. They would also escape the kernel's throttling of
writers while other programs fill the cache, which was not measured, and is the next thing to try. Live, a sync takes 0.5 to 0.8 ms at p50, so it is near this floor.

An entry is still copied once for each follower and twice for the disk. At 50 kB and 14 GB/s that is about 20 µs in all, so sharing the bytes was not built.

## Snapshots

The loop copies the wiring, 256 kB, and shares the schedule's steps. The background thread encodes and writes, at a lower priority, and gives the device 256 kB at a time.
A follower that has fallen off the log is sent those same bytes, [in pieces](never-blocking.md).

## Large schedules

| Option | Verdict |
|---|---|
| A longer grace before the long turn | 0.4.0's way. The request is decoded before the leader can ask, and stages wait all the same |
| Decode and check on another thread | Followers would need it too, and stages would queue behind 48 MB of fragments |
| The client sends parts, each an entry of its own | Taken. Each takes the leader about 0.4 ms, and a new leader goes on from the last |

| `drift`; p99 in ms | Without | With 2 million changes | Elections for 8 million, idle |
|---|---|---|---|
| Parts as fast as they commit | 14.3 | 19.3 | 0, and 1 beside builds |
| 4 ms apart, and snapshots written in pieces | 13.7 | 18.3 | 0 |
| The same with the front planner, on a noisier host | 15.7 to 16.8 | 23.1 | |

That misses the goal of 2 ms more. The leader's loop spends only about 60 ms on the whole upload, and a sync's p99 rises by 0.5 to 1.4 ms. The rest is in hops that
the schedule does not pass, which points to cores: the client parses its file on the same machine, and five replicas each encode snapshots of 4 and 9 MB.

With the last two changes (the background thread's priority, and no search among no pins), there was only a loaded machine to try, at a load average of 67. There the p99 was 36 ms without the schedule
and 30 with it, which says nothing, and 8 million changes still caused one election.
At a load average of 26 it caused none, and the leader's longest unbroken run was 10 ms, in page faults. That is probably the first record of a new cycle, which copies on the loop
all that was logged while the snapshot was written. Sharing entries' bytes would let the disk's thread build that record.
