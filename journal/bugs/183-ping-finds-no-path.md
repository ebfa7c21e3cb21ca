# 183. `ping` found no path between hosts with no spine in common

**Found by** a model that reviewed the changed checks. It was shown in the simulator only, not on separate processes.

**How it showed.** One host loses its link to one of two rotors, and another host its link to the other. A path through a third host is left, and
bytes take such paths (bug 56). But `ping --via rotor` says "ToR 0 has no rotor path to ToR 5". Nothing is lost; the answer is wrong.

The fault simulation excused just this: `ReachabilityCheck::joins` counted no spine that the probe's source had lost, even on a later hop.
With `request_.src` taken out of its list, seed 93 failed.

**Cause.** A host marks a spine that it does not hear as down for everybody. `Dispatcher::send_through_unheard` then routes bytes as if the spine worked
for the others. `ProbeHandler::launch` had no such second try, for rotor or static routes.

**Fix.** A probe with no route tries the dispatcher's second set of paths. The fault simulation no longer excuses it.

**Cost.** If the unheard spine is really dead, such a probe is lost, where `ping` used to say at once that there was no path.

**Test.** `Links.AProbeTakesThatWayToo`, and the reachability check of the fault simulation.
