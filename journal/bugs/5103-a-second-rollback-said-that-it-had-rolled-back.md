# 5103. A second `schedule rollback` said both that it had rolled back, and that nothing was changed

**How it showed.** It printed "The last schedule has been rolled back. A rollback pauses automatic planning", and then the leader's note that nothing was changed. Planning was not paused.

**Cause.** One sentence was meant to be true of both cases, and a reader took it for the first.

**Fix.** The command knows the note, and then says that there is no schedule to roll back. The note is not in the log, so a repeat of that request id may still get the first sentence, with no note.

**Test.** `test_a_second_one_does_not_claim_to_have_rolled_back`.
