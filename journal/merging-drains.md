# Which drains a restore ends

Bugs 2107, 3007 and 3038 each added a case to the merge: for absent racks, for a record that the other side had dropped, and for both at once. A fourth was still wrong.
A spine's drain from before the backup's history came back, though the new log had undrained that spine since.

All four ask which side has the later word on a part. Now one function, `has_ended`, answers that:

- If the drain has a record, the other side's word is later if it has had that request.
- If not, each side's change is dated as closely as its history allows: by its record, as before the oldest record, or at the log's start. The drain ends if the undrain is surely the later.

| Other option | Why not |
|---|---|
| Dates alone | A new log's undrain would end a recorded drain that it never had, on the word of two leaders' clocks |
| Keep each drain's request among the lasting facts | Exact, but backups of 0.7.0 have no such list, so this rule would be needed beside it |

The tests of the three bugs pass unchanged. `Restores.ALaterUndrainEndsAnyDrain...` is the fourth case, and failed before.
