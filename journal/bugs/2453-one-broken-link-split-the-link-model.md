# 2453. One broken link split the link model in two

**Found by** a model that tested the live path.

**How it showed.** A host lost its link to the first static spine, which none of the traffic used. Its circuits stopped relaying, and 45% dropped.

**Cause.** That host took the second spine for the model's, and the others kept the first.

**Fix.** Every host knows each spine's broken links, so all take the first of the spines that reach the most ToRs.

**Cost.** The model moves, and starts with empty queues, when a link to its spine breaks or mends. If every always-on switch has lost some host, there is no common choice, and the split [remains](3042-link-model-splits-with-no-whole-switch.md).
A demand-aware switch would often still reach all hosts, but the model's work would then delay its agent.

**Test.** `RelayedPair.GoesOnIfTheRelayLosesItsLinkToTheFirstSpine`.
