# 4121. `cluster init` refused a budget that would do

**How it showed.** `cluster init --no-emulation` for 16,384 boxes asked for 97,663 packets a second. With `stale_after_ms = 400` in the fabric file, it accepted the default 25,000.

**Cause.** `init` raises `stale_after_ms` when the leader's rows need that, to 371 ms here. But it first checked whether hosts would hear their collectors in time, by the value from before. A host waits a quarter of `stale_after_ms`, so the check allowed 30 ms where the cluster would allow 92.

**Fix.** That check is repeated with the raised value before a budget is refused. Such a cluster has not been run.

**Test.** `test_a_box_for_each_of_many_tors_fits_once_rows_may_grow_older`, which failed without the fix.
