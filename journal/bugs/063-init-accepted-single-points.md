# 63. `cluster init` accepted placements that one machine could stop

**Found by** a model that tested the traffic's paths.

## How it showed

It took one gateway, one collector, or two replicas, though it promises to refuse what cannot survive the loss of a machine.

## Cause

The check looked only at replicas and at static and rotor paths, and always allowed one replica to be lost.

## Fix

It refuses a machine that holds every collector, every gateway, half of the replicas, or over half of the demand-aware switches, since requests are refused without those. So one replica is refused too.
A fabric's only demand-aware spine has to be somewhere, and is allowed. With one ToR host there are now two collectors by default.

## Cost

`cluster init` no longer makes a cluster of one or two replicas. Existing ones run as before, and `up` still makes them.

## Test

`Placement.RefusesWhatOneLostMachineWouldBreak`. The three scripts pass.
