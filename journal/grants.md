# Control apart from frames, and counting dark packets by grant

## The problem

Until 0.4.0 one ordered message carried a host's frames and its releases. That was the whole argument that a release
follows the last frame, and it had three costs.

- A release waited for the frames ahead of it, and the emulator could not move to another thread.
- The agents counted emulated bytes, so a gNMI switch with Linux ToRs still owned a crossbar and ledgers.
- The count of dark packets judged a frame by the light *when it arrived*. Four wrong hosts counted zero: one that sent
  in the dark time and whose frame came late; one that named a wrong epoch; one that sent after its release while the move
  still waited; and one that sent past its lease, which was booked as `lease_expired`.

## Options for knowing that a circuit's frames are all in

| Option | Verdict |
|---|---|
| A release carries a count of frames, and the mirror waits for them | Control waits for emulation again. A broken session gives no count |
| Judge by epoch | A circuit that is released for a prepare and given back keeps its epoch |
| Judge by the switch's clock, less an allowance for delay | The allowance is the hole: it must cover the longest stall |
| **A grant number, and the frame's span on the host's clock** | Taken. The verdict does not depend on the time of arrival |

## How it came out

**Everything is put on the host's clock.** A release, a request for a session and the end of a lease already are. The two events
at the switch, the confirmation and a move of the mirror, are translated with a lower bound: the last stamp heard, plus 98% of the time since.
That one bound is right at both ends. A frame that starts before it certainly came before the confirmation. And a correct
switch moves only after a release (a stamp) or 33/32 of a lease (1.01 leases after scaling), so no honest frame ends after it.
So "the light stayed until the grant had ended" needs no check of its own: a move just ends the grant.

**Two readings, not one.** I meant to keep only the newest stamp. A message that is very late, and stamped a little after the one
that the lease runs from, then lowers the bound below the lease's end, and honest frames count as dark. Keeping only the best reading fails the
other way: after the switch's clock jumps it stays too high for good, and every later grant seems to begin late. Ends use the best, and beginnings the newest.

**A frame can overtake the release that it followed.** Its bytes have gone on by then, so each grant remembers its latest use,
and the packets are counted when the release comes.

**The audit reads messages, not the agent's state.** Had it asked the agent when a grant ended, an agent that moves too soon would have excused itself.

**The grant's high half names the switch's boot.** Frames that were staged before a switch restarted reach the new boot. Without the tag they look like
invented numbers. The new boot cannot judge them, so they are `switch_down`; the fault simulation still checks them.

**The links for frames have their own heartbeats.** The first plan kept the agents' sessions with all 64 spines and borrowed their knowledge of who is up. That
would have added heartbeats for 48 spines that grant nothing, and tied the emulator's thread to the agent's. Now sessions exist only with demand-aware switches.
A link needs no session: a gap is counted and passed over, and the boot that spoke last is the peer. The list of quiet hosts goes in every message, since one may be lost.

**Lost:** frames no longer ride in the handshake's packets, and the check against the switch's own clock is gone. A start that is early by less than a hop plus 2% of the
time since the host's last control message (1.2 ms at most, by default) is not seen live. The fault simulation sees it, in true time.

## The lease is stated

With `lease_ms` lowered from 1,000 to 200 on the switches alone, and one switch stalled for 0.6 s, 0.4.0 sent about 700,000 packets into dark links. Refusing a
session whose settings differ would stop every circuit during a rolling restart. So each message down states the lease, and the host also quickens its heartbeats to fit.
A steady ring in that state counted 8.7 million (`tests/e2e/test_leases.py`), and now counts none. The Spin model fails if the host keeps its own lease, or if a new boot waits out only its own.

## The fault checks

`Optics::cut_` and `Devices::harmed_` excused a port, or a whole spine, for the rest of a seed. A fault now excuses the one grant that it cut, and the one port until the
device has been well for `lock_us`. Spans are turned back into true time, so a frame is checked against when it was sent. I expected the tighter checks to
find something in the agents. They did not.

## How long the audit remembers

On 32 overloaded machines, `squeeze` dropped 13 to 45 TB as `lease_expired`. I had three suspects: links that closed after a silent lease, leases that lapsed behind bulk traffic, and the audit's memory.
A closed link would have come with `tor_down`, and there was almost none. The metrics then put every such byte at the 16 demand-aware switches, where only the audit books it.

It kept a switch's last 16,384 grants, which I had taken for some seconds. `squeeze` uses them in 1.6 s, and a starved emulator falls further behind its agent than that. Honest frames were dropped for a lease that
had never lapsed. The hosts' metric of lag misled me for a while: it read 0.2 s, because it saw only one of their two queues.

| Option | Verdict |
|---|---|
| Keep more | Only moves the limit, and every switch pays |
| Pass what cannot be judged | The count of dark packets would have a silent hole |
| Forget by the time of a host's newest frame | One ToR's last frames can trail its neighbours' by any amount |
| **Forget a port's grant once a later one has carried a frame** | Chosen. A port's frames come in the order of their grants, so it is exact |

A port keeps 3 grants at least and 256 at most. A frame under a grant that its port has left behind now counts as dark, which is stricter than before. On the same machines, in turn: 45 TB before, and none after.
