# 3146. A switch that had missed forced resumes never served again

**Found by** a model that tested the operator's tools.

**How it showed.** A drained switch was off during eight resumes of its own log, or two across the upgrade. It then refused the leader for good, and `status` did not say why.

**Cause.** It took any resume that did not list its generation for a rival. That list is bounded, and 0.7.0 kept none.

**Fix.** A switch with a lower token follows any resume that more than half of the switches have accepted. Those had to pass the old rule, and one of them would have held this switch's generation if that had ever served.
So the list matters only until then, and a longer one is not needed. `spec/forced.pml` holds with the rule.

**Cost.** None.

**Test.** `SwitchRounds.ASwitchServesAfterItHasMissedMoreResumesThanOneCanList`. It was not run on the old code, but the tester's form with real processes failed there.
