# 3146. A switch that had missed forced resumes never served again

**Found by** a model that tested the operator's tools.

**How it showed.** A drained switch was off during eight resumes of its own log, or two across the upgrade. It then refused the leader for good, and `status` did not say why.

**Cause.** It took any resume that did not list its generation for a rival. That list is bounded, and 0.7.0 kept none.

**A fix that was undone.** A switch with a lower token followed any resume that more than half of the switches had accepted, since one of those would have held this switch's generation if that had ever served. `spec/forced.pml` held, but no switch loses its folder there.
With one emptied switch, the rule lost a confirmed request ([3167](3167-given-up-leader-takes-the-switches-back.md)).

**Fix.** The leader decides, by what the switches say now. Once a new round shows that more than half of them accept it, it lists the generation of a switch that has a lower token and an earlier date, and that switch follows.
Such a leader is confirming requests with or without that switch, so the step lets nobody serve who could not. The undone rule asked only whether the switches had once accepted it.

`spec/returning.pml` has switches that are emptied, copied and rolled back, and uses no date. It holds with this rule, and fails with the undone one (`ONCE_ACCEPTED_TAKES_OVER`).
The code asks for the earlier date besides, so that a command which is long on its way takes no switch from a later resume.

**Cost.** One more round, when such a switch returns.

**Test.** `SwitchRounds.ASwitchServesAfterItHasMissedMoreResumesThanOneCanList`, which was the expected failure.

## What is left

If half of the switches missed those resumes, as one of two does, the rest are too few. No request has been taken since (bug 243), and `status` asks for the `force-resume` that ends it.
Letting half take the others over fails in the model (`HALF_TAKE_OVER`): one rolled-back switch then hands the other to a leader that was given up. Only a date would stand in the way, and a clock can be wrong. A stop is better than that loss.

`TwoSwitches.OneServesAfterItHasMissedMoreResumesThanOneCanList` is the expected failure.
