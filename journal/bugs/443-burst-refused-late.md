# 443. Without a majority, a burst of HTTP requests was refused late

**Found by** a model that tested the core.

**How it showed.** Of 32 schedules posted at once to the last replica, the slowest was refused after over 2 s. Promise 4 gives one.

**Cause.** A replica starts four calls of a credential at a time, so that a burst reuses connections. A refusal takes 250 to 700 ms, and the others queued behind it.

| Option | Verdict |
|---|---|
| No queue, or one with a short limit | Every healthy burst would open hundreds of connections, on the loops of the replicas |
| Give those that wait the first call's refusal | They would wait 250 to 700 ms for an answer that is about another request, and a repeat needs its own |
| **Wait only while calls end quickly** | Built. A call waits for at most 100 ms after the last one that took under 100 ms. No refusal is that quick, so a stream of them holds nothing back either |

Where the limit on open files leaves no room for more calls, they queue as before.

**Test.** `tests/live/call_turns_test.cpp`.
