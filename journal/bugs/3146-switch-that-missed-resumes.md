# 3146. A switch that had missed forced resumes never serves again (open)

**Found by** a model that tested the operator's tools.

**How it showed.** A drained switch was off during eight resumes of its own log, or two across the upgrade. It then refused the leader for good, and `status` did not say why.

**Cause.** It took any resume that did not list its generation for a rival. That list is bounded, and 0.7.0 kept none.

**A fix that was undone.** A switch with a lower token followed any resume that more than half of the switches had accepted, since one of those would have held this switch's generation if that had ever served. `spec/forced.pml` held, but no switch loses its folder there.
With one emptied switch, the rule lost a confirmed request ([3167](3167-given-up-leader-takes-the-switches-back.md)).

**Left to try.** Follow such a resume only if its list cannot tell, being full or newer than the switch's own, and its date is the later. Model it with emptied switches and wrong clocks first.

**Test.** `SwitchRounds.ASwitchServesAfterItHasMissedMoreResumesThanOneCanList`, an expected failure.
