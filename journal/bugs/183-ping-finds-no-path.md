# 183. `ping` finds no path between hosts with no spine in common (open)

**Found by** a model that reviewed the changed checks. It was shown in the simulator only, not on separate processes.

**How it showed.** One host loses its link to one of two rotors, and another host its link to the other. A path through a third host is left, and
bytes take such paths (bug 56). But `ping --via rotor` says "ToR 0 has no rotor path to ToR 5". Nothing is lost; the answer is wrong.

The fault simulation excuses just this: `ReachabilityCheck::joins` counts no spine that the probe's source has lost, even on a later hop.
With `request_.src` taken out of its list, seed 93 fails.

**Cause.** A host marks a spine that it does not hear as down for everybody. `Dispatcher::send_through_unheard` then routes bytes as if the spine worked
for the others. `ProbeHandler::launch` has no such second try, for rotor or static routes.

**Fix.** None was tried, for lack of time. Give the probe handler the dispatcher's second set of paths, and take `request_.src` out of `joins`.

**Test.** `Links.AProbeTakesThatWayToo` in `tests/sim/broken_links_test.cpp`, which is expected to fail.
