# 3030. `notices ready` counted a circuit to a dead ToR

**Found by** a model that tested the core.

**How it showed.** It exited 0 while `status` said that the ToR could not receive. A reservation had `dark` 0 likewise, and `explain` said that the pinned circuit would yield.

**Cause.** Both used the rule by which a schedule may wire a ToR that is off.

**Fix.** They count only circuits that both ends can use. A reservation is still `done` by the schedule's rule, so it can be made for a ToR that is off.

**Cost.** None.

**Tests.** `NoticeDelivery.ACircuitToAToRThatIsOffMakesNoJobReady`, and `Reserving.ACircuitToAToRThatIsOffCountsAsDark`.
