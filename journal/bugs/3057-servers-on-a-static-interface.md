# 3057. A server's packets pass for returned ones

**Found by** a model that tested the drivers' fixes.

**How it showed.** A Linux ToR whose servers are on a static interface never uses a relay, and says nothing. 32% of the packets were dropped, where 0.7.0 dropped none.

**Cause.** The fix of bug 2402 takes any packet from the rack's own networks that enters by a static interface for one that a relay sent back.

**Fix.** Both kinds have the same addresses and interface, but a packet that has been to a relay has a lower hop limit. The rules note the limits with which each server's packets enter while none of its packets has been on a circuit for a second. Only another limit counts as a return.
If a return passes for a server's packet, it has a yet lower limit the next time, so no loop lasts.

**Not chosen.** A mark does not outlast the wire, and a bit of the header is the sender's. The frame's source address is the same for both if one router brings them.

**Cost.** With `relay`, one more update of a set for each packet on a circuit.

**Tests.** `test_the_flows_of_a_server_on_the_static_link_take_a_relay`, which was an expected failure. `StopsLendingToARelayThatSendsItsPacketsBack` had returned a packet that was never lent, and now lends it first.

## A server that changes its hop limit

A second limit was still taken for a return. Now the packet must also be of a flow that has just left by a circuit, with a limit in the same range: up to 64, up to 128, or above. That costs one more set update for each packet on a circuit.
Masking the limit's low bits would not do: the ToR's own packets leave with 64 and return with 63.

A flow that lowers its own limit within its range, while it is on a circuit, sends the very bytes that a relay would send back, by the same interface. Only a record of every packet could tell them apart. It loses its relay for a minute, and no packet.

**Test.** `GoesOnLendingWhenAServerOnAStaticLinkChangesItsHopLimit`, which was an expected failure.
`GoesOnLendingWhenAFlowLowersItsHopLimit` shows what is left, and is expected to fail.

One more way was weighed, and not built: believe a flow's first lower limit, and count only a second as a return. Every true return would then go round once more, and a flow that lowers its limit twice would still pass for one.

**Cost of this last try.** None, as nothing was changed and that part is open.
