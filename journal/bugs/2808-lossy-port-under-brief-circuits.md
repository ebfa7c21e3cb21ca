# 2808. A lossy port is not set aside while its circuits last under 40 ms

**Found by** reading bug 668.

**How it showed.** With a new peer every 35 ms, a port that lost 5% carried 1.4 s of the 2.1 s of traffic.

**Cause.** A sound transceiver counts bad packets as its light comes, so a report counts only if its circuit was lit throughout. A report's span and its way take 30 ms.

**Fix.** Every driver says since when it has counted. The ToR turns that into the switch's time, by the date on the switch's last message, and errs towards the past. A Linux ToR reads a count every 2 ms for half a second after it has risen.

**Cost.** A date in each message from a switch to a host.

**The Linux driver's count** is the kernel's `rx_crc_errors`. No virtual interface that we could make raises it, so a test shows only that it is read.

**Test.** `test_a_lossy_port_is_set_aside_though_its_circuits_last_under_40_ms`, which was an expected failure, now also at 20 ms.
