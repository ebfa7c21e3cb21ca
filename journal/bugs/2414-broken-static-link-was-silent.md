# 2414. A broken static link stopped a circuit, and nothing said so

**Found by** a model that tested the connectors.

**How it showed.** 0 of 10,551 datagrams crossed a lit circuit, and `status` was healthy.

**Cause.** A packet reaches the rules only once its next hop has answered. Only a missing interface was reported.

**Fix.** A static interface with no carrier is a trouble, and so is a dead next hop to a circuit's end. A ToR with no working static interface tells the leader that it has lost those spines.

**Second fix.** The agent enters a stand-in link address for a dead next hop, so the packet goes on through the firewall to the rules. They drop it if it has no circuit.

| Option | Verdict |
|---|---|
| Rules at `postrouting` | They come before the egress firewall, which is bug 2410 |
| `dup` to a multicast group on the static interface | By reading, the kernel still resolves the packet's own destination |
| A route of our own | IPv4 routes do not expire, so a dead agent would leave a black hole |
| The broadcast address as the stand-in | It floods a live segment, and by reading an IPv6 neighbour would confirm it for good |
| A stale entry with an address of our own | Built. It expires by itself. A gateway that the kernel would avoid gets none, which was the objection to this way |

The kernel ignores an answer to ARP within a second of a change to the entry, so a rule notes the answers, and the agent makes way. A wrong first try deleted the unresolved entry, and with it the packets that waited there.

**Cost.** Traffic with no circuit gets no ICMP error. A repair is followed up to 100 ms later, or about 8 s if the agent has died. The agent lists the static interfaces' neighbours every 100 ms.

**Tests.** `test_a_lit_circuit_carries_what_is_routed_to_a_dead_static_link`, which was an expected failure. In `LinuxDriverTest`: `NamesAStaticLinkThatIsBroken...`, `NamesADeadNextHop...`, and the new `ACircuitCarriesWhatIsRouted...` and `HidesNoDeadNextHop...`.

**What that left.** A stand-in would draw traffic to a gateway that the kernel avoids, so none was given even if all the others were dead too.
Of the tests of the second fix, only the one that was an expected failure was seen to fail without the fix.

## A group of dead next hops

A gateway now gets a stand-in if every one that the kernel could choose in its place is dead too, and loses it when any of those answers. The kernel asks only for gateways that it has routed a packet to, so the agent asks for the others. It leaves alone those that have an entry, as asking would end a permanent one.

**Cost.** When one of the group comes back, the others draw their share for up to 200 ms more.

**Tests.** `ACircuitCarriesWhatIsRoutedToAGroupOfDeadNextHops` was the expected failure, and was seen to fail first. In `HidesNoDeadMemberOfAGroupOfNextHops` both members were dead, which now rightly gives stand-ins, so its second member lives.

## No route: open

A packet with no route is refused before any hook that could divert it after the firewall. Only a route of the agent's own would bring it there. One in the `default` table would yield to all others, but it would outlive a dead agent, make `connect` succeed towards racks that nothing reaches, and make a relay seem to have a route.
`ACircuitCarriesWhatHasNoStaticRoute` is expected to fail.
