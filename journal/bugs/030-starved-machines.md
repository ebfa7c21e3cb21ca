# 30. Trouble on starved machines

**Found by** recorded histories at loads near 100. The journal knew of all four parts. One is fixed, and three are open.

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

## Open

| Part | What is known |
|---|---|
| A replica stayed missing for 90 s | Seen once, and not repeated, so no test can show it. "Missing" means that the process did not answer at all. By reading, it is not the recorder's signals reaching a process before its handlers, since each episode first waits for service, nor a port taken by an outgoing connection, since the ports are below that range. The test prints the nodes' log if it happens again |
| Refusals with a majority up | A client that hears no leader for 700 ms must refuse, to keep the promise of a second. It cannot tell a starved majority from a dead one. The refusal is true: nothing was done |
| Lost probes and failed byte checks, seeds 61008 and 64003 | Hosts stood still for 0.6 to 1.8 s. Not looked into again |
