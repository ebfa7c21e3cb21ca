# Settings in the log, and growth

[Absent racks](absent-racks.md) have replaced growth as the usual way to add ToRs.

## The problem

A new policy needed every replica's file edited and every replica restarted, and until then an election could change the policy. More ToRs needed a new cluster.

## Which keys

Every process holds an immutable `Site`, and derives timers and tables from it at start. Making all keys live would mean auditing each of those, and some,
such as the lease, carry the safety of promise 1. The keys that only the leader's planner reads are different: a planner is thrown away and rebuilt at every
election already, so a change of them is one more rebuild. Those seven are live. `threshold_percent` looks like an eighth, but meters, collectors, the
forecaster and the Linux driver read it too. `learning` is fixed when each replica builds its forecaster.

The policy has one reader outside the leader: under `greedy` and `helios`, hosts report in rounds. That bit travels with the [drains](drains.md).

The log holds names and values as text, and not the settings' struct, so that a new key does not change the log's format. The request carries all keys, so the
leader, and not the client's possibly stale file, decides whether a fixed one differs. A file is whole, and not a patch: otherwise applying the original file
again would not undo a change.

## Growth

Growth without a stop was considered and left. The number of ToRs sets the generated matchings, the rotor cycle, each host's range and the bounds of
decoding, and processes of different sizes refuse each other in the TLS handshake. It would need two topologies at once in every router. The log, though,
only needs ToRs to keep their numbers, so it now opens under a larger size. Each switch's next admission records that size, after which a smaller fabric is refused.

The first version stopped there, and an old test showed the flaw: a mistyped `tors` would grow a cluster for good. So `apply` logs the size that it allows, and a
replica with any other exits when it is elected. It cannot check sooner, since the allowing entry comes after the older admissions in the log.

`fabric apply` rewrites the file and asks all processes to restart together. The supervisor stays, so this works whoever started it. Adding hosts, which real
ToRs need, is not done.
