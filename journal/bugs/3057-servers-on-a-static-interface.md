# 3057. A server's packets pass for returned ones

**Found by** a model that tested the drivers' fixes.

**How it showed.** A Linux ToR whose servers are on a static interface never uses a relay, and says nothing. 32% of the packets were dropped, where 0.7.0 dropped none.

**Cause.** The fix of bug 2402 takes any packet from the rack's own networks that enters by a static interface for one that a relay sent back.

**Open.** Both kinds have the same addresses and interface. Telling them apart needs a record of what was lent, and a mistake there would bring the loops back. Give the servers an interface of their own.

**Test.** `test_the_flows_of_a_server_on_the_static_link_take_a_relay`, an expected failure.
