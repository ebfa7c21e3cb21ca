# 273. After ToRs were added, a repeat with the same file and request id acted again

**Found by** a model that tested the core and the operator's tools.

**How it showed.** A `fabric apply` with no `tors`, and a `schedule apply` of a shown wiring, were repeated after a growth. Both undid later requests.

**Cause.** The id is bound to the request as it was filled in: with `tors`, and a disconnect for every other port.

**Fix.** The id leaves out what was filled in. The client also asks whether the log has the id that 0.5.0 would have made, and then uses that.

**Not taken.** Binding the id to the file's text. A repeat with another comment or layout would act again.

**Cost.** Such a request of 0.5.0 is known after the upgrade only until the cluster grows. Its id holds a size that nobody has recorded.

**Test.** `test_a_repeat_after_a_growth_has_no_effect` in `tests/e2e/test_cluster_commands.py`. `Call.TakesTheIdUnderWhichAnEarlierReleaseCommittedIt`.
