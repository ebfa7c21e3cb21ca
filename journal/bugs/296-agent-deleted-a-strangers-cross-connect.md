# 296. The agent deleted a cross-connect between two spare ports, by a name that it had read long before

**Found by** a model that tested the fix of [231](231-foreign-cross-connect-blocked-receiver.md), which caused it.

**How it showed.** At contact, `test-01` joined a spare port to a ToR's receiver. Its owner made it again between two spare ports. A pin to that ToR then deleted it.

**Cause.** The agent kept other people's names from the contact until a refusal, and the delete of a reused name is not refused.

**Fix.** A port whose Set would delete such a cross-connect, at either end, first waits for a new reading of the configuration. The reading counts for the next Set only.
A name with `]` in it is now escaped in its path, so it can be deleted.

**Cost.** One reading of the device before such a move. gNMI has no conditional delete, so a name that is reused between that reading and the Set is still deleted.

**Tests.** `Session.ANameThatMayHaveBeenGivenToAnotherCrossConnectIsNotDeleted` and `OcsCodecTest.EscapesTheNameOfACrossConnect`.
