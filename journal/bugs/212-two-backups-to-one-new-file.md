# 212. Two backups to one new file took each other's draft

**Found by** a model that tested backups, from reading. It then showed in 14 of 160 commands, started four at a time.

**How it showed.** `backup` failed with "cannot replace b: No such file or directory". By reading, the other could report a file that was still
being written, or replace a new backup without checking it.

**Cause.** Writers take turns by locking the file. A new one has nothing to lock, and every writer gave its draft the same name.

**Fix.** Each writer of a new file has its own draft, and links it into place. One that finds the name taken goes on as for an existing file.

**Cost.** A command that is killed while it creates the file can leave its draft behind. On a file system without hard links, the last of two such writers wins unchecked.

**Tests.** `tests/live/save_file_test.cpp`.
