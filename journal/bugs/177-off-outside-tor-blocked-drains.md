# 177. A drained outside ToR that was off blocked later drains

**Found by** a model that tested the fixes for drains.

**How it showed.** In a cluster made by `up` and then given a `tors.toml`, ToR 3 was drained and its agent stopped. The drain of ToR 4 never ended.

**Cause.** The leader knew real ToRs only by a layout with no static spines' processes. Elsewhere it wanted every host's word that the spines do not hear ToR 3, and only emulated hosts can give that.

**Fix.** A host reports that it sends on nothing but circuits, and then has no say in who is off. If only such hosts report, a silent host whose ToRs are drained is off.

**Cost.** One byte in a periodic report, once there has been a drain.

**Test.** `test_a_drained_tor_that_is_off_holds_up_no_other_drain`.
