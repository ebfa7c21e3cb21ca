# 3176. With outside agents, a drain just after a bystander's agent died did not end (partly open)

**Found by** a model that tested the fixes of trials. 0.7.0 finishes the drain in 0.2 s.

**How it showed.** An idle ToR's agent was killed, and a spine was drained within 1.5 s. The drain still waited after 30 s, and said that other parts were drained. Asked 4 s after the kill, it took 4.6 s.

**Cause.** A host repeats its agent's last rates for five seconds, and only then counts as dead. Its death was dated from the end of those, so it seemed to have come during the wait, and such an outage ends no wait.
The trial could not pass within the five seconds either, as it awaited the dead agent's count of drops.

**Fix.** The outage of a host without counters is dated from its last count, for Linux ToRs too. And an agent that was idle when it went owes no count.

**Not chosen.** Awaiting no idle ToR's count. One that is only slow may yet report drops.

**Cost.** None.

**Open.** With those fixes the drain also ended beside a bystander that had been sending, after five seconds. But the leader then took these ToRs for emulated, which was bug 3137, and so let a trial overrule the margins beside a dead ToR.
No trial of real ToRs may do that, as it cannot see all drops. So once a ToR counts as dead, five seconds after its agent went, a circuit goes only if its traffic fits three times over. By reading, that holds for an idle one too.
This showed only when the two fixes met, and nothing was tried against it. The margin guards against bug 2306.

**Test.** `test_a_dead_bystander_holds_up_no_drain`. Its idle case was seen to fail first, and its busy case is expected to fail. So no passing test now depends on the dating.
