# 3291. A pause that emptied the queues passed the trial of a rotor's drain

**Found by** a model that looked for the mistake of [3270](3270-a-trial-passed-in-a-filled-pause.md) elsewhere.

**How it showed.** In a rehearsal with buffers of 2 GiB, one ToR spread 190 Gb/s in bursts of 1, 1 and 2.5 s. The drain of a rotor ended in the first pause, and each long burst then dropped 15 Gb/s. With steady traffic the drain waits.
The buffer must take over 750 ms to fill. With the default buffer, five rates from 178 to 183 Gb/s did not show it.

**Cause.** `ReroutingDrains::hear` passed a trial at the first moment without growth, once the senders had been at their peaks for long enough. It had no memory of growth, as circuits' trials had none before [3116](3116-some-changes-still-drop.md). Drains of ToRs and static parts take the same path.

**Fix.** Both kinds of trial go by `QueueGrowth`. [The options](../when-a-trial-counts.md#queues-that-have-grown) have the figures.

**Test.** The pausing case of `test_a_rotors_drain_waits_if_the_queues_grow`, which was expected to fail.

**Cost.** Of 289 harmless changes, four more take over 4 s. A growth that is shorter than a window is still disregarded, which is [3312](3312-a-brief-growth-is-disregarded.md).
