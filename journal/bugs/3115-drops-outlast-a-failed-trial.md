# 3115. Drops outlast a failed trial (open)

**Found by** a model that tested the [trials](../try-before-removing.md). With the traffic of 2308, 0.05 Gb/s dropped for as long as the drain waited: live, and in rehearsals under `greedy` and `helios`.

**Cause.** Forwarding has two steady states on one wiring, and 40 ms of overload tips it into the one that drops, also with no drain. By reading, those drops then pass for usual, so trials go on past three. No fix was tried.

The same shows in two more ways. In seed 10904 of `bench/search/changes.py`, every burst after a failed trial drops 0.7% on the same wiring.
And with no drain, a pause of some pairs of that traffic leaves 0.2 Gb/s dropping, as the policy does not give them their ports back.

In seed 50885 a step's trials fail, no circuit moves, and 0.3% drops from then on. The controller has given everything back by then, so it has nothing left to undo.
A fix would have to lie in how the emulated ToRs share rotors and relays, whose solver starts from its last answer. Trying less often would only make it rarer.

**Test.** `test_drops_end_with_a_failed_trial` is expected to fail.

**Cost.** None, as it is open.
