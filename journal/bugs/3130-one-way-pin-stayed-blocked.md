# 3130. A one-way pin stayed blocked after a schedule had made its link

**Found by** a model that read the leader's code.

**How it showed.** A cluster with a one-way pin restarted as duplex, so the pin was blocked. A schedule then made that link. `status` still called the pin blocked, and planning took its circuit away. A new leader would have kept it.

**Cause.** Whether such a pin fits depends on the wiring, but the leader asked again only when pins or reservations changed.

**Fix.** It also asks when a stage builds the pin's circuit. It costs nothing where every pin fits.

**Test.** `OtherEquipment.AOneWayPinHoldsOnceAScheduleHasMadeItsLink`, seen to fail first.
