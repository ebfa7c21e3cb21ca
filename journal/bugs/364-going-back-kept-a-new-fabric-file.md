# 364. Going back by the manual failed once `fabric apply` had run

**Found by** a model that tested the operator's tools, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** After an upgrade, a `fabric apply` and the manual's steps back, 0.3.0 and 0.4.0 refused `fabric.toml` for an unknown key. After a `replica remove` as well, 0.5.0 never got ready.

**Cause.** The steps put back only the data. Commands also rewrite `fabric.toml` and `cluster.toml`.

**Fix.** The steps copy the cluster's folder too, and put it back.

**Cost.** None.

**Test.** None in the suite, which has no old programs. With both files put back, the programs of 0.3.0, 0.4.0 and 0.5.0 each started and showed their pin.
