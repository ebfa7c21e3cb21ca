# 2106. After a day of renewals, a log no longer knew its own backup

**Found by** a model that tested the operator's tools.

**How it showed.** After 260,000 renewals the nightly backup failed, and advised a restore. That brought back old drains and settings, with no note.

**Cause.** Whether a log had had a backup's requests was guessed from bounded lists: 512 records, 250,000 ids, and then the history's numbers. Renewals use up ids and have no numbers.
The guess had been repaired three times (205, 217, 351).

**Fix.** The log now states the fact. Each leader logs the id and date of its first request, which begins a *run*, and the state counts the requests that commit in it.
A log has had a backup if it has that backup's last run, with at least its count. A log that is put back from a copy goes on in a new run, so it never catches up by counting. A restore merges the runs.
Renewals' ids have their own archive. A restore also names each drain that it brings back or ends, and says when it replaces the settings.

**Options.** A separate archive alone passes the first case, but leaves 3006 and the lapse after 250,000 other requests (2805). Naming a run by its term fails where a term is used twice (2101).

**Cost.** One more entry for each leader that takes a request. Up to 2.3 MB more in snapshots and backups. The old guess stays for backups of 0.7.0 and before.
A backup from more than 65,536 runs ago is taken for another log's, which is the safe side.

**Tests.** `Restores.RenewalsPushOutNeither...` and `Restores.ALogThatWasPutBackNeverOutgrows...` in `tests/controller/restore_test.cpp`.
