# 814. One absent rack holds back drains and schedules that would fit

The margin below has been replaced by [an estimate of all pairs](../room-at-every-size.md). The large dry run had [other causes](../dry-runs.md#beside-absent-racks) too.

**Found by** a model that tried a large schedule beside absent racks. On duplex switches at 4,096 ToRs, its dry run was done in 68 ms with every rack present. With one absent, changes were blocked,
and the dry run ended as `too_long` after 4.8 core-seconds. At 1,024 ToRs, a drain that needed 42% of a ToR's rotors waited for good.

**Cause.** Beside any drained ToR, a receiver needs room for three times its traffic ([174](174-drain-overfills-shared-routes.md)). That rule was made for an hour's maintenance, and racks may be absent for months.

**Tried.** [A margin](../paths/margin-by-share-of-drained-tors.patch) of a quarter, plus twice the share of ToRs that are drained. A sweep drained all eight demand-aware spines of 16 to 300 ToRs, of which one, an eighth or a third were absent, in the fast engine.

| | Three times | By the share |
|---|---|---|
| Of 188 loads that fit without circuits, done with no loss | 103 | 143 |
| Of 184 that are 3 to 30% too high, dropped | 5 | 9 |

Five loads dropped only with the new margin. The full engine confirmed the three that it was given, at 0.02 to 0.33%. So the margin stays. It hides errors of the estimates, one of which the sweep brought out: [815](815-drain-beside-absent-racks-dropped.md).
The sweep was not repeated with that fix.

**Kept.** Whether a relay is drained is now read from a table, and not by a binary search. With 512 absent racks, that took the dry run from 7.5 core-seconds to 6.5.
