# 3138. A limited second circuit took flows off a pair's sound one

**Found by** a model that tested the connectors.

**How it showed.** A pair of Linux ToRs gained a circuit with a smaller MTU. Half of its flows then took the static link, and 15% dropped.

**Cause.** Flows were hashed over all of a pair's circuits, and one that refused a packet left it on the static interface.

**Fix.** A refused packet goes on to the next rule, which hashes it over the pair's circuits that take the most of its family. One that a relay's circuit refuses now takes its own pair's, too.
Giving the limited circuit no flows would have wasted it on small packets.

**Cost.** One more lookup for a packet that has no circuit. Up to 128 more elements for a pair with unlike circuits.

**Test.** `LinuxDriverTest.GivesWhatOneOfAPairsCircuitsRefusesToAnother`.
It was seen to fail without the fix.
