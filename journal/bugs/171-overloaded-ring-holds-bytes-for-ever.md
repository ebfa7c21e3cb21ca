# 171. An overloaded ring held its bytes for ever

**Found by** a model that tested the rehearsal commands.

**How it showed.** With one static spine and 100 ToRs, rows to `*` delivered nothing, and the buffers stayed full.

**Cause.** On long routes the search for steady rates swings, and the solver then follows the traffic hop by hop. With 9,900 routes of 50 hops that was too much work, so it kept the search's last guess,
which can have transit fill every link and no source send. Nothing changed after that, so it never searched again.

**Fix.** In that case, on routes of over eight relays, all sources are slowed by one factor until the fullest link fits.

**Cost.** Such a solution is cautious: it slows sources far from the fullest link too, and drops nothing at relays.

**Test.** `Budgets.AnOverloadedRingKeepsMovingWithinItsLinks`, at 100, 130 and 300 ToRs.
