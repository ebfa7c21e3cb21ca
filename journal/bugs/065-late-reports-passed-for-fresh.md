# 65. Late reports passed for fresh

**Found by** a model that tested the data path.

**How it showed.** A proxy held one host's reports for 400 ms. Every circuit was built for traffic that had ended, and `status` was healthy.

**Cause.** A report's age ran from its arrival at a collector, and from the update's arrival at the leader. That finds a gap, but never a steady delay.

**Fix.** The sender dates each message by the receiver's clock. It knows that from the receiver's own messages: a reading was taken before it arrived, so the clock is at least that far on. It keeps the closest such
bound, so a delay on the way back does not count, and an echo of its own time corrects the bound when a clock jumps. Hosts do this for collectors, and collectors for replicas. The leader dates a report that comes
straight from a host by the last one that a collector dated. A collector tells a host whose report was stale, and the host looks for a better one.

Timing the round trip at the collector is simpler, but counts both ways, so a busy machine would have made hosts stale at half the delay.

**Cost.** 9 to 18 bytes a message. Ages are now longer by the two hops. The reports that a host sends before a collector's first answer are still dated by their arrival.

**Tests.** `tests/sim/late_reports_test.cpp`.
