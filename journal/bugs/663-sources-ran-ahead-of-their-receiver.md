# 663. Sources ran ahead of a crowded receiver, which then got no circuits

**Found by** a model that tested the core. Release 0.6.0 has it too, and its manual listed the cause as a limit of the model.

**How it showed.** 31 flows of 25 GB into one of 32 ToRs took 1,345 ms, and circuits carried 3.7% of them. The sources had sent everything in the first quarter, and
reported no demand for the rest.

**Cause.** The link model cut each flow to its share of the receiver, but also told its sender how much room its uplinks had besides, and the sender took that.
The receiver held the bytes, and served them at the right speed, but by then no source asked for its circuits.

**Fix.** A flow that its receiver holds back may exceed the model's rate only by what the receiver has unused, and by 0.5%, so that the receiver never waits for it.
[flows-at-the-receiver.md](../flows-at-the-receiver.md) had turned back-pressure down because a solution can be 20 ms old. That still holds, so flows with less than 20 ms to go are not held back,
and the receiver stays the judge of all.

| 31 flows into one ToR | Slowest, before | After | By circuit, before | After |
|---|---|---|---|---|
| The default spines | 1,345 ms | 1,037 | 3.7% | 25.7% |
| 3 static spines, 3 rotors and 4 demand-aware; 2.5 GB each | 1,018 ms | 688 | 7.0% | 37.1% |

Relays alone changed neither row: with no demand, the planner lit nothing to relay over.

**Test.** `Flows.SourcesShowDemandForAsLongAsTheirReceiverHoldsThemBack`.
