# 2403. Transit counted as demand

**Found by** a model that tested the connectors.

**How it showed.** `demand` listed a pair 1 to 2 at 0.084 Gb/s, though only rack 0 sent.

**Cause.** Only what came by a circuit was known as transit.

**Fix.** The two addresses of what enters by a static interface, from outside the rack and for outside it, are noted for a second. Such packets are neither counted nor diverted.

**Cost.** Two set lookups for each packet. Beyond 262,144 pairs of addresses in a second, transit is counted again, but never lent.

**Test.** `LinuxDriverTest.NeitherCountsNorDivertsWhatItOnlyPassesAlongTheStaticNetwork`.
