# 179. A forced resume revived a revoked operator.pem whose name was issued again

**Found by** a model that tested access, backups and upgrades.

**How it showed.** `operator` was revoked and issued again while one replica was cut off. After a forced resume on that replica, the old `operator.pem` pinned.

**Cause.** Revocations of the folder's credentials were not stored, but derived from the list of names. One whose name existed was taken for a rotation, which a forced resume may undo.

**Fix.** They are stored like any other, and never forgotten. They are derived only for what 0.5.0 revoked.

**Cost.** Up to four of the list's 1,024 places.

**Test.** `test_a_forced_resume_revives_no_file_whose_name_was_issued_again`, and
`Keyrings.TheFoldersOperatorComesBackFromALostRotationButNotFromALostRevocation`.
