# 4283. A report showed drops that were not measured

**Found by** a model that tried `run --control-only`. Its page said that nothing was dropped, and showed 0 B for drops and buffers.

**Cause.** Such a summary has zeros for its bytes. The printed summary left them out, but the page read them as measurements, and could have ranked the run above one that emulated traffic.

**Fix.** The page leaves out every figure and chart of traffic for such a run, and runs that include one are not ranked.

**Test.** `test_the_report_shows_no_figure_of_traffic`, which failed without the fix.
