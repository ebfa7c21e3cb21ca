# 160. A flow finished at a host that was frozen

**Found by** a model that tested the rehearsal commands.

**How it showed.** A flow to a host that was paused for 1.5 s finished in 189 µs.

**Cause.** A receiver serves flows a little in the past, and after a pause served the whole pause. It also took a note that was over 400 ms late for a sign that the clocks differ.

**Fix.** A receiver serves nothing during a stall of `quiet_after_ms` or more, which is when the others take it for down. Shorter ones are still made up for, so that a busy machine does not spoil a live run.
Clocks are now compared apart from notes (bug 184). The first try dated the stall from the sweep that was missed, which came after the flow; it now starts at the host's last turn.

**Cost.** A flow that ended in the last 20 ms or so before such a stall can be put after it. A paused source still sends as if it had run.

**Test.** `test_a_flow_to_a_paused_host_finishes_when_that_resumes`, which failed first.
