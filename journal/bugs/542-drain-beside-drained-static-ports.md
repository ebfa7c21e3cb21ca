# 542. A drain dropped traffic beside drained static ports or ToRs

**Found by** a model that tested the fix of [bug 174](174-drain-overfills-shared-routes.md).

**How it showed.** In 4 of 570 random cases, draining the demand-aware spines dropped 9 to 35 Gb/s for good. Three had no rotors, spread traffic and a drained static port. One had three of its twelve ToRs drained.

**Cause.** The estimates take spread traffic to load all static links alike, and a receiver to have all of its relays. The fix of 174 doubted them only beside drained rotor ports.

**Fix.** The same rule for every drain that sets one ToR apart. Spread traffic counts three times on the pair's static routes, and a receiver that has lost a relay needs room three times over.
The four cases now drop nothing, and nor do 201 fresh ones. I did not count how many more drains wait.

**One more.** Of 1,200 fresh cases of 174's sweep, one dropped 0.04 Gb/s. Its drained rotor port was a relay's, and belonged to neither end of any pair. So the rule now holds whichever ToR has lost a rotor port.

**Tests.** `DrainedPorts.DrainedRelaysPutTheRoomInDoubt`, and three cases of `test_a_drain_drops_nothing_for_good`.
