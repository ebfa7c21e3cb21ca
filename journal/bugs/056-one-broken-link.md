# 56. One broken link lost all of a pair's bytes

**Found by** a model that tested the data path.

**How it showed.** A switch and one host could not reach each other. A pair whose circuit or rotor slot ended there lost everything for as long as the fault lasted,
and `status` counted no unreachable pair. A spine that came back lost bytes in the same way, to the hosts that had not dialled it yet.

**Cause.** Every spine told every host whom it could not reach, but hosts only counted these lists as votes on whether a whole host was down.

**Fix.** See [link-health.md](../link-health.md). Each list now marks that spine's links as broken, and routes, circuits, spread traffic, flow notes and `status` go around
exactly those. A host also says when it does not hear a spine, as otherwise a link that is lost one way looks healthy to the only node that can tell the others.

**A wrong first try.** Two hosts that each lose half of the spines may have none in common. I first sent such bytes to any relay, to find the rest of the way. That lost 70%:
the relay often had no one-hop way on. The sender now routes as if the spines that it cannot hear worked for the others.

**The same place, another fault.** A host that woke from a pause found that every spine had been silent, and dropped its bytes as `no_route`. So did all hosts after a freeze of the
whole cluster. Time in which a node did not run no longer counts as its peers' silence.

**Cost.** One byte in each message of frames. A link comes into use one round trip later. A host's death makes the others revise their routes once for each spine that notices, not once.

**Tests.** `tests/sim/broken_links_test.cpp`, `PathView.CountsThePairsThatSingleLinksCutOff`.
