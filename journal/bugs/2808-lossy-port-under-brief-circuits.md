# 2808. A lossy port is not set aside while its circuits last under 40 ms

**Found by** reading bug 668. It is reproduced, and open.

**How it showed.** With a new peer every 35 ms, a port that lost 5% carried 1.4 s of the 2.1 s of traffic.

**Cause.** A sound transceiver counts bad packets as its light comes, so a report counts only if its circuit was lit throughout. A report's span and its way take 30 ms.
Dating the reports would help emulated ToRs, but a Linux ToR reads that count only every 100 ms.

**The Linux driver's count** is the kernel's `rx_crc_errors`. It has still not been seen to work: no virtual interface that we could make raises it.

**Test.** `test_a_lossy_port_is_set_aside_though_its_circuits_last_under_40_ms`, an expected failure.
