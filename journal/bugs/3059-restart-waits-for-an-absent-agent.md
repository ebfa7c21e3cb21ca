# 3059. A restart waits for a ToR whose outside agent is away

**Found by** a model that tested the drivers' fixes.

**How it showed.** `cluster restart` stops at the first static switch of an idle fabric, and says that traffic does not fit, even if that ToR is drained. 0.7.0 finished.

**Cause.** Since the fix of bug 3023 such a ToR is stale, and unknown traffic is taken not to fit.

**Open.** A drained ToR may still send (bug 3048), so a drain alone cannot excuse it. Start the agent, or use `--force`.

**Test.** `test_a_drained_tor_with_no_agent_holds_up_no_restart`, an expected failure.
