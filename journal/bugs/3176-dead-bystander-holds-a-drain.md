# 3176. With outside agents, a drain just after an idle ToR's agent died does not end (open)

**Found by** a model that tested the fixes of trials. 0.7.0 finishes the drain in 0.2 s.

**How it shows.** An idle ToR's agent is killed, and a spine is drained within 1.5 s. The drain still waits after 30 s, and says that other parts are drained, though none is. Asked 4 s after the kill, it takes 4.6 s.

**Cause.** Not traced. The reason that it gives points to the margins beside dead parts, which a trial of real ToRs may not overrule. Or the wait for a late count, of bug 3158, lets the ToR go stale during the drain, and it is then never taken for dead.

**Left to try.** An idle ToR's count need not be awaited.

**Test.** `test_a_dead_bystander_holds_up_no_drain`, an expected failure.
