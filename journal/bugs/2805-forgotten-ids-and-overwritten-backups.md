# 2805. Forgotten ids, and backups that were overwritten

**Found by** a model that read what bugs 26, 212 and 351 had left over. All three parts were reproduced in unit tests.

## A backup replaced the only record of lost writes: fixed

**Cause.** Bug 2106 ended this for backups with a trail. For one of 0.7.0, `backup` still took 250,000 later requests in a log of the same name as proof. A log that was put back has that name too.

**Fix.** Replacing a file needs proof. The guess stays only for restores, where it keeps a very old backup from bringing back its drains.

**Cost.** A file of 0.7.0 that is over 250,000 requests old is not replaced, even by its own log. The error asks for a new name, and advises no restore. A job that has been succeeding never has such a file.

**Test.** `Restores.ALogThatWasPutBackNeverOutgrowsWhatItLost`, seen to fail first.

## Two writers of a new file raced: fixed

**Cause.** Without hard links, each renamed its draft into place unchecked.

**Fix.** There they lock the folder, and look before they rename. Replacing an existing file already needs such locks.

**Test.** `tests/live/save_file_test.cpp`, with a `link` that fails. It was seen to fail first.

## An id acts again after 250,000 requests: open, and no bounded fix exists

Callers choose ids freely, in any order, and a repeat is byte for byte the first request. A state of n bits tells apart at most 2^n sets of used ids. So after enough requests two different sets give one state.
An id that is in only one of them is then either carried out twice, or called `done` and never carried out. The second loses a write, so the log errs the first way.

| Way out | Why not |
|---|---|
| Keep every id | Snapshots and backups grow for ever, and a restore is one entry. A backup would pass its limit of 64 MB at 7 million requests |
| Rising or dated ids | Programs that follow the manual of 0.7.0 use any number |

Renewals have had their own archive since bug 2106, so the limit is again half a year at one request a minute. The first test above holds the expected failure.
