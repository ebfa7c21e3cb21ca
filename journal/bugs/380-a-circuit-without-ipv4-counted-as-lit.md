# 380. A circuit that brought no IPv4 counted as lit

**Found by** a model, as a lead. It repeated on real processes in a network namespace.

**How it showed.** A Linux ToR had IPv4 and IPv6 prefixes, and `rp_filter` on one circuit interface. A schedule moved its circuit to that spine, and then removed the old one, which worked.
The pair's IPv4 was left to the always-on network.

**Cause.** A receiver counted as usable if it took either family in which it had a prefix.

**Fix.** A ToR with IPv4 prefixes takes nothing on an interface that would discard IPv4. The circuit then does not count as lit, and the planner avoids the port. The same goes for an interface that does not forward IPv4.
IPv6 stays optional, because the manual's set-up turns it off. A small MTU still counts as lit too.

**Cost.** IPv6 also stays off such an interface until the `sysctl` is corrected. `status` names it.

**Test.** `test_a_step_keeps_the_working_circuit_if_the_new_one_would_bring_no_ipv4`.
