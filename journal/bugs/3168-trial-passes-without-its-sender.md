# 3168. A rotor's or ToR's drain goes ahead while a sender is away (open)

**Found by** a model that tested the fix of bug 3142.

**How it shows.** The one heavy sender is frozen for 6 s, from before the drain or up to 0.1 s after it. The drain is done soon after the sender comes back, and 4% drops for good. From 0.13 s on, it waits.

**Cause.** A host that fell silent before the request, or within two heartbeats of it, is taken for dead after 3 s, and its peaks are forgotten. That keeps a dead rack from holding up every change.

**A wrong guess.** That the trial's clock ran on through the silence. Stopping it changed none of seven cases, so that was taken out again.

**Left to try.** Such a drain cannot be done until the host is back or drained anyway, so it could keep that host's peaks at little cost.

**Test.** `test_no_trial_of_a_rotor_passes_while_the_sender_is_away`, an expected failure.
