# 2812. Rare misses of `capacity` and of recordings

**Found by** a model that read what bugs 115, 375, 376 and 1520 and `../unreported-stages.md` admit.

## A recording missed a short drain or setting: fixed

**How it showed.** I expected it to need two requests within one poll of 20 ms. But a recorder that was held up missed a drain and a policy of any length, and its summary named neither.

**Cause.** It only sampled the leader's status.

**Fix.** Each replica keeps its last 64 changes of drains and settings, and the recorder asks for those after the last that it has seen.

**Cost.** Those 64 copies, and a few bytes in each status.

**Test.** `test_a_recording_that_was_held_up_names_the_drain_and_policy_of_that_time` in `tests/e2e/test_record.py`, seen to fail first.

**What was left.** After more than 64 changes, or a change of leader to one that had restarted, the older ones were lost with no word. The recorder now counts them by their numbers, and the summary warns.
No replica has them, and any bound on the list could be passed. `test_a_recording_says_how_many_changes_the_leader_no_longer_had` was seen to fail first.

## A recorded schedule silently lacked a stage: fixed

**Cause.** A stage that died with its replicas and its switch is named by the epoch of the circuits that it lit. When a forced resume used that number again, the later stage passed for it.

**Fix.** A circuit that was lit before a generation's first stage cannot be of that generation, so its epoch is named as missing. The stage itself is on no disk and in no process.

**Cost.** None.

**Test.** `ScheduleLogTest.NamesALitStageThatNobodyReported...`. It needs the new call, so it was not run on the old code.

## A recording from a busy machine rehearses to another share: refuted

Emulating hosts that wait for a processor really do get their circuits late, and the live run's figures say so. A rehearsal has no such wait. Neither is wrong, and [on a quiet machine](../recording.md#flows-that-showed-late) they agree within 0.025.
To match, it would have to record a delay that no real ToR has.

## `capacity` can name a load above one that fails: open, and no fix is possible

Drops and completion times can jump at any load, since the policy then plans other circuits. Only a rehearsal tells, and there are as many loads as byte counts. Whatever loads a search tries, a band between two of them gives the same trials as none.
The attempts of bugs 115 and 376 narrowed the gaps to 1%. `ScaleSearch.FindsALighterLoadThatDropsHoweverNarrowItsBand` is the expected failure.
