# 436. With a tunnel as the always-on interface, a lit circuit carried nothing

**Found by** a model that tested the Linux driver against what users of similar tools report.

**How it showed.** With a tun device among `static_interfaces`, a pin ended as lit and `status` was healthy. Not one of 100 datagrams took the circuit.

**Cause.** The forwarding rule writes the broadcast address into the frame's Ethernet header. A tunnel's packet has none, so the rule failed, and the packet went on into the tunnel.

| Option | Verdict |
|---|---|
| Refuse such an interface, and say so | Honest, but WireGuard and IPIP are common underlays |
| Push a header with `tc` | Needs an action that many kernels lack, and a second set of rules to guard and restore |
| `fwd ip to 255.255.255.255`, which has the kernel build the header | On paper: with `arp off`, which suits a one-way link, Linux addresses the frame to the sender itself |
| **The same, to the group of all hosts** | Built. Multicast is mapped before `arp off` is looked at, and every card accepts that group |

Forwarding to a neighbour takes one from the hop limit, and drops a packet that has only 1 left. So limits of 1, 2 and 255 stay in the tunnel. Ethernet keeps its own rule, which changes no packet.

**The rest of its kind.** Each was a circuit that is lit and healthy, and does not deliver.

| Case | Before | Now |
|---|---|---|
| A circuit interface that is not Ethernet | Frames were sent into it, header and all, and lost | It is not used at either end, and is a fault |
| The listed interface lies beneath a VLAN | The tag crossed the circuit, to a receiver with no such VLAN | Tagged frames stay where they are |
| The route uses an interface that is not listed, such as the VLAN or tunnel above the listed one | Nothing was counted or said | `circuit_limits` names the route |

A route lookup knows nothing of rules that go by a packet's source or mark. So it is believed only while no packet for that ToR has lately been counted.

**Tests.** Five in `tests/drivers/linux_driver_test.cpp`, from `SteersFromATunnelAsFromEthernet` on. All failed before. The test kernel has tun, but no WireGuard, IPIP or GRE.
