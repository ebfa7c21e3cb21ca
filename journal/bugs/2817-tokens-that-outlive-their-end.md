# 2817. A rotated token outlived an edit of its file, and two related doubts

**Found by** a model that read bugs 34 and 352 and `../credentials.md`.

## The edit: fixed

**Cause.** The attempts in bug 352 made the new token work, and so let an old share revive one. But the edit has two aims, and ending the old token is safe by itself.

**Fix.** While the file holds a token that the process has never seen there, it refuses the rotated one too. That is neither kept nor passed on, so undoing the edit undoes it. An old share still changes nothing.

**Cost.** Once one of the folder's credentials has been rotated, each process reads its file once a second. Its first form also counted a command's own new token: see bug 3100.

**Test.** `test_status_fails_while_a_rotated_credentials_file_holds_a_new_token` in `tests/e2e/test_cluster_commands.py`, seen to fail first.

## Clones that 0.5.0 made: open, and no exact fix exists

Such a clone has its parent's entries, rewritten under its own name, and no mark. An upgraded cluster that issued the same tokens itself has the same files, and must keep them.
The one hint is that the tokens are older than the authority's certificate. That compares two machines' dates, and the history drops its records. A wrong guess, or even a right one where the parent had rotated `operator`, would end the only operator at an upgrade.

Even an exact mark would not decide it. Such a clone has listed and accepted these tokens ever since, so its people may be using them, and what an earlier release stored must open whole.
Two clones have the same files where one's operator relies on a token and the other's believes it dead. Only the operator can say which.

`credential list` shows these tokens, and `credential revoke` or a new clone ends them. The last test of `tests/e2e/test_upgrade_from_0_5.py` is the expected failure.

## One feeder's key feeds every rack: refuted

That is the permission which the manual gives the key, and `replay` needs it to feed all hosts from one folder. The promises trust whoever holds a key. It offers only emulated traffic, and can be revoked.
