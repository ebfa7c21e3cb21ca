# 5066. On slow optics, a pair whose queues stood waited 24 moves for its second circuit

**How it showed.** In a trial of drains on slow optics, a steady ring of 228 Gb/s on a fabric with two demand-aware spines was still dropping traffic when the drain came. On 0.8.0 it had settled.

**Cause.** Further circuits wait 24 moves, since they are poor relays afterwards. That took no account of harm in the meantime.

**Fix.** They wait 4 moves if the sender's queues stand. `ASenderWhoseQueuesStandDoesNotWaitLongerForFurtherCircuits` failed without that.
Traffic that is dropped at a relay, and not at its sender, still waits: [the journal](../slow-optics.md#beside-drains-pins-and-reservations) says why.
