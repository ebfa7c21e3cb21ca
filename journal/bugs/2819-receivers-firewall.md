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

## A try at small losses

I let any loss in three periods start a trial, and any loss on the static interfaces clear it. That noticed the small part, and the driver's other tests of firewalls passed.
But with a sound port, and a firewall that forbids one sender of ten from everywhere, it closed the port twice in 90 s. Nearly every firewall drops something, and each closure puts a whole circuit's traffic on links that may have no room for it.
That would harm correct setups to catch a wrong one, as in [3157](3157-forbidden-port-closed-a-sound-circuit.md), so it was not kept. A trial that moves only the suspect flows would need the sender's help.

**Cost of this last try.** None, as nothing was changed and that part is open.
