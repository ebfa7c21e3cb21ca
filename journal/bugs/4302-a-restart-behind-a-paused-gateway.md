# 4302. A restart behind a paused gateway skews the live counters

**Found by** a model that tested the streams. **Open.** Recorded runs are right.

**How it showed.** There were 32 ToRs on four hosts, two gateways, and 250 GB/s of traffic. One gateway was paused. 0.1 s later a process was killed and started again, and 3 s later the gateway woke.

| Restarted | The metrics | Before streams |
|---|---|---|
| A demand-aware switch | 7.3 GB were in no counter in one run, and 1.9 GB counted twice in another | 2.7 and 6.0 GB counted twice |
| A host | 2.6 GB were added to `tor_down` when the gateway woke | 2.1 GB |

**Likely causes,** from reading.

- The switch had told the senders that it had passed those bytes on, and they waited in the gateway. A receiver counts such a loss from the sender's next message, and that boot sends no more. A switch that dies behind any silent link would do the same, and so does one that dies with a gateway that holds its frames.
- A late frame of the old boot looks like a new boot's, since boots have no order. It draws the switch back to the woken gateway, whose report of the old boot's death then closes the new boot's link.

**Rejected.** Ignoring the boot that was heard before the present one. If the late frame is the first of its boot to arrive, that would shut out the living process.

**What a fix would need,** from reading the code for two gateways. It was not run again on that.

- `Stream::take` and `FrameLinks::admit` each turn to any boot that speaks, so both need the rule. One that would not shut out the living: a boot that was replaced stays so once its successor has acknowledged something sent after it was first heard. A dead boot can never do that.
- A switch calls bytes passed on when it has sent them. It would have to wait until their receiver has acknowledged them, and the sender would then write off some that did arrive.
