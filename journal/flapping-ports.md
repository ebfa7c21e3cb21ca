# Ports that flap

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

## Not done

A port that stays lit and loses packets is not noticed. No device reports that, so it needs the ToRs' counters of bad frames.
