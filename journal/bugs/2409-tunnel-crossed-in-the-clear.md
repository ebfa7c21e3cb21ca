# 2409. A tunnel's packets crossed circuits in the clear

**Found by** a model that tested the connectors.

**How it showed.** 826 of 826 datagrams that were routed into an enciphering tunnel could be read on a fibre.

**Cause.** The fix of bug 436 diverted them before the tunnel. Tap and MACsec interfaces always were.

**Fix.** A static interface with a tunnel at or beneath it is left alone, unless `bypass_tunnels` is set, and `status` says so. [The design](../what-a-linux-tor-diverts.md) has the alternatives.

**Cost.** Such a ToR uses no circuits, and reports no demand, until that key is set. This kernel has neither WireGuard nor MACsec, so only tun, tap and VXLAN were tried.

**Test.** `LinuxDriverTest.LeavesATunnelsPacketsInItAndSaysWhy`, `LinuxDriverTest.DivertsNothingPastWhatLiesBeneathAStaticInterface`.

## IPsec that a card does itself

Such a packet is still in the clear at the rules. The agent now follows the kernel's IPsec states and policies, and leaves alone any static interface at or above a card that has been given one.
No key lifts that, since the packet may have its IPsec header already. The card's feature flag would not do, as it says only that the card is able. Offloaded MACsec has an interface of its own, which counts as a tunnel.

No interface here can take an offload, so `DivertsNothingPastACardThatDoesIpsecItself` makes up the kernel's message, and was not seen to fail first. `KeepsItsCircuitsBesideIpsecThatTheKernelDoes` covers the real listing and its events.
A card that is set up behind the kernel's back cannot be seen, any more than a box on the cable.
