# 3053. A ToR that sent through a filter was called safe

**Found by** a model that tested the drivers' fixes.

**How it showed.** A drained Linux ToR with a `tc` filter or a tunnel was safe to switch off while it sent.

**Cause.** The fixes of bugs 2409 and 2410 left such an interface with no rules, so the ToR reported a fresh demand of zero.

**Fix.** The interface has a chain that counts and never diverts. It counts with no destination, or the traffic would earn circuits that carry nothing.

**Cost.** The leader does not learn which racks receive that traffic. Packets that a later filter drops are counted too.

**Test.** `test_a_drained_tor_that_sends_through_a_tc_filter_is_not_safe`. `LinuxDriverTest.LeavesATunnelsPacketsInItAndSaysWhy` asserted that nothing was counted, and now asserts a count with no destination.
