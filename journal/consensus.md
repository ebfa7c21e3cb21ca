# The replicated log

## The problem

Every circuit move waits for a commit, so a commit should cost one round trip and one sync and nothing else. A lost
leader stops all moves, so failover has to fit well inside 100 ms. The same code must run in virtual time. Earlier
probes had ruled out the packaged choices: libraft 0.15 diverged in 5 of 4,000 seeds of its own fixture, and etcd cannot
run in virtual time and lost a write to an old disk. So this is our own Raft. `restart-distrust.md` covers what it adds.

Times marked *virtual* come from the test cluster in `tests/consensus`. The others were taken on a 32-core machine with
a load average of about 33, so their tails are pessimistic.

## Elections

Five replicas, a 30 ms timeout, 2,000 seeds a cell, virtual time from the leader's death until its successor has applied
an entry of its own term. *Near* is 50 to 150 µs a hop and a sync of 0.25 to 1 ms. *Far* is 0.8 to 2.5 ms a hop and a
sync of 0.75 to 3 ms. A *hint* is the broken connection of a dead process. Each cell is p50 / p99 in ms, then how many
seeds needed a second term.

| Design | Near, hint | Near, silent | Far, hint | Far, silent |
|---|---|---|---|---|
| Turns 3 ms apart, in order of id | 2.4 / 5.5, 0 | 31.8 / 34.9, 0 | 20.3 / 57.5, 60 | 49.7 / 86.1, 13 |
| No turns; a pre-candidate makes way for a better one | 2.4 / 7.2, 0 | 31.8 / 32.5, 1 | 18.2 / 54.1, 83 | 48.6 / 51.6, 2 |
| Both (taken) | 2.4 / 5.5, 0 | 31.8 / 34.9, 0 | 20.5 / 27.6, 17 | 49.8 / 57.0, 1 |

Turns alone fail once a round trip is as long as a turn; one far seed had no leader at all when the fault was due.
Making way alone is 5 ms better at p99 when the leader goes silent, and twice as slow with a hint. The worst far seed of
the design taken was 88 ms, after a split vote. Raft's usual random timeout between T and 2T was not built.

A replica makes way only once for each lost leader or term. Otherwise a rival that can send but not hear would hold
everyone back for ever.

**A wrong guess.** The hint was expected to just work. Far, it gave a p50 of 49.7 ms, the same as no hint: the dead
leader's last messages arrived after it and restarted the timer. Messages in the heartbeat after a hint are now stored but
not taken as a sign of life, which gave the 20.5 ms above.

**Needless elections.** Timers run on a clock that advances at most two heartbeats between calls, so a replica that was
descheduled, or a whole machine that stalled, blames nobody. A follower answers each heartbeat round without waiting
for its disk. The timeout doubles with each term that quickly follows another, past fourfold only while messages come late; the tests settle with 300 ms round trips
and 200 ms syncs. How often real load causes an election is in [election-timeout.md](election-timeout.md).

## The disk

| 1.1 kB write and `fdatasync`, two runs of 2,000 | p50 ms | p99 ms |
|---|---|---|
| Appending | 0.32, 0.18 | 1.74, 0.62 |
| Into space written beforehand | 0.22, 0.10 | 1.44, 0.23 |

Fresh segments, zeroed in the background, would get the second row by writing every byte twice. Two files that take turns
get it for nothing, and keep disk use flat. Recovery reads one file only, since a generation begins with every entry after
the snapshot.

At first only one log write was in flight, which made a sound record after a broken one proof of damage. The cost was a trip through the
event loop between syncs; `commit-path.md` tells how that went.

The first version started a new generation as soon as its snapshot was durable. A test of 1,000 commits expected
700 ms (virtual) and got 714.7: entries queued behind that idle write. It now goes with the next entry.

## Cost of a turn

Real time inside the Raft for one turn, with no sockets or disk, two runs.

| Load | Leader | Follower |
|---|---|---|
| One 1 KiB entry a turn, p50 / p99 | 2.4 to 3.2 / 5 to 8 µs | 0.6 to 0.8 / 2 µs |
| The longest of 40,000 such turns, with 1 MiB snapshots | 2.9 to 3.2 ms | 3.0 to 3.3 ms |
| The longest turn of one 50 MB payload | 47 to 67 ms | 30 ms |

Only the writing of a snapshot is off the hot path; copying the state is not, so replicas take theirs at different
entries. A large payload travels as 256 KiB entries through a 2 MiB window, so heartbeats keep flowing, but each replica
still blocks for longer than the timeout to copy it. Appends therefore carry a grace period that grows with the payload. The
leader's first copy comes before any message can say so, which is why the owner has `expect_pause()`.

## What the storms found

The first runs of random faults, some tens of thousands of seeds, found no breach of safety and three ways to stall:

- A trusted and a restarted candidate had the same turn, and neither made way, so the vote split in every term. Rank is now a
  total order, and a failed election adds jitter.
- A leader that had removed itself, then restarted, held the best log but was in neither its newest membership nor the
  one it knew to be committed. It may now campaign if it votes in any membership between the two.
- A replica that was repaired, then crashed before its next write, came back marked as damaged. Trust now waits for that write.

200,000 seeds then passed. Fifteen bugs were planted, one at a time, in a copy of the code. The scripted tests catch all of
them, one only after a test was added for it. The default 3,000 storms catch ten; stranding leaders and moving partitions
were added because the first storms missed a leader that counts untrusted acknowledgements. They still miss committing an
old term's entry by counting, a follower's commit index beyond what matches, both checks on the incarnation of a vote, and trust before
catching up (which the first storms had caught in one seed).
