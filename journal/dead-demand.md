# Demand of a host that has restarted or died

## Which boot is the later?

A row carries its host's boot nonce and a sequence number. Nonces are random, so a replica took any row with another nonce for the
newer. A collector kept the rows of hosts that had left it, and sent them in each whole update. Together, by reading: a host
moves to another collector and restarts, a replica asks the first collector for everything, and the old demand stands for up to a second.

| Option | Why or why not |
|---|---|
| Order boots by the host's clock | A clock that is set back, or a replacement machine, would have its host ignored for good |
| Remember the boots that were replaced | A replica that hears the new boot first would retire the wrong one |
| **Follow one boot until it is stale** | Kept. It needs no clock but the replica's, and a wrong choice mends itself in `stale_after_ms` |

The cost is that a quickly restarted host is ignored until its old rows are stale, and that the collector must then send its rows again. It
gets no circuits for a lease anyway. Ages now name the boot and the report that they vouch for, so the late word of another
collector cannot keep a dead boot fresh. A whole update leaves out stale rows.

## Who times a dead host's lease?

The first version let the planner count from when a ToR became stale. In rehearsal, live senders then had the dead host's receive ports after
1,042 to 1,053 ms, but after up to 1,504 if the leader changed meanwhile, since each new planner began again. Every replica's demand table
knows when the host was last heard, so it now decides. It does so half of `stuck_after_ms` early, so that the move waits at the switch.
The switch used to see the end of a lease only at its next sweep, up to 31 ms late, and now has a timer.

Over five times of death, for a kill, a pause, a partition, and a kill followed by a change of leader, the ports moved after 1,034 to 1,041 ms, by
default and with `bench/far.toml`. Of that, 1,031 is the switch's lease. In 0.3.0 they never did.
