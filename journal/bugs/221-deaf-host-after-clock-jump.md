# 221. After its clock jumped by a lease, an emulated host ignored frames for as long as the jump

**Found by** `fault_sim`, on seed 9293.

**How it showed.** A probe found no static path 53 ms after its host's clock had jumped 54 ms ahead.

**Cause.** The fix of bug 190 has a host that was silent for a lease ignore frames from before it woke. It dates them by the last lag between the
spine's clock and its own. After a jump that lag is wrong, and only an admitted frame renews it.

**Fix.** Frames are ignored only for half a lease after waking.

**Cost.** A host that takes longer than that to read what waited for it counts the rest as both dropped and delivered, as before bug 190.

**Test.** `HearsASpineAgainSoonAfterItsOwnClockHasJumped` in `tests/switch/frame_links_test.cpp`.
