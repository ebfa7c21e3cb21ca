# 352. After a rotation, a new token in the folder's file leaves the old one working

**Found by** a model that tested credentials, backups and the HTTP API.

**How it showed.** `viewer` was rotated, and its token copied over `viewer.token`. A new token in that file then got 401, and the rotated one went on working.

**Cause.** A rotation moves a credential into the log, and revokes whatever its file holds. The manual offered the edit with no such limit.

**Obeying the file.** Two designs were judged by reading, and not built:

- Taking the file's token after a rotation revives the one that was rotated away, on each machine that still has it or gets an old share. The keyring has no key by which to know that one.
- Ending the rotated token where the file differs would end it wherever nobody has copied it over the file, which is the usual case.

**An attempt.** [A patch](../paths/token-file-over-rotation.patch) has each process watch the file. A token that it has never seen there, written over the rotated one, takes that one's place.
On real processes that passes this bug's test, and fails three cases beside it:

| Case | Result |
|---|---|
| The replicas restart after the edit | The rotated token works again, and the new one gets 401 |
| A command shows the rotated token with `--token-file` | It is accepted |
| The replicas restart, and an old share is copied over the rotated token | The token that was rotated away works again, and the rotated one gets 401 |

Having a replica put the edit in the log, as a rotation, would mend the first two. It would spread the third from one machine to all. That one is worse than the bug:
it silently undoes a rotation that ended `done`, where today the new token visibly fails.

**Why the third case stays.** A token that is written by hand carries no date, and a copied file gets a new one. So only a list of every token that any copy of the file has held can tell a new token from an old share.
0.5.0 kept none, so for a credential that it rotated the two edits cannot be told apart. For later rotations the leader could record the token in its own file. By reading, that still revives one that only other machines had,
as when the leader's machine was down during an earlier edit. It was not built.

**Fix.** The file is not obeyed, but the mistake can no longer pass unseen. At each rotation, every process notes the public key of what its own file holds. If the file later holds something that is
neither that, nor the rotated token, nor a revoked one, the process says so. `status` then exits 1, and names `credential rotate`, which does what the edit was meant to.

The note could have gone in the log, as a revocation, with no new record. But machines' files differ, the leader sees only its own, revocations are forgotten after 1,024, and every cluster that had rotated
under an earlier release would have turned unhealthy. With a note for each process, such a cluster takes its files as they are at the upgrade. So an edit from before then is not noticed.

**Tests.** `test_status_fails_while_a_rotated_credentials_file_holds_a_new_token` in `tests/e2e/test_cluster_commands.py`. It replaces a test that expected the edit to take effect.
`test_an_old_share_that_is_copied_...` there holds any fix to the third case.

Since [bug 2817](2817-tokens-that-outlive-their-end.md), the process also refuses the rotated token meanwhile.
