# 406. After an election, a dark circuit of the planner's held up a step

**Found by** a model that read the first fix of [323](323-later-steps-overtook-a-held-step.md), which caused it.

**How it showed.** A schedule's only step waited for traffic. Planning was resumed, built a circuit, and was paused. That circuit's switch died, and the leader too. The step then waited for that switch, and `status` spoke of "the steps before it".

**Cause.** A new leader took all that differed from the wiring before the schedule to be the work of earlier steps.

**Fix.** The committed state now keeps what the steps have lit, and nothing is guessed. See 323.

**Cost.** None of its own.

**Test.** `StepThatCountsOnNothing.GoesThoughACircuitOfThePlannersIsDark`.
