# 421. A step that fell due while its switch restarted counted on nothing

**Found by** a model that tested the fix of [323](323-later-steps-overtook-a-held-step.md).

**How it showed.** A removal fell due while its switch was down, and then waited for traffic. The switch of its replacement died, and the pair's only lit circuit went when the traffic ended.

**Cause.** Such a step may start though its own switch's new circuits are dark. `unlit_from` then stays behind, and footings were built only up to there.

**Fix.** A step that removes a circuit ahead of `unlit_from` gets a footing of its own, with the circuits of all steps before it.

Advancing `unlit_from` would be simpler, but a new leader would then let later steps go without circuits that were never lit.

**Cost.** Each such step reads the steps since `unlit_from` again.

**Test.** `WithheldStep.KeepsItThoughItFellDueWhileItsSwitchWasDown`.
