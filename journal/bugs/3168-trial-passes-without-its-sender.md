# 3168. A rotor's or ToR's drain went ahead while a sender was away

**Found by** a model that tested the fix of bug 3142.

**How it showed.** The one heavy sender was frozen for 6 s, from before the drain or up to 0.1 s after it. The drain was done soon after the sender came back, and 4% dropped for good.

**Cause.** A host that fell silent before the request, or within two heartbeats of it, is taken for dead after 3 s, and its peaks are forgotten. That keeps a dead rack from holding up every change.

**Fix.** Such a drain is not safe until that host is back or drained anyway. So while a silent ToR that is not drained had any traffic, no room is found without its peaks, and no trial's time counts. `status` names the host.

**A wrong guess.** That the trial's clock alone was at fault. Stopping it changed none of seven cases, since the peaks were gone by then.

**Cost.** Beside a dead rack that had traffic, the other hosts go on using the part until that rack is drained too. They used to leave it, though the drain was not safe.

**The lead of a 4 s outage beside a circuit's drain.** Rehearsed in 21 cases. An outage that begins well into the wait frees nothing. One that begins before the request, or within two heartbeats of it, and lasts 3 s, is a death, and the drain leaves no room for that host.
That is the stated rule: the drain of a demand-aware spine can be safe beside a dead rack, and must then end. Nothing tells a dead host from one that will be back.

**Tests.** `test_no_trial_of_a_rotor_passes_while_the_sender_is_away`, seen to fail first, and `test_a_harmless_drain_of_a_rotor_ends_once_the_sender_is_back`.
