# 3028. Under other policies and rollouts, a drain evicted another pair's needed circuit

**Found by** a model that tested with a record of requests. Under `helios`, `spine_by_spine` and `all_at_once` the drain was done, and 11% dropped.

**Cause.** Only `load_aware` knew that replacing a drained circuit gains nothing. `helios` does not ask staging at all.

**Fix.** Every rollout checks room for such a move. `helios` gives a replacement the least worth, so it gets only ports that no pair wants. `greedy` still evicts circuits under the threshold unchecked, as it does for any need.

**Cost.** Under `helios`, a replacement evicts no wanted circuit even if that one's traffic would fit.

**Tests.** `DrainedPorts.NorDoesItUnderAnyOtherPolicyOrRollout`.
