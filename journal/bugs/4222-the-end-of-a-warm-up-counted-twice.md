# 4222. In windows, drops at the very end of a warm-up counted twice

**Found by** a model that read the code of the windows.

**How it showed.** A burst of 0.1 s that ended 30 ms before a window did made `capacity` answer 0.239. The arithmetic gives 0.266, and `--unbroken` gave 0.265.

**Cause.** A window subtracted what had been dropped by the engine's last record within the warm-up. Five minutes into a run, records can be 320 ms apart, and the last came 160 ms before the warm-up's end. What was dropped in between counted in both windows.

**Fix.** The sample clock puts a sample exactly at the end of the warm-up, and the fast engine ends a step at every sample.

**Test.** `test_a_brief_burst_at_the_end_of_a_window_counts_once`, which failed without the fix.
