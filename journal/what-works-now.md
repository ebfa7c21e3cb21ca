# One view of what works

`Room`, `Bars`, `LinkWatch` and the dry run's estimate each knew of different outages. Four bugs came from that: [2304](bugs/2304-dead-rotor-unseen-by-planning.md) to [2307](bugs/2307-broken-links-counted-as-room.md).

`WorkingFabric` is now the fabric less its absent, drained, restarting, dead and cut-off parts. It does not say why a part is out, so no reader can treat the causes differently.
Its version voids what was derived from it. The leader lists the faults from the hosts' reports, and gives that list to the planner and to dry runs. Failed ports and fibres of demand-aware spines stay on the board, since they concern single circuits.

| Choice | Why |
|---|---|
| Two views, each with its own `Room` | Starved hosts lose and find links often, and each change voids every route. So planning follows a fault after one or two leases, and a removal counts it at once. One view for both was not built |
| The bars fall with the share of ToRs in service | They used to ignore drains altogether, so absent racks now lower them too |

## What failed

- **Counting the mean static path on the spines that are left.** It is truer, but made the estimate stricter, and a harmless restart of a static switch was refused. The mean is that of the whole fabric again. Heavy pairs are followed on their real routes anyway.
- **Lower bars during a restart let a bad one through.** They lit fillers, and the estimate then took those for room, though the loss was at a relay, where no sender sees it. `NoSwitchIsSpareIfARelayWouldOverflow` dropped 97 MB. Fillers are now no room for a sender whose traffic meets a full link further on.
