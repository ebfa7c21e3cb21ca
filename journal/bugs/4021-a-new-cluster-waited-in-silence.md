# 4021. A new cluster on machines that booted after `cluster init` waited in silence

**Found by** a model that ran the product as an operator would.

**How it showed.** No leader was elected, and nothing was logged. `cluster wait` from a copy of the folder said only that the replicas were not ready.

**Cause.** Such a share could be a saved copy on a machine that has lost its data, so its replica needs leave to found a log (bug 2115). Only the very folder that `cluster init` wrote could give it, and only `status` said so. Machines that are made for a cluster boot after `init` as a rule.

**Fix.** The guard stays. `cluster wait --new` gives the same leave from any folder with a replica's key, on the operator's word. The replicas log that command every 30 s, and a wait that fails prints what they wait for. Leave is only one of three conditions, so a share's record of a founding, or a switch that has had a leader, still prevents a second log.

## `/readyz`

A container needs a probe that speaks for its own machine, and `/healthz` speaks for the cluster. The supervisor asks its own processes twice a second.

| Not taken | Why |
|---|---|
| Ready while every process says that it is | A host is not ready while any switch is down, so one fault would take every machine out of service. A process counts once it has been ready in this boot, for as long as it answers |
| Running the probe of `cluster wait` | It asks every replica twenty times a second, and a thousand machines start together. Its rules are used, but the replicas are asked only every 5 s, by a machine that is not ready, since only they know what is drained |

**Tests.** `tests/e2e/test_first_start.py`. None passes without the change.
