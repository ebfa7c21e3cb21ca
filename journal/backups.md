# Which of two states is the later

## The problem

Four bugs had one cause: nothing could say how a backup stood to a log, or to another backup. So an empty state replaced a good backup (5), a second restore dropped
revocations (7), and a stranger's backup was taken (33), while the guard trusted a list of ids (6).

## Options

| How to tell that B comes after A | Verdict |
|---|---|
| The time when each was taken | The emptied cluster's backup is the newer |
| The log's identity and index | Right within one log. After a restore the log is another, yet it holds all of A. And copies of the data folders that are put back use an index twice |
| A count of requests for each log and generation, carried over by restores | Right across restores, but the copies fool it too, and what 0.5.0 stored has no counts |
| B's history has A's last record, with the same id and nanosecond | Taken. A restore already puts the backup's history before the log's, so this holds through any chain of restores, and for files of 0.5.0 |

The history has 512 records. Beyond that, the request's id decides, of which 250,000 are kept. Beyond that again, both must be of one log and generation. When nothing
decides, the answer is no: `backup` then asks for a new file, and `restore` merges.

## What a restore does with it

If the log comes after the backup, it has had all of the backup's credentials, drains and settings, and keeps its own. That is what 0.5.0 promised, and what the history checker holds it to.

Otherwise the backup has something that the log lacks, and the two are merged toward the safe side. A drain or a credential that only the log has goes only on evidence:
the backup's history has the very request that made it, and yet the backup lacks it. A plain union was simpler, but after Monday's backup and Tuesday's it would
keep a spine drained that Tuesday had put back in use, and leave out its circuits.

Drains that were made after the last backup are lost with the log.

## Backups that contradict themselves

A checksum shows only that a file is as someone wrote it. Decoding now also checks that the wiring is a matching, that it holds every pin, that no credential, drain or
request is listed twice, that none is both listed and revoked, and that counts have room to rise. `Backups.OneThatContradictsItselfIsRefused` tries 17 edits.
