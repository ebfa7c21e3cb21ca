# 2409. A tunnel's packets crossed circuits in the clear

**Found by** a model that tested the connectors.

**How it showed.** 826 of 826 datagrams that were routed into an enciphering tunnel could be read on a fibre.

**Cause.** The fix of bug 436 diverted them before the tunnel. Tap and MACsec interfaces always were.

**Fix.** A static interface with a tunnel at or beneath it is left alone, unless `bypass_tunnels` is set, and `status` says so. [The design](../what-a-linux-tor-diverts.md) has the alternatives.

**Cost.** Such a ToR uses no circuits, and reports no demand, until that key is set. Encryption that a card does by itself is not seen. This kernel has neither WireGuard nor MACsec, so only tun, tap and VXLAN were tried.

**Test.** `LinuxDriverTest.LeavesATunnelsPacketsInItAndSaysWhy`, `LinuxDriverTest.DivertsNothingPastWhatLiesBeneathAStaticInterface`.
