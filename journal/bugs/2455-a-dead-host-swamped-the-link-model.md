# 2455. One dead idle host swamped the live link model

**Found by** a model that tested the live path.

**How it showed.** At 32 ToRs the model's process took a whole core, and 31 to 57% dropped on a busy machine, where a rehearsal dropped 2.5%.

**Cause.** With any ToR down, the solver took the fabric for one in which some pairs lack a link, and played three cycles slot by slot for every ToR in every round of its search.

**Fix.** Pairs count as linked if all ToRs that are up have links. On few slots, a closed form then gives each relay its share: each slot takes as much as another while it has room.
The slot by slot path, which dead rotors still need, skips idle ToRs, looks only at each slot's own links, and books its work. Small fabrics also keep their first hops over circuits beside a dead ToR, which that path had ruled out.

**What failed.** Making the old path cheaper was not enough: it still took a whole core, and dropped 28% under load. Spreading by the links' widths, as a whole fabric does, dropped 1.3% of a load that packets carry on 12 racks of 16.

**Cost.** None measured. A model that is behind for other reasons still [does not mark](3041-guessed-transit-goes-unsaid.md) the run's figures. The first case now drops 3.0%.

**Test.** `Stretches.DoNotGrowBecauseAnIdleTorIsDown`.
