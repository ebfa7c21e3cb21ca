# 3172. A forced generation that was given up confirmed a request with half of the switches

**Found by** a model that tested the fix of bug 243. No release had it.

**How it showed.** With two switches, a forced replica was given up by a second resume that only one switch had heard of. It then confirmed a pin with the other, and the pin was lost. A switch from a copy did the same.

**Cause.** That fix let an accepted resume go on with half of the switches.

**Fix.** It is undone, as [243](243-half-the-switches-on-one-machine.md) tells, and that bug is open again.

**Cost.** After a forced resume, no request is taken while half of the demand-aware switches are down. In a fabric of two, that is either one. Traffic keeps flowing.

**Test.** `test_a_forced_leader_that_was_given_up_confirms_nothing_while_the_next_resume_waits`, seen to fail first.
