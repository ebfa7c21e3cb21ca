# 13. A given-up leader wired a restarted switch

**Found by** a model that tested the core.

**How it showed.** It won the race to admit the switch in under half of the restarts. The switch then held an epoch that the survivors
lacked, so they halted.

**Cause.** Admissions and commands were left to the switch to refuse, and a restarted one refused nobody. The leader went on though it knew
that it was superseded.

**Fix.** The switch remembers the generation ([12](012-restarted-switch-forgets-generation.md)). In case it has lost its folder too, a
leader that too many switches refuse listens to none, and so admits none.

The script that first showed it never saw a halt again. On a machine at a load of 90, about one run in five still failed, as `status` or a switch
gave no answer in time. Those whose logs were kept came in the same second in three separate clusters, beside a burst of other work, and
no process had exited.

**Cost.** None.

**Tests.** `ALeaderThatKnowsItWasForcedOut...` in `tests/sim/switch_quorum_test.cpp`.

A script of the first case empties every data folder and runs a bare `force-resume`. The first fix of [bug 382](382-voter-with-its-own-data-folder-given-up.md) refused that. Since the second, the script passes unchanged.
