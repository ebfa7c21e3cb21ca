# The circuit handshake and its leases

Since 0.5.0 frames travel apart from these messages: see `grants.md`.

## The problem

A ToR must never send into a dark link, although the switch, the ToR and the controller can each die or pause at any
step, and about 90,000 circuits move a second. Whatever makes that safe is also on the path of the main number.

## Options

| Option | Messages on the path after the commit | Why it was or was not taken |
|---|---|---|
| The controller drains, moves and undrains | 6 hops, 2 of them into the leader | The leader would handle every port three times, and its death would strand a move. Not built |
| Move at an agreed instant | 1 hop, plus a guard band | Needs clocks that agree, and a paused ToR breaks it. Not built |
| The switch recalls, moves and confirms | 4 hops, or 2 if both ports are free | Taken |

The hop counts are from the message diagrams; only the last design was measured (`retarget-time.md`).

## The details, and why they are as they are

**One session for a host and a spine, not one for a port.** The default fabric has 65,536 demand-aware ports and 256
such sessions. The price is that a broken session voids 256 circuits at once. They come back one round trip later
with no dark time, because the optics have not moved.

**No lease messages.** Every uplink carries the host's time and every downlink echoes the newest, so frames renew the
lease. The switch knows the end of the host's lease *on the host's clock* (its last echo plus the lease), which lets
it call a late-stamped frame dark with no clock agreement at all.

**A gap breaks a session but does not void it.** The first idea was to close a session on a gap and free its ports.
That is wrong: the host goes on sending until it hears otherwise. So a session has three states, and a broken one
keeps its circuits until the lease ends or the same incarnation asks for a new session, which it does only after
giving them up.

**A session stays closed across other boots.** The first code remembered only the latest incarnation's session number,
on the reasoning that a revived old session has nobody to use it. The Spin model disagreed: a repeat of boot A's
request, arriving after boot B had come and gone, reopened A's session, and a delayed frame of A's then met a moved
port. The switch now remembers the last session of each incarnation.

**No retransmission.** TCP already does it. A loss that TCP cannot hide is a broken connection, which is rare enough
to pay for with a new session. This keeps one ordered channel as the whole argument that a release follows the last
frame.

**Byte totals in every header.** A lost frame would otherwise be known only as the difference of two counters in
different processes. With `bytes_before`, the receiver counts the loss itself, when the next message comes.

**Admitting a switch takes an epoch.** A spine that has never been changed has no epoch, so "applied nothing yet" and
"applied an empty matching" would look the same. Giving the admission its own epoch removes the special case.

**The leader listens before it speaks.** If a new leader sent the whole matching at once, it would overwrite the only
evidence that its log had lost a commit. It sends a switch nothing but heartbeats until that switch's epoch has been
checked against the log, which costs one round trip in a failover.

**A host is down when most spines say so.** A switch that has just started can reach nobody. Were one spine's word
enough, each switch restart would take every relay out of use.
