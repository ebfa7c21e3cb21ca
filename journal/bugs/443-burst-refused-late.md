# 443. Without a majority, a burst of HTTP requests was refused late

**Found by** a model that tested the core.

**How it showed.** Of 32 schedules posted at once to the last replica, the slowest was refused after over 2 s. Promise 4 gives one.

**Cause.** A replica starts four calls of a credential at a time, so that a burst reuses connections. A refusal takes 250 to 700 ms, and the others queued behind it.

| Option | Verdict |
|---|---|
| No queue, or one with a short limit | Every healthy burst would open hundreds of connections, on the loops of the replicas |
| Give those that wait the first call's refusal | They would wait 250 to 700 ms for an answer that is about another request, and a repeat needs its own |
| Wait only while calls end within 100 ms | Built first, and undone. A busy machine makes healthy calls that slow too. All 144 of a viewer's burst then shook hands at once, and 78 were refused, in one run of six |
| **Go ahead once a call has found no leader** | Built. Those that waited count their wait toward their own refusal, so each listens for only 150 ms more. A healthy cluster never releases them |

A long call now holds its turn for 800 ms, and not 500, as those that started just before a refusal would not have heard of it.
Where the limit on open files leaves no room for more calls, they queue as before.

**Test.** `tests/live/call_turns_test.cpp`. `test_a_viewers_burst_within_the_limits_is_served` caught the first fix.
