# 4922. Held steps burst into a switch that had just stopped

**Found by** a model that tested [the wait for stalled processes](../silence-is-not-death.md), with random pauses and kills under heavy traffic. Two rehearsals of 60 failed. No release had it.

**How it showed.**

    promise 5 was broken: 777723146303 bytes vanished with switch:12, which could have had only 514324020000

The books balanced. But the switch had taken 1.9 s of all its ports with it, against 0.16 s before that change.

**Cause.** When a hold ended, a host settled up to a lease of steps at once. A switch that had stopped less than `quiet_after_ms` before got its share of them all.
By reading, that share is also too large if the awaited links have closed, since the link model had counted on them.

**Fix.** The held steps go at twice their own pace, so the rest are held again once the new silence is noticed. The audit is unchanged.

The second column is from 24 rehearsals of 32 ToRs at 2,500 to 3,600 Gb/s each. In each, 8 to 32 switches stop for good, and a static one stops about when their links close.
The last is from ten seeds of `test_hosts_that_keep_stalling_lose_nothing`.

| Held steps go | Broke promise 5 | Most lost with the switch, in seconds of its ports | Seeds that dropped bytes |
|---|---|---|---|
| At once | 5 | 2.15 | 0 |
| At twice their pace | 0 | 1.07 | 1 |
| Those of `quiet_after_ms` at once, and then so | 1 | 1.68 | 0 |
| At once if they span less than that, and else so | 0 | 1.07 | 1 |
| **So, but those from the host's own stall at once** | 0 | 1.07 | 0 |

**Cost.** A host stays behind for up to a lease longer. If it dies then, more dies with it.

**Left.** The audit allows about 1.27 s, so harsher cases may still pass it. Half a second of steps should not fill a link for 1.07 s: held steps seem to overfill the static links that remain. An exact cure would give each step the links of its own time.

**Test.** `test_a_switch_that_stops_as_a_wait_ends_does_not_take_all_that_waited`. Both cases failed without the fix.
