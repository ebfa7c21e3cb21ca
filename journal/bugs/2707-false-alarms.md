# 2707. False alarms from `ping` and `replay`

**Found by** a model that tested the pages and commands.

**How it showed.** `ping` exited 1 on a healthy fabric with only rotors. With an absent host off, `replay --out` warned that reports did not arrive.

**Cause.** The default path was static whatever the fabric had, and reports were expected of absent ToRs.

**Fix.** `ping` takes a kind of path that exists, and only installed ToRs count.

**Cost.** None.

**Test.** `tests/e2e/test_cluster_folders.py`, which failed on 0.7.0. Also `tests/e2e/test_absent_tors.py`.

## pairs.csv gave a bad port's loss to no pair

**Cause.** A source books its streams as delivered when they leave. What a switch then lost went to the last row, `*,*`, though a circuit's frames name their pair.

**Fix.** A switch books what it drops from a circuit's frames to that pair, or to the pair whose bytes the circuit relays. That covers lossy and failed ports, and frames that meet the dark.

**Test.** `test_a_bad_port_costs_the_pair_whose_circuit_it_carries` in `tests/e2e/test_pairs.py`, which was the expected failure.
