# 2819. A receiver's firewall drops what a circuit brings

**Found by** reading [receivers.md](../receivers.md). It is reproduced, and open.

**How it showed.** With a rule that drops all from a circuit interface, the ToR still says that it takes everything.

**Cause.** The intake follows interfaces and their settings, and not the firewall.

| Option, none of them built | Why not |
|---|---|
| Accept in a chain of our own | A drop in any table is final, and circuits must not pass a firewall |
| Have packets enter as if by a static interface | It passes the operator's rules for the circuit interfaces |
| Send probes | A firewall may treat them otherwise than the traffic |
| Count before and after the firewall, and take nothing while nothing passes | The likeliest. It needs a second table, of the `inet` family. It would blame a sound port for one forbidden flow, and miss a firewall that lets only known connections in |

**Test.** `LinuxDriverTest.TakesNoCircuitWhosePacketsItsFirewallDrops`, an expected failure.
