# 613. The lab lost a datagram after an MTU had shrunk

**How it showed.** In one of four runs of `scripts/lab --seconds 5`, the case "A receiver's MTU is smaller" lost one datagram of 512, after a round in which all had arrived.

**Wrong guesses.** The faster release of circuits, and the lab's new step for relays. Neither had a part, and 0.6.0 has the same code.

**Tracing it.** A loop of that case alone lost one datagram in 149 rounds. The interfaces' counters put it on the cable with the small MTU, so the sender had steered it there after the change was known.

**Cause.** The switch takes the circuit back and grants it again with the new limit, and the clean round fell between the two. The sender then wrote the limit, a rule, and the circuit, an element of a map, in one nftables commit.
A commit is not atomic for a packet that is already in the table: it keeps the rules that it began with, but finds the newest elements. That one packet met the new circuit under the old limit.
The limits on IPv4 and IPv6 had the same gap, as did a reload of the table.

**Fix.** Limits take a commit of their own, before any element. The second commit makes the kernel give the new rules to packets of either generation. Waiting for a grace period between the two
would add milliseconds to each move between unlike receivers. The other changes that share a commit are safe in either order, as a packet that finds no element stays on its static path.

**Test.** `ANewReceiversLimitsHoldForPacketsThatAreAlreadyPassingTheRules` floods the table during each move. It failed within eight moves in six runs of six, and now passed 6,000 moves. The loop lost nothing in 539 rounds.
