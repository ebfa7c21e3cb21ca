# 2220. After links became slower, a renewal was `done` with too few circuits

**Found by** a model that tested the core.

**How it showed.** A job of 200 Gb/s kept its two circuits when `link_gbps` fell to 50.

**Cause.** A renewal compared only the pairs.

**Fix.** Each new leader, and each restore, counts what every job's rates call for. What a job lacks is placed as a broken circuit is. Until then it is `dark`, and a renewal commits but is not `done`.

**Cost.** One pass over the reservations for each new leader.

**Tests.** `OtherEquipment.SlowerLinksGiveAJobMoreCircuitsOrCountThemAsDark`.
