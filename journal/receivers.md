# What a receiver can take

## The problem

Light is not delivery. A circuit was used on the sender's word alone, and four tests of Linux ToRs each lost all of a pair's traffic of some kind: IPv6, large packets,
an interface that was down, and rules that were gone (bugs 53 to 55). A circuit runs one way, so the sender never sees it.

## The options

| Option | Verdict |
|---|---|
| State the settings in the manual, and check them at the start | Nothing follows a later change, and the documented set-up would stop working |
| Have the agent turn IPv6 on and raise the MTU | It changes the operator's machine, and a card may not allow it |
| Probe each circuit, and answer over the always-on network | The only test of the whole path. But every move would wait for a round trip for each family and size, and ToRs would need to talk to each other |
| Report to the controller, and plan around it | Traffic would be lost for as long as there is no majority |
| Tell the switch, which tells the sender | Chosen. Both ends have a session with it already, and a move takes no longer |

Each uplink carries the port's *intake*: an MTU and two families, with the interface's state, in five bytes. A session that is not open takes nothing. The confirmation passes the intake on, and a
change recalls the circuit and confirms it anew, so the handshake and its model need no new message. The circuit stays lit and committed meanwhile.

Emulated hosts take everything, but their sessions count too, so nothing is sent to a dead one by circuit.

## At the sender

A limit is a rule that leaves a packet on its static interface. The rules change only when an uplink's limits do, which in a uniform fleet is once. A set of length ranges
would need no new rules, but needs the kernel's slowest kind of set in every packet's path. It was not tried.

Linux does not announce a change of `disable_ipv6` or `rp_filter` with the link, so the agent also reads its interfaces every 100 ms.

## Outside agents

Version 1 of their protocol has no way to give an intake, so they take everything, until an agent that has connected goes or falls silent. As senders they are told their
receiver's limits in three new fields. One that ignores those keeps its circuits.

## What is not covered

A firewall that drops what circuits bring is invisible here, and has [counts of its own](bugs/2819-receivers-firewall.md). The planner does not learn that a circuit is unused, so the pair stays on the always-on network even if another
spine would serve.
