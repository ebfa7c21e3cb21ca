# 140. `cluster restart` took every host's circuits at once

**Found by** a model that tested the operator's tools.

## How it showed

With four hosts, no circuit of any carried a ping for 577 ms.

## Cause

A host is ready once it is connected, but switches give it no circuits until its last process's lease has ended. The restart went on after 0.1 s.

## Fix

It waits one lease after each host. A host cannot tell when its circuits are all back, as it does not know which it is due, so the bound is simpler than a signal.

## Cost

About a second for each host: over an hour for 4,096 real ToRs.

## Test

`test_a_restarted_host_has_its_circuits_before_the_next_loses_its_own`. The script's longest gap is now 103 ms, on a loaded machine.
