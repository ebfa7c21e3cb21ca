# Spares that replace a silent voter

## The problem

With one of three replicas down, the reboot of a second stopped retargeting until the first returned. So did the reboot of two of five. A rebooted replica cannot show that its disk is no old copy,
so only a trusted majority can admit it, or an election by every voter. etcd would carry on, because it believes the disk. That distrust stays.

## Options

| Option | Verdict |
|---|---|
| Stop counting the silent voter | If it returned and another died, two sound replicas would have to refuse |
| Add a spare, and then remove the silent voter | Both steps exist. But a leader that is elected between them cannot tell the fourth voter from one that an operator added, so the log would need a new record |
| Remove first, and then add | Between the two, a power cut needs `force-resume`. And the add looks like undoing an operator's `replica remove` |
| **One joint change, after the spare has the log** | Built. The leader sends the log to a replica that is no member, so nothing is logged until the swap, and there is nothing to finish or undo |

`spec/members.pml` with `SWAPS` came first. It mixes swaps with every other change, and lets any disk go back. It holds for 4 changes among 5 replicas (22 million states), 3 among 6, and for five voters 2 among 7 (51 million).
A swap needs no wait for unaware replicas, unlike growth, so it can be repeated for ever. It does count towards the limits on later growth.

## Who runs the spares

The first plan was to run them idle. By reading, that lost:

- An idle controller takes every demand row and builds a planner, so two spares add two fifths to what the collectors send.
- The mark `spare` is also how a forced resume keeps the replicas that it gave up from starting.
- Scripts that follow the manual start a spare by hand, on the port that it would hold.

So the supervisor asks the replicas twice a second, with the spare's own key, and starts it when the leader calls it or the best log has it as a voter. The second is what brings it back after a power cut.
At first any log would do for that. An existing test then lost a write: an operator had removed a replica, the other two went back to old copies that still listed it, and its supervisor started it, which let the three elect a leader.
So without a leader, a supervisor starts only a spare that it has started before, or that the switches vouch for ([660](bugs/660-spare-voter-is-not-started.md)). Writing that into `cluster.toml` would not do, as a share may be read-only, or copied out again.

The wait is 20 s. That leaves time within 30 s to try each spare, and outlasts a restart of a process. A slow reboot does bring a swap, which costs nothing.

## What it costs

The aim was that no outage which mends itself today should stop doing so. That cannot hold to the letter, for any design that changes the voters. Say that 0 is down, and 3 takes its place. Every machine then loses power,
and 0, 1 and 2 return, but 3 does not. Without the swap they would all be present. With it, 1 and 2 may be old copies for all that they can show, and only 3 could say so. They wait for it, or for `force-resume`.
The number of machines that must return is the same, and the case is the mirror of the one that is gained.

A controller that is marked spare used to ignore its memo, so that replicas which were given up could not elect a leader. A crash of the new voter would then have counted as a reboot.
It now ignores only a memo from before it had the mark. A spare that votes and is then given up keeps its own, and is fenced by the switches, like any replica whose file was never updated.
A new leader counts the silence that it saw as a follower ([670](bugs/670-new-leader-counts-silence-afresh.md)).

## Tests

`tests/sim/spares_test.cpp`, `tests/e2e/test_spares.py`, a trial in the fault simulation, and `--with spares` in the recorded histories.
