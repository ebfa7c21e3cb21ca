# 940. Neither `explain` nor a refused reservation said that a rack was absent

**Found by** a model that tried the manual on a cluster with absent racks. A reservation got `no_port`, "no spine that works has free ports", which tells a scheduler to wait or raise its priority. `explain` spoke only of the pair's rate.

**Cause.** Both looked at drains circuit by circuit, and such a pair has none.

**Fix.** Both name a ToR that is drained as a whole, and the reservation's reason is `drained`.

**Test.** `AbsentTors.AReservationAndAnExplanationNameTheRackThatIsMissing`.
