# Judging idle circuits, and short stalls, from a history

## Idle circuits

`lit_circuits_usable` demanded that an outside agent get to use any circuit that stays lit for 2 s. Trials came later, and let a circuit rest for up to 5 s before it is removed.
The two stored recordings with outside agents broke the check 13 and 18 times. In all 31 cases the circuit went dark after resting for 3 to 5.3 s.

| Option | Evidence | Outcome |
|---|---|---|
| Allow 7 s for every circuit | It would miss a confirmation that is lost for 6 s | Rejected |
| Excuse a circuit while `schedule show` has a target for one of its ports | The readers stop before the last schedule ends, so four of the cases have no read | Rejected |
| Allow 7 s only while there is a majority, and a schedule or pin that wants one of the ports is under way | Both recordings hold, on 710 and 1,636 cases. So does a fresh one, on 1,060 | Chosen |

The first recording had 726 cases before. Those that went are of circuits that may have been on trial, and whose host or switch was hit in the five added seconds.
Two new forgeries show that each half of the rule can fail: a rest that never ends, and the recording's own rests with its requests removed.
The check stays timed, so no test runs it on a fresh recording.

## Short stalls

Busy virtual machines stop for tens of milliseconds, often, and whatever their role. The episode `hiccups` paused only leaders, collectors and demand-aware switches, one at a time.
`stalls` pauses up to three nodes of any role at once, for 5 to 60 ms.

Its first two recordings, of 442 and 348 pauses, held every check. But they showed little about traffic, because any pause of a host or switch excused the probes and drops near it.
`probes_arrive` judged 124 and 141 probes, and `drops_have_cause` no replay. With the faults deleted from the same records, they judged 304 and 305 probes and both replays, and still held.
So a pause of under 0.1 s now excuses neither. That is measured by the recorder, so a pause that a slow machine stretches still counts as an outage.
