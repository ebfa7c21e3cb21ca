# 245. `cluster init` did not try the loss of a machine that had only ToRs

**Found by** a model that tested the operator's tools.

## How it showed

With a wiring of the operator's own, `init` accepted 15 machines. Losing one that had only a ToR host left 66 pairs of other ToRs with no path.

## Cause

Paths were counted only for a machine that had a static or rotor switch.

## Fix

`check_machine_losses` tries every machine against every need, and counts paths as `status` does. `init` refuses what fails it. `cluster split` runs it too.

## Cost

One count of paths for each machine, in `init` and `split`. With 4,096 ToRs on 4,300 machines that is 0.3 s of processor time, or 3 s without rotors.

## Test

`test_init_tries_the_loss_of_a_machine_that_has_only_tors`.

## What was not done

`split` prints a note and does not refuse. It must go on working for clusters that exist, and for one that is being moved onto the machines that it has left.
