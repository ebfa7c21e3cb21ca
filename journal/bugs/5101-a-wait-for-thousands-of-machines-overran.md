# 5101. A wait for thousands of machines overran its timeout, or ran out of descriptors

**Found by** `cluster wait` on a folder of 8,192 boxes, none of which ran. The limit was 20,000 descriptors, and the machine was busy.

| The machines | `--timeout-s` | Before | Now |
|---|---|---|---|
| Refuse connections | 3 | 4.4 s, 1.1 cores | |
| Refuse connections | 30 | "Too many open files" after 5 s | 31 s, 0.2 cores |
| Are silent | 10 | 16 s | |
| Are silent | 30 | "Bad file descriptor" | 34 s, 0.1 cores |

**Causes.** There were three.

- The command dialled each host again 50 ms after it had failed, which no client can keep up with.
- A dial that has no answer opened up to eight sockets ([4963](4963-a-dial-opens-up-to-eight-sockets.md)). Thousands of such dials used every descriptor, even those needed to reach the replicas.
- A client counts only a quarter of the time for which it is held up, and its own backlog of dials looked like that. So a wait could take four times as long as asked.

**Fix.** The pause before a host is dialled again is 250 µs for each awaited process, if that is longer than 50 ms. With the fix of 4963, so many dials open one socket each.
Once the timeout has passed by the clock, a wait listens for at most 2 s more. That still lets a command that was paused hear the nodes.

A cap of 1,024 further sockets for each process gave 32 and 34 s too. It was dropped, since the fix of 4963 does all that it did.
On a starved machine the last look can still take 8 s by the clock: a wait of 15 s for 16,376 boxes took 24.

**Not built.** A window of open questions would bound the first sockets too. But hosts that run would then queue behind thousands that are off, for 4 s a window.
So a client still needs a descriptor for each process, as it does when all of them run.

**Tests.** `DialTest.ManyThatAreUnansweredOpenOneSocketEach`, and `test_a_wait_does_not_make_up_for_all_the_time_that_it_was_held_up`. The slower dialling only saves processor time, and has no test.
