# 398. The live page showed no drops when bytes died with a switch

**Found by** a model that tested the connectors and monitoring.

**How it showed.** A rotor switch hung and was killed. `/metrics` had 70 MB of 1 GB dropped. `/v1/live` had the trouble that says so, and beside it 0 dropped for every cause.

**Cause.** The fix of bug 101 keeps written-off bytes out of the ledger, which the recorder audits, and adds them for `status` and the metrics. The live view still summed the ledger.

**Fix.** A record also carries the drops of `FrameLinks::shown()`, and the live view takes its totals and rates from those. The ledger's drops now have no reader but the recorder.

**Cost.** 64 bytes in each record.

**Tests.** `TrafficViewTest.DropsIncludeWhatWasWrittenOffAndNotWhatAPeerHasShown`, and `HostsEnd` in `tests/switch/frame_links_test.cpp`.
