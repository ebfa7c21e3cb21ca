# 350. A request that moved nothing hid a repeat from `schedule rollback`

**Found by** a model that tested the operator's requests.

**How it showed.** A bad schedule was applied twice, with an unpin, an undrain of a rotor or a setting between. The rollback ended `done`, and left the bad wiring.

**Cause.** Whether a request had moved circuits was judged by its kind alone.

**Fix.** Unless it is a schedule, a restore or a rollback, the epoch must also have risen before the next request.

**Cost.** None. A step of the first schedule that commits just after the other request is still put down to that request.

**Since then.** [392](392-never-begun-schedule-hid-a-repeat.md) replaced this rule, and removed that cost.

**Test.** `Access.ARequestThatMovesNothingDoesNotHideARepeat`.
