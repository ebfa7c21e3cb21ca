# Seeing what is wrong

## The problem

A model that tried 0.8.0 as an operator could not find who dropped 7% of the traffic, a device that took 150 ms, or which machine had died. Only replays split retarget time into steps.

## Where drops are remembered

Only the last was built, so there are no figures to compare.

| Option | Verdict |
|---|---|
| By rack in the reports, and kept by the leader | It adds to the hot path, needs a leader, and is lost at an election |
| Only in Prometheus | 4,096 counters, and nothing for those who do not run it |
| **Each host keeps its own racks' seconds with drops** | Taken. A second without drops costs nothing. The question says "so long ago", so it needs no common clock |

The price is that a host's history dies with it, and that `demand --drops` asks every host. Plain `demand` and `explain` ask only the hosts of the racks that they name.

The metric by rack is a gauge of the last minute, for a host's worst eight racks. A counter that appears with its first drop hides that drop from `rate()`, and one for every rack is not bounded by the number of processes.

Real ToRs count no delivered bytes, so their drops have no share. They are a note in `status` and an alert on a rate, and do not make the cluster unhealthy.
The first live page showed "dropped 0" above a rack that dropped 8 Gb/s, as its tile summed only emulated ledgers. No test had seen that; a screenshot did.

## Steps of a retarget

A replay joins events of three processes into ten hops, and each hop between machines holds the difference of their clocks.

| Option | Verdict |
|---|---|
| Do that join in a replica | It must poll every host's events, and is wrong by the clocks' difference |
| Carry the leader's times in prepares, commands and confirmations | It would split off planning and the commit, but grows three messages on the critical path |
| **Use the spans that a confirmation already has** | Taken. Release and device are by the switch's clock, install by the host's, and control is the rest. They add up exactly |

So `control` is one step. The leader's own histograms split it by stage, not by need.
With an agent that took 50 ms to release a port, the page showed about 1, 50 and 10 ms for control, release and device.

## The dashboard

A test runs each query on a real Prometheus, during a flood, and requires a finite figure from it. **Grafana itself has not loaded the file**, as no build of it was to be had.
Alerts link to the installed manual by `file:` addresses, since the project has no site. A browser will not follow one from a web page, so `alerts.yml` says to replace the prefix.
