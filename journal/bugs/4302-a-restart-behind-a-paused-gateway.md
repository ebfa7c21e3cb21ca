# 4302. A restart behind a paused gateway skews the live counters

**Found by** a model that tested the streams. **The second cause is fixed, and the first is open.** Recorded runs are right.

**How it showed.** There were 32 ToRs on four hosts, two gateways, and 250 GB/s of traffic. One gateway was paused. 0.1 s later a process was killed and started again, and 3 s later the gateway woke.

| Restarted | The metrics | Before streams |
|---|---|---|
| A demand-aware switch | 7.3 GB were in no counter in one run, and 1.9 GB counted twice in another | 2.7 and 6.0 GB counted twice |
| A host | 2.6 GB were added to `tor_down` when the gateway woke | 2.1 GB |

**Causes.** The first comes from reading. The second showed in simulated time, where the switch took a living host for dead.

- The switch had told the senders that it had passed those bytes on, and they waited in the gateway. A receiver counts such a loss from the sender's next message, and that boot sends no more. A switch that dies behind any silent link would do the same, and so does one that dies with a gateway that holds its frames.
- A late frame of the old boot looks like a new boot's, since boots have no order. It draws the switch back to the woken gateway, whose report of the old boot's death then closes the new boot's link.

**Rejected.** Ignoring the boot that was heard before the present one. If the late frame is the first of its boot to arrive, that would shut out the living process.

**Fix of the second.** A boot that takes a message which was sent after another was first heard has outlived that one. A dead boot can never do that to a living one. `Stream::take` then ignores the frames of the outlived boot, so they reach neither the emulated link nor the choice of gateways.
The verdict lapses when the survivor dies, since a process that was only paused can outlive its replacement. One former boot is remembered, so two restarts within one pause of a gateway are not covered.

`LateBoot.AGatewayThatWakesNeitherRevivesTheDeadBootNorBlamesTheLivingOne` failed without it. The live run above was not repeated.

**What the first would need.** A switch calls bytes passed on when it has sent them. It would have to wait until their receiver has acknowledged them, and the sender would then write off some that did arrive. Neither end can know which frames a dead switch's last gateway holds, and a counter cannot be taken back.
So this only trades missed bytes for bytes counted twice, and was not built. Late frames that are now ignored turn some of the second kind into the first.
