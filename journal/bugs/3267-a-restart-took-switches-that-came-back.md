# 3267. An unforced restart took needed switches that were out only when it began

**Found by** a model that tested the operator's tools. The fixes of [3206](3206-a-restart-took-needed-switches.md) and [3214](3214-a-restart-took-a-slow-spine-of-several-devices.md) missed it.

**How it showed.** Three devices were out of reach for a second as `cluster restart` began. While the first agent restarted, the other two served again. The command then restarted both without moving their traffic, 6.4 GB dropped, and it exited 0.

**Cause.** It asked once which switches carry nothing, and acted on the answer for as long as all their restarts took.

**Fix.** One rule, for this and [3268](3268-a-restart-took-a-switch-in-its-first-lease.md): an unforced restart skips moving a switch's traffic only if the switch, asked just before its own turn, does not serve, has no slow device and has no lit circuit.
Any other waits for its turn among the rest. The survey for twins, which a silent agent can hold up for a second, comes before that question.

**Cost.** Two questions for each switch that goes first. A device that returns between the last answer and the request is not seen, but its circuits have only just come back.

**Test.** `test_needed_switches_that_were_out_only_when_the_command_began_are_not_restarted`, seen to fail first. It keeps the first device out of reach until the others are back, so it needs no timing.
Its first form read the lit circuits from `schedule show`, which has none to give for an agent that is restarting. The finder's case was rerun.
