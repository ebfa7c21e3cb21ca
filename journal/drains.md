# Drains

## The problem

A spine could not be taken out of use. A schedule could empty a demand-aware one, but the planner refilled it in 0.3 s, and stopping one under load
lost 15 to 31 GB. Static and rotor spines had no means at all, since they need no controller.

## Circuits: make before break

| Option | Why not, or why |
|---|---|
| Disconnect through the operator's target | A target has a deadline, after which it drops traffic by design. It also breaks before it makes |
| Mark the spine unusable | The planner then believes that its circuits carry nothing, and nothing ever removes them |
| Treat the ports as failed, and remove circuits separately (chosen) | The policy builds replacements with no new code, in all three policies, since they all respect locked ports |

A circuit goes when its pair has enough others lit, or when staging finds room for its traffic. Staging's usual test would count that traffic twice,
because the ledger already has it as unserved, so a drain asks with a load of zero. There is no deadline: "drops nothing" and "finishes" cannot both hold
on a full fabric, and the operator can always switch off early.

A drained ToR bars a port on every spine, which would send every review through the slow look-up of barred ports for as long as it is drained. Empty
ports are locked by their price alone, so the mask of barred spines is rebuilt when the last circuit has gone.

## Telling the hosts

| Route | Why not, or why |
|---|---|
| The spine tells its hosts | A ToR drain has no spine, and the leader has no link to static or rotor spines |
| The leader tells each host | A connection to each of up to 1,000 hosts, opened anew at each election |
| Collectors' heartbeats down, periodic reports up (chosen) | No new message or connection. An urgent report gains one byte, and a periodic one 16 more once there has been a drain |

Orders carry the term and a count, so a lagging collector cannot undo a drain. Older orders are taken only if a collector in touch with a leader still
gives them after a lease, which means that the log was lost.

## When it is safe

A fixed wait after the hosts' acknowledgement was the first idea. It fails when an emulator lags, or when a route has many hops. Instead each host
watches what it receives, and sets a drain's bit while anything came through that part in the last `quiet_after_ms`. One flag for all drains was not
enough, because a drain that waits for room would hold up every other. A host that does not report blocks a static, rotor or ToR drain, as it may still forward.

Marking a spine as down was not enough either. A frame is rerouted only once, and a rotor's second hop may have no other link, so frames already on their
way would drop. They finish over the drained part, and keep its bit set.

## A silent switch is no evidence

At first a switch that had been silent for `quiet_after_ms` counted as off. A recorded history showed the cost: with the switch paused or cut off, the drain
was done after 0.26 s, and the ToRs held leases for 0.55 to 0.65 s more. The guess that the hosts' watch on traffic covered this was wrong: real ToRs have
none, and an idle circuit shows nothing.

| Option | Why not, or why |
|---|---|
| Wait one lease more | A switch that is cut off from the leader alone renews leases for ever |
| Wait for the switch | A dead switch, or any ToR or port beside it, could never be drained |
| Hosts report the circuits that they hold | Not enough: a paused switch wakes and confirms its old circuits again |
| The same, and they withhold new ones (chosen) | Their word then lasts. The switch confirms only once, so a withheld circuit is kept, and installed after an undrain |

The finding goes in the log. Otherwise a new leader would need every host's word about a spine that is off, and one dead host would make it unsafe again.

A switch's word means that the ToRs have let go, not that the device has. A gNMI device kept its cross-connects 40 ms longer, and keeps them for good if its
agent is dead. Waiting for it would protect no traffic, so the manual says what holds instead.

`safe` also went back to false with no fault. A `fabric apply` had changed the orders, and a host that had yet to hear counted as using every drain. The
leader now keeps the last 16 orders, and a word on earlier ones stands if the part has been drained ever since.

## Measured

Rehearsals of 1.2 s at 128 ToRs. Spines 48, 0 and 20, one ToR and one rotor port are drained between 100 and 250 ms, and the leader is killed at 300 ms.

| Trace | Dropped with no drain | With the five drains | Each done after |
|---|---|---|---|
| `drift` | 0 | 0 | 302 to 332 ms |
| `squeeze` | 912 kB | 411 kB | 302 to 332 ms |
| `overload` | 64.9 MB | 64.9 MB | 302 to 332 ms |

250 ms of each is the quiet span. The guess that drains would stall under `overload` was wrong. A drained ToR's needs count as never met, so such a run has no p99.

Live, at 512 ToRs under `drift` on a busy machine, five such drains took 343 to 397 ms each. The three spines were then killed, and the 9 s replay dropped no byte.

## Left out

The link model is not told of drained ToRs and ports, so it overstates the relays' capacity by their share. The check of reachability counts a rotor spine with one
drained port as wholly out, so it can refuse a drain that would have been safe. Hosts keep no drains on disk, so one that restarts may take a circuit from a switch that is still
cut off. Nothing checks that the load fits before a static or rotor spine is drained.

## A leader that was forced out

A recorded history showed probes crossing a drained rotor spine for four seconds. Replicas that a forced resume had given up had come back, and led from a log without the drain. Their writes
were refused, but their orders to the hosts were not fenced. A fence at the hosts would not do alone: a host learns no new term while its orders stay the same, and must take earlier orders once a log is lost.
So a leader gives no orders until enough switches accept it, or have been silent for 400 ms with none naming a later generation. One that reaches collectors but no switch can still give them.
