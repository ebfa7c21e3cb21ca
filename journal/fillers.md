# Lighting circuits that no pair has earned

## The problem

ToRs can [relay over circuits](relays-over-circuits.md), but a port with no heavy pair was dark, and a busy circuit has little room. On `drift` near its limit, 0.7% of the bytes found one.

## The design

A filler is an idle circuit that was lit on purpose, at the lowest price. Nothing marks it, so the log, the searches and a new leader need no new case. The choice was when to light them.

| Fillers are lit | Result |
|---|---|
| Always (`fill_from_percent = 0`) | `uniform`, `fanin`, `fanout` and `alltoall` carry 82, 102, 101 and 94% of what 48 rotors do. But no port is ever empty, so every need waits for a commit and a release. A need of `drift` costs the planner nearly five times the instructions |
| **At a side whose other paths pass 70%** | A fabric that keeps up pays nothing, and `shift` goes from 86% of the rotors' load to over 100. Those four traces stay at 71, 68, 77 and 78, since they start at full load, and the first dark time sets their limit |
| **And wherever a dark time's traffic would overfill those paths** | A fabric without rotors has its mesh with its first circuits. The price is 2.2 moves a need for two seconds after a start at full load |
| **But not where guesses will take the ports** | See [bug 561](bugs/561-fillers-kept-notices-from-being-lit-ahead.md) |

Not tried: keeping fillers for as long as no heavy pair has been seen. That should give those four traces the first row's figures, and cost hot spots only their first commit.

## Taking a circuit that relays

ToRs do not report what they relay, so the planner bounds it from the rows. The first guard asked only for spare room on the other circuits at both sides. In a sparse mesh those lead elsewhere, and a drain took a relayed pair's only way.
Now a circuit that may relay goes only if the same two ToRs keep a link of room. That errs towards waiting, and [once went too far](bugs/560-a-drain-waited-for-relays-that-could-not-be.md).

The replacement of a drained circuit could also evict one that relayed. It gains nothing, since the drained one still carries its traffic, so it now waits.
