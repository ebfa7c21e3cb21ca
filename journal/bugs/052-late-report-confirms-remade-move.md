# 52. A late report confirmed a circuit that was being remade

**Found by** a model that tested the clients and connectors.

**How it showed.** With SONiC's habits and `timeout_ms = 500`, and no fault, a ToR sent frames into a dark link on a confirmed circuit. It needed the agent's
audit to fall just before the device's poll, about one contact in twenty.

**Cause.** A move with no report after `timeout_ms` was taken to have failed, though the device reports only once a second. The state had never shown the
connection, so the disconnection counted as shown at once, and the port was connected again. The first attempt's "connected" then passed for the second's.
The model had no step in which the agent gives up, so it could not see this.

**Fix.** Giving up now proves nothing. The port is disconnected, and rests for as long again, until news from the device shows that the time has passed. By then the
hardware has acted on the disconnection, so any later report of light is of the new attempt, however seldom the device polls. A contact that ends during a
rest leaves its mark on the device, so that the next one waits too. The patience is 2 s longer than `timeout_ms`, which bounds a Set and not a report.

| Also considered | Why not |
|---|---|
| Only a longer patience | It moves the race to a device that polls more slowly |
| Never make an unreported move again | A device that merges its reports shows nothing of a move that fails |
| End the rest when the peer is shown to have gone | The peer may come from the configuration while the status is polled, so it vouches for nothing |

The first version took the late report for a move that nobody had asked for, and dropped the contact. A resting port is exempt from that check.

**Cost.** A move that fails with no sign is tried again after 14 s, not 5, at the default timeout. One that shows `tuning` and then dark is tried at once, as before.

**Tests.** `Session.ALateWordOnAMoveThatWasGivenUpDoesNotCountForTheNext`. `spec/device.pml` now gives up too, and fails with `REMAKE_WITHOUT_A_REST` or
`A_NEW_CONTACT_ENDS_THE_REST`.
