# 582. The two engines part on flapping or overloaded traffic

Open. On `flap` at a load of 1.2 and 160 ToRs, the direct share is 0.757 in the full engine and 0.793 in the fast one, where they should agree within 0.005.
The planner gets nearly the same rows from both, and moves ten times as many circuits in one. The cause has not been traced. [The fast engine](../fast-engine.md) lists two more cases.

`test_the_engines_agree_on_a_shape` has this one as an expected failure. Its case at a load of 1.6 missed a path's share by a point for a while, and was replaced by a looser one. A model that reviewed that found it passing again, so it is back.
