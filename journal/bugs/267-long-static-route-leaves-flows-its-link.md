# 267. A stream on a long static route took no room from flows

**Found by** a model that tested rehearsal.

**How it showed.** With one static spine, a ToR got a stream from 99 hops away and a flow from nearby. It received 377 Gb/s on links of 280.

**Cause.** A frame takes a frame period or two for each hop. These came seconds after the receiver had given their time to flows. They were also too old for the
book of its servers, so other streams could fill those as well.

**Fix.** For a route of over eight hops, the source sends a note ahead, in one hop. The receiver charges its books then, and takes what found no room from the frame when that comes.
The ToR now receives 278 Gb/s. Charging late frames to the present was rejected on paper: the flow can be over before the first has come.

**Cost.** One more small record for each such frame. If the note is lost, the frame is not judged at the receiver. If a failure reroutes the frame, it can be charged twice.

**Test.** `LongStaticRoute.TakesItsRoomFromFlowsAndFromOtherStreams`, and the `WideSeeds` of the physical limits, which have as few as one static spine.
