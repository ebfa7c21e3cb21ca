# 3059. A restart waits for a ToR whose outside agent is away

**Found by** a model that tested the drivers' fixes.

**How it showed.** `cluster restart` stops at the first static switch of an idle fabric, and says that traffic does not fit, even if that ToR is drained. 0.7.0 finished.

**Cause.** Since the fix of bug 3023 such a ToR is stale, and unknown traffic is taken not to fit.

A dead host is given up after a lease, but this one's empty reports kept that from happening.

**Fix.** Reports without counters are no sign of life, so such a ToR is treated as one whose host is dead. A change that was waiting when it went still keeps its peaks, which is what bug 3023 needed: a waiting drain kept its circuit for 16 s after the agent was killed.

**Cost.** As beside a dead host, a change that is asked for later leaves no room for what that ToR may still send.

**Test.** `test_tors_with_no_agent_hold_up_no_restart_and_an_idle_one_stays_safe`, seen to fail first. It replaces the expected failure, which waited for the wrong answer of bug 3048.

**The tests' limits.** That test asks for the restart as soon as the busy ToR is unheard. Its last rates, and their peak, count for up to 5 s, and a host is given up after a lease of 1 s. So it allows 7 s, which leaves one for a loaded machine. The restart took 3.3 s when asked for at once, 1.3 s when asked 2 s later, and 0.5 s after 6 s. `test_a_drained_tor_that_was_sending_holds_up_no_restart` first waits for the rates to lapse. It allowed 3 s, and took 3.25 s every time once a silent host kept its peaks for `longest_restart`, which is 3 s. That wait is meant, and a dead host has it too, so the test allows 5 s. The bug was a wait with no end.
