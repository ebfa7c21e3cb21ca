# 4241. A test of the Linux driver raced the kernel's link state

**Found by** CI, under the thread sanitizer on a loaded machine.

**How it showed.** `ACircuitCarriesWhatIsRoutedToAStaticLinkWithNoCarrier` counted no packet on the circuit. Four copies side by side, at a load of 90, failed 8 runs of 634.

**Cause.** `ip link set ... down` returns once the carrier's flag has changed. The kernel acts on that later, in a worker thread, and then forgets the link's neighbours.
If that came after the test's first packets, they went with their neighbour, and the count was 0 for 2. If it came after the driver's stand-in, the last packet waited for a new one, and the count was 0 for 1. Both were seen.
The driver's clock is virtual in these tests, so `pass(2s)` gives the kernel no time.

**The product.** By reading, it has no such race. The same event wakes the driver, and it reviews the neighbours every period too, so a stand-in that was forgotten is entered again for the next packet.
Packets that wait for a neighbour at that moment are dropped by the kernel, with or without the driver.

**Fix.** Every command that a test runs now returns only when the kernel has finished with each link. That also covers the links that each test makes, whose queues start as late.

**Test.** The same test, with its assertions unchanged, passed 700 runs of 700 in the same way, at a load of 75.
