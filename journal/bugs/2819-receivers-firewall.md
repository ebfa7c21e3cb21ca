# 2819. A receiver's firewall drops what a circuit brings

**Found by** reading [receivers.md](../receivers.md).

**How it showed.** With a rule that drops all from a circuit interface, the ToR still says that it takes everything.

**Cause.** The intake follows interfaces and their settings, and not the firewall.

| Option | Verdict |
|---|---|
| Accept in a chain of our own | A drop in any table is final, and circuits must not pass a firewall |
| Have packets enter as if by a static interface | It passes the operator's rules for the circuit interfaces |
| Send probes | A firewall may treat them otherwise than the traffic |
| Note each packet before the firewall, and strike it off after | An allocation for each packet, and NAT changes the key |
| Count before and after the firewall | Built, in a second table of the `inet` family |

**Fix.** Counts alone would blame a sound port for one forbidden flow. So a suspect port is closed for 2 s, and is cleared if the static interfaces then lose the same traffic. They would also miss a firewall that lets only known
connections in, so packets that open a connection are counted by themselves. [The manual](../../docs/internals/drivers.md#a-receivers-firewall) has the rule.

**Cost.** Three more set updates for each packet from another rack. Forbidden traffic that fills half of its sort keeps a sound port unused for 100 ms to 2 s, less and less often. A bad port loses 300 ms of traffic, and 100 ms at each later try.

**Tests.** `LinuxDriverTest.TakesNoCircuitWhosePacketsItsFirewallDrops` was an expected failure. It sent packets for no rack, which now count as relayed ones, so it was rewritten to send the rack's own.
`KeepsACircuitWhosePacketsItsFirewallDropsFromAnywhere`, `RelaysNothingThatItsFirewallWouldDropEvenAfterAFlush`.

**Still open.** A loss of under half of a sort goes unnoticed. `NoticesAFirewallThatDropsASmallPartOfWhatACircuitBrings` is expected to fail. The rewritten test and the two beside it were not run without the fix.
