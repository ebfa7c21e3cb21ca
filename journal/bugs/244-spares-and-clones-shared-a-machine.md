# 244. Spares and clones put half of the voters on one machine

**Found by** a model that tested the operator's tools.

## How it showed

On four machines both spares were on one. After two replacements it had two of three voters, and `status` was healthy. `cluster clone --replicas 4` on three machines did the like.

## Cause

Spares were dealt over only the machines after the replicas. Only `init` checked a placement, and only its first voters.

## Fix

Replicas and spares are dealt in one round over all machines. A clone that would put half of its voters on one machine is refused, if it has three machines and three replicas.
Whatever led to it, half of the voters on one machine is now the trouble `few_voters`, and `cluster split` notes it.

## Cost

On three machines a cluster is not healthy between the `replica add` and the `replica remove` of a replacement. It cannot be cloned to four replicas.

## Test

`Placement.SpreadsSparesAndTheReplicasOfAClone` and `test_half_of_the_voters_on_one_machine_are_a_trouble`.

## What was not done

`replica add` and `replica remove` do not refuse. On three machines every replacement passes through such a state, and removing a dead voter always leaves the cluster better off.
