# 22. A repeated `--replace` erased the job's notices

**Found by** a model that tested the clients and connectors.

**How it showed.** `notices send --replace --request-id 7` was repeated after a rolling restart. It said "3 replicas took 3 notices", and the
job then had none. A follower that was paused during such a call ended up the same way.

**Cause.** The call was two messages with two ids: a withdrawal, and the rows. A replica could know one and not the other. It kept a
withdrawal for its peers only while that had swept something away, so a restarted replica fetched the rows alone. The repeat's withdrawal then
looked new, and its rows looked old.

**Fix.** The withdrawal is a flag on the call's first entry in [the log](../notices-in-the-log.md), and what is remembered is the call, with how many of its
rows have been taken. Remembering each message would have brought the bug back for long files, whose first id is forgotten before their last.

Reading for the same mistake found one more. Two long replacements whose messages interleave would leave the tail of one beside all of the
other. A withdrawal now marks the job's unfinished calls, and their later rows count as taken before it.

`withdraw` takes a request id too, and every answer gives the id with which to repeat the call.

**Cost.** The last 65,536 calls are in each snapshot, at 16 bytes each.

**Tests.** In `LoggedNotices`: `ARepeatedReplacementChangesNothingEvenAfterASnapshot`, `ACallIsForgottenWhole` and
`OfTwoReplacementsThatInterleaveOnlyTheLaterStands`. Live: `test_notices_and_their_request_ids_outlive_restarts`.
