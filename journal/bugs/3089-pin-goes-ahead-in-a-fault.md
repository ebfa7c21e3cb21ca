# 3089. A waiting pin took a needed circuit after a brief fault

**Found by** a model that tested with a record of requests. A pin waited for a circuit, whose port failed for a moment. The pin was then lit, and 9% dropped for good.

**Cause.** The policy clears a circuit off a failed port or fibre, and means to put it back. The pin found the port free first. An idle circuit that the policy removes in a lull is lost in the same way.

**Fix.** A change that finds no room remembers the circuits that hold its ports and fibres. If one of them goes by no operator's change, it waits until that pair has as many again, or its peak fits. `--force` ends that wait.

**What failed.** At first that wait had no other end, and the fault simulation found a step that waited for a circuit which the policy no longer wanted. It now ends eight moves' time after the fault or the lull.

**Not chosen.** Keeping the broken circuit would leave an overfull bundle, and would not cover the lull.

**An election during the fault** let the pin go, as only the leader remembered this. A new planner now supposes that each pair whose peak does not fit, and that could use the pin's ports or fibres, has lost a circuit there, and waits by the same rule.
For a step, that pair's circuit must be out of use too. Logging the cleared circuits would be exact, but would add work to every stage that commits.

**Cost.** The guess is wrong for a pin that was asked for just before the election. It then waits until that pair's fault or pause is over, or it is forced.

**Tests.** `WaitingPins.OneOutlastsAFaultForWhichThePolicyClearsItsPort`, which was not run without the fix, and `OneOutlastsAnElectionDuringThatFault`, which failed without it.
