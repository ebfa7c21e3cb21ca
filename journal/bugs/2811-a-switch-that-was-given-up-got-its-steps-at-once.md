# 2811. A switch that was given up got all its missed steps at once

**Found by** reading the journal's entries for [269](269-steps-land-together-after-handover.md) and [353](353-held-schedule-called-replaced.md).

**How it showed.** Steps were 300 ms apart. One switch lost every replica for 4 s, and went on carrying traffic. Its three steps then landed together, after the other switch's later ones.

**Cause.** A switch that no replica heard was taken for dead.

**Fix.** It is given up only if every host that reports has lost it too, or with `--force`. A switch that is really dead still gets its final wiring at once. It has no circuit in use then, so no traffic meets that, and waiting for it would let one dead switch stop every schedule.

**Cost.** A schedule is blocked for as long as a switch that it names is cut off from the replicas alone. `status` says so.

**Tests.** `UnheardSteps.KeepTheirSpacingHoweverLongTheSwitchServesItsHostsUnheard`, seen to fail first, and `GoOnWithoutSuchASwitchIfTheyAreForced`.

## A held schedule that is called `replaced`

This part is no wrong answer. `replaced` says that a later request undid it "before the switches were seen to hold it", and it is given only when that later request has committed. The wiring is then not the schedule's.
A leader that hears the switches sees it within a turn, whoever took the request. What remains is a circuit that was lit only while no leader heard its switch, or while 64 later requests were all open too.
No log can know of the first, and `done` would be the unsafe guess.

`done` is the leader's word that it has seen the circuits lit, so such a request never was done, and `replaced` is what the manual gives for that.
`LateRepeats.AScheduleThatWasUndoneWhileItsSwitchWasUnheard...` runs both histories, in which the switch did and did not have the circuit for a while. Each gets that answer, each ends with the later wiring, and the answer claims no more than is true of both. This part is closed as no bug.
