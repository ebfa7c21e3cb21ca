# 325. One job's traffic ended another job's notice

**Found by** a model that tested notices.

**How it showed.** Two jobs announced 100 Gb/s on one pair, 40 to 49 ms apart. The second waited a dark time for its circuit, 40 times of 40.

**Cause.** The second job's guess asked for two circuits, but closed when the pair rose to one, which was the first job's. The dark circuit was then called off.

**Fix.** A guess stays open until the pair has risen by its own circuits above the other traffic, as in [326](326-notice-beside-unannounced-traffic.md). A notice that comes later but starts sooner enlarges the open guesses that it overlaps.

ToRs cannot tell whose bytes they count. So once a job's traffic is due, any traffic of the pair is still to its credit. Otherwise one job's false notice would cost another its trust.

**Cost.** If the other traffic does not come, the guess holds its circuits until it lapses.

**Tests.** `Announced.AnotherJobsTrafficDoesNotEndANotice` and `Announced.AJobIsNotBlamedForOtherTrafficThatEndsOrNeverComes`.
