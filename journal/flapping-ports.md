# Ports that flap or lose packets

## The problem

A port that failed 61 times in 20 s was lit again after each repair, and lost 4.3 GB: what its ToR sent between each failure and the recall. `status` named
it only while it was down.

## Where to hold it back

| Option | Verdict |
|---|---|
| In the planner | Not built. A pinned circuit, or any circuit while there is no leader, is relit by the agent alone. A new leader would also forget the count |
| In the agent, for each device | Built, as `FlapWatch`. A port that is set aside is reported as failed, so the planner, requests and `status` needed nothing new, and the ends of fibres between devices are covered too |

## The rule

From its third failure, a port must work for one lease before it is used. Each further failure *in use* doubles that, up to 512 leases.

- Doubling at every failure was rejected on paper. Twelve quick flaps, as when someone reseats a connector, would cost the longest wait, though none after the third lost anything.
  A failure during the wait only starts the wait again, so a port that flaps faster than a lease stays out for as long as it flaps.
- The unit is the lease so that no new setting is needed, and so that the fault simulation, whose leases are 33 to 50 ms, runs the same rule.
- Two failures are free, as a fibre that is pulled and put back can fail twice.

Rehearsed with one pair on one spine, whose port fails ten times, 200 ms apart: 3 failures hit a lit circuit, where all 10 did before.

## Ports that stay lit and lose packets

A dirty connector damages packets, and an optical switch cannot see that, as it reads none. Such a port was used for as long as its pair had traffic.

| Who could tell | Verdict |
|---|---|
| The device, from the power of the light | Few report it, and the model that we drive has no such leaf |
| The leader, from what was sent less what arrived | It needs both ends' counters for each circuit, read at one moment, in every report |
| The receiver, from its count of wrong checksums | Built. Every card has that count, and a sound fabric sends nothing |

The receiver's agent tells the spine's agent, in the session that they have. That counts as a failure of every port on the circuit, so the rule for flapping does the rest.

- **Which port?** One circuit cannot say. Trying each port against a known good one would find out, at the price of moves that nobody asked for. Setting all aside costs the sound ones two leases, and they earn no more reports.
- **A count, and not a share.** Ten bad packets in 100 ms is about one in 80,000 at 100 Gb/s. A share would need the count of good packets too, and would condemn an idle link for one error.
- **Packets that may be older than the light do not count.** Otherwise the errors of a transceiver that is locking would set aside every port that moves three times. At first that left out a circuit's first 200 ms ([668](bugs/668-lossy-port-under-short-circuits.md)).
- **The first wait is two leases.** Unlike a failed port, this one still has light, and its mirror turns again when it is trusted. A sender that missed the recall must have run out of lease by then, on a clock that may be 1% slow.
- **It stays named.** Once its pair has moved, the port may never be used again, and a mention that lasted two seconds would reach no operator.

Rehearsed with a pair of 100 Gb/s whose port loses 5% for 4.5 s: 2.8 GB would be lost, and with a second spine 135 MB is.

The Linux driver reads `rx_crc_errors`. No virtual interface raises that count, so that one line has not been seen to work.
