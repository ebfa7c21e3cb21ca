# 208. After the replicas' folders were put back, other processes kept a lost keyring

**Found by** a model that tested access, backups and upgrades.

**How it showed.** Eve was issued after the copies were made. With them put back she was in no list, yet switches, collectors and hosts took her token, and refused a new one.

**Cause.** Keyrings of one log are ordered by the term and count of their last change, and the log had gone back behind what the processes held.

**Fix.** A replica notes how late the keyring of any process is that greets it. A leader whose own is earlier, or as late but different, logs an entry that moves its term past that one.
Only that term flows back, and no grant.

**Not taken.** Letting any leader's keyring win. A deposed leader, or a follower that lags, would take new tokens away again.

**Also.** A model that fixed bug 195 saw by reading that the later of two forced resumes can have the lower generation. Keyrings are now ordered by the time of the resume first.

**Cost.** One entry. A rotation since the copies comes back as a revocation, so if that was the last operator's, issue one with `--as-replica`.

**Test.** `test_every_process_follows_replicas_whose_folders_were_put_back_from_copies`, `Keyrings.ALogThatHasGoneBackLearnsWhichKeyringItMustOutrank` and
`TheLaterOfTwoForcedResumesWinsEvenWithTheLowerGeneration`.
