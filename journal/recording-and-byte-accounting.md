# Recording a run, and accounting for its bytes

## The problem

Promise 5 says that every accepted byte is delivered or dropped with a cause, even when the process that held it is killed.
The easy way to make the sum come out is to define drops as accepted less delivered, and then the check cannot fail.
The same recorder also has to serve a live run, a rehearsal, a cluster that has been up for days, and 1,000 machines.

## Polling

Nodes keep cumulative counters and a bounded log of numbered events, and the director polls them. A lost or repeated reply
changes nothing, and all that a host keeps for an observer is [its place in the log](complete-records.md). Pushing records was not built, so there is no comparison.
The price of polling is that a process which dies takes up to 20 ms of its history with it. The director therefore polls
a victim 2 ms before an injected fault; a kill from outside gets no such poll.

All five replicas are polled for stages, which are merged by epoch; a follower sends those that the leader has not. Reading one and switching on a gap was the first plan. It was
dropped on paper: the switch would fetch a replica's whole event log at the moment of failover, which is the moment being measured.

Where they fail, [the switches are asked](unreported-stages.md).

In a one-thread rehearsal of 2 s of `drift` on 4,096 ToRs, `perf` put at most 0.37 s of 19.0 s in recording and 0.31 s in scoring.

## What may be a remainder

Each process reports bytes sent to and received from each incarnation of each peer, and counts what it holds.
That gives three checks with no remainder in them: per process, per link, and each host against its feeder.
A dead process is charged what its surviving peers say went in, less what they say came out.

The first idea for bounding that charge was what the process last held plus what peers sent it afterwards. Written out,
this is the process's own balance rearranged, so it could never fail. The next came from port speeds and the lease.
On `squeeze` at 256 ToRs it was 6 to 8,700 times the loss with a switch, so in practice that could not fail either.

The bound in use is the first idea with a deadline. It counts only what peers sent until they should have given up: 0.5 s and two of the
rotors' message periods for a switch, and a lease more for a host. In twelve rehearsals that killed, paused or isolated each kind of
process, it was 1.0 to 1.2 times the loss. With hosts made to wait three times `quiet_after_ms`, it failed for a paused rotor (1,499 GB against
1,075) and a paused demand-aware switch (427 against 418). It did not for isolated ones, which answer polls until they are killed. Holding
those to a deadline too was rejected: loss in one direction can rightly go on for as long as the partition does.
It would not catch a small leak in a process after its last poll.

Two dead processes can disagree, because their last polls differ: a switch seems to have sent bytes that it never received.
The deficit is moved to the dead process that has the surplus. The first version allowed this only between processes that
named each other as peers. A unit test that killed both before their first exchange had been polled reported 900 bytes
from nowhere, so the rule is now that any dead host may have fed any dead switch.

## Ending a run so that it can be replayed

A recorded schedule should give the same `circuits.csv`, whose last rows end when the run does. So polls fall on fixed
instants, the start does not depend on whether there is a schedule, and the replicas are read once more after the hosts.
On 2 s of `drift` with 256 ToRs and 6,417 stages, the replay differed only in the policy's name and the digest.

## Scoring

The scorer sweeps through time and keeps a pair only while it has traffic or a circuit. It was checked against an
independent Python scorer on 400 random pairs of files, made to have ties, zero-length and impossible circuits, windows
and exclusions (74,996 timed needs), and on a full-size rehearsal. Every measure was the same.

One sweep over all pairs was expected to be fast enough, and was not: it would have used up the whole budget for rehearsing
in real time. Its largest cost was the heap of pending ends. Splitting the ToRs into 16 ranges helped even on one core.
These are times for `heliostat score` on 2 s of `squeeze`, 4,096 ToRs and 368,436 circuits, reading both files included.
They are three runs each, on a 32-core machine with a load average of 38.

| Design | Wall time | Memory |
|---|---|---|
| One sweep | 2.21 to 2.49 s | 91 MB |
| 16 sweeps, one core | 1.26 to 1.30 s | 100 to 107 MB |
| 16 sweeps, 16 threads | 0.63 s | 99 to 107 MB |

With 512 ToRs, 2 s of `drift` took 0.06 s of CPU and 19 MB, and 20 s took 0.56 s and 38 MB.

## A wrong figure that the report showed

The first breakdown by step gave `report_and_plan` a p99 of 335 ms on `squeeze`, in a run whose slowest retarget took 50 ms.
A chain moves a busy circuit to another spine, and the ToR stamps the new circuit with the time of the pair's original need.
Circuits whose pair lost one after the need was seen are now left out. On a later commit the same trace gave 10.5 ms.

## Which circuits the steps cover

The ToR and the recorder both looked for circuits that only replace one that was moved, and the second was thought a mere
repeat. Removing it changed nothing on `drift` and `squeeze` at 512 ToRs, but added 483 circuits to 33,315 on `overload`: the
ToR kept one loss for each port, and forgot it when that port lost another. It now keeps the loss with the pair, and is the only
judge. Needs of time zero are left out too, as the score leaves them out. They had set the p99 of `report_and_plan` on `drift`
at 1.53 ms, and without them it is 1.12 ms.
