# 353. The repeat of a schedule that the switches had held ended `replaced` (open across an election)

**Found by** a model that tested the outcomes of requests.

**How it showed.** A schedule ended `committed`, as its switch was frozen. The switch woke and held it for seconds, and a later schedule turned the port. The repeat of the first was told that it had been undone before the switches held it.

**Cause.** The leader dropped a request when its client left, so nothing logged that it had been held.

**Fix.** The leader watches such a request until the log says how it ended. It watches up to 64, one for each id, and they take no place from other requests.

**What is left.** A new leader does not know the circuits of a request that nobody repeats to it. If that request is held and undone before its repeat, the repeat ends `replaced`. The text now says only that the switches were not seen to hold it.
Two designs would go further, and neither was built. Followers could work out each request's ports as they apply it, but a replica that starts from a snapshot would still lack them. Keeping the ports in snapshots is exact, but changes their format,
and costs up to 6 bytes for every port and request.

**Cost.** A little work each turn for each watched request.

**Tests.** `tests/sim/late_repeats_test.cpp`, where the case with an election is expected to fail.
