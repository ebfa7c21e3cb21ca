# 30. Trouble on starved machines

**Found by** recorded histories at loads near 100. A model that ran the tests at such a load later saw `status` hear no node at all.

## No leader for 90 s: fixed

**How it showed.** Two recordings shared two busy cores, and one cluster had no leader for 90 s. Its logs were not kept, so the cause below is
one that gives this symptom, and is not proven to be that run's.

**Cause.** Timeouts grow when terms change. A trial election changes no term, and forgets each answer after two timeouts. So starved voters had to
answer within the same 60 ms by chance, and the candidate never learnt to wait longer. Starving all five did not show it, as each one's timer stands
still while it is not running. It takes a prompt candidate beside slow voters.

**Fix.** A candidate that keeps hearing from voters that it had given up on doubles its timeout. The first two such answers do not count, since a link
that comes back gives one.

Five replicas in virtual time, of which some run for 3 ms every 0.4 to 1.5 s. The median and the worst of 20 times to a leader:

| Restart | Starved | Before | After |
|---|---|---|---|
| Power cut | 2 | 10.0; 53 s | 5.6; 9.9 s |
| Power cut | 3 | 15.7; 112 s | 5.5; 6.3 s |
| Power cut | 4 | 9.0; 117 s | 5.2; 6.2 s |
| Power cut | 5 | 8.3; 9.1 s | The same |
| Processes only | 4 | 7.4; 20 s | 3.4; 5.5 s |

**Cost.** After such a spell, a failover is slower until the timeout has come down again.

**Test.** `tests/consensus/starvation_test.cpp`.

## A held-up client blamed the cluster: fixed

**How it showed.** At a load near 100, `status` three times heard no node, just after a command had worked. Histories had refusals with a majority up, and lost probes.
To repeat it, pause a command for 2.2 s as it starts to connect. Against a healthy cluster, `status`, `schedule pin` and `ping` each failed 9 times of 9, and none after the fix.
Under `nice -n19` on a core with two busy loops, `status` heard no replica and `schedule pin` was refused, 3 times of 3. After the fix they took 11 s and 5 s, and worked.
The logs of the first sightings were not kept, so this cause gives their symptom, and is not proven to be theirs.

**Cause.** There were four.

1. Every client's deadline ran on while the client did not. A connection takes several turns, so reading once more on waking would not have been enough.
2. The end of a pause interrupts `epoll_wait`. The loop took that for no input, so any process, a node too, ticked before it read. So did one that was held up between its read and its tick.
3. A second thread opens connections, and can be starved while the first runs.
4. After a pause of 30 s, a client blamed its peers for the handshakes that had run out.

**Fix.** The runtime reads again before a late tick. A waiting client wakes every 10 ms, and hears of each late turn, and of a late dialling thread, by `Node::held_up()`.
One class, `Patience`, leaves that time out for surveys, requests, notices and pings. Waits for readiness leave it out too. A client redials a handshake that it overslept.

Excusing all of a request's 700 ms would break the promise of a second on any busy machine. So only its first 150 ms of listening are protected, and once more after a pause that long.

**Cost.** A waiting client wakes 100 times a second. One that is held up for most of a second refuses later than that second, where it used to refuse without having listened.

**Tests.** `tests/e2e/test_held_up_clients.py`.

## Hosts that stand still: no fault of the product

In seeds 61008 and 64003, hosts stood still for 0.6 to 1.8 s. That was repeated with `SIGSTOP` during a replay: one host or all for 0.6 s and for 1.8 s, and every process for 1.8 s.
In all five, accepted equalled delivered plus dropped, accepted plus refused was the same total, and all 20 probes arrived. `replay` exited with 1, and said which hosts did not run and for how long, which is true.
`bytes_balance` accepts that exit status if the recorder stood still too, or if the kernel says that each named host waited for a processor for that long. A host that is stopped, busy or asleep still fails it.
A probe is lost if its own host does not run within its timeout, or, until the fix above, if `ping` did not.

## What cannot be mended or shown

| Part | Why |
|---|---|
| Refusals while most replicas are starved | A client that has listened for 700 ms has had the same input, none, from a starved majority as from a dead one. It must refuse the second within a second, so it refuses both. The refusal is true: nothing was done. A live connection is no sign either, since a frozen process keeps its connections, and promise 4 covers that. Waiting longer would only move the limit, which must stay under a second. So this half is closed as no bug, and `Operating.ARequestIsRefusedAndHasNoEffect...` asserts the refusal |
| A replica stayed missing for 90 s | Seen once, and not repeated, so no test can show it. "Missing" means that the process did not answer at all. By reading, it is not the recorder's signals reaching a process before its handlers, since each episode first waits for service, nor a port taken by an outgoing connection, since the ports are below that range. A later search found [bug 365](365-cut-overtakes-reconnection.md), which needs a process that does not run, and ends a recording in the same way. But that replica is listed as cut off, so it is not shown to be this one. The test prints the nodes' log if it happens again |

**Another attempt at the missing replica.** A whole cluster ran for eight minutes on one shared core, at low priority, with load averages of 130 to 850. In each of 330 rounds, up to three replicas were killed, paused or isolated.
Every one answered again, within 5.4 s. So there is still nothing for an expected failure to show. Its harm is now bounded, since a spare replaces a voter that is silent for 20 s, whatever the cause.
