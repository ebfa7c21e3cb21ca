# 20. `backup` replaced a link

**Found by** a model that tested access and files.

**How it showed.** With `latest` a link to `vault/b`, `heliostat backup latest` exited 0, turned the link into a file, and left `vault/b`
stale. The copy on the other disk was the one that an operator would have needed.

**Cause.** The command read the old file through the link, to see that it was a backup, and then renamed a draft over the link's own name.
It used `replace_whole_file`, which was written for data folders. That also reset the mode, and replaced a read-only backup.

**Fix.** `save_whole_file` is for files that a user looks after. It follows links, even to a file that does not exist yet, keeps the mode and owner,
refuses a read-only file, and locks the old file while it decides whether that may go.

Every other caller of a rename was read:

| File | Verdict |
|---|---|
| `fabric.toml.before` | The same mistake. Fixed |
| A token that is replaced | The same mistake, and worse: another folder that linked to the old file went on taking the old token. It now follows a link to an existing file. A first try used `save_whole_file`, but a token with mode 0400 could then not be revoked |
| `cluster.toml`, `fabric.toml`, `--out` | Followed links already |
| `live.html`, `nodes.json`, shares, data folders | Made and read by Heliostat alone, by the same name. Left |

**Cost.** A read-only backup is no longer replaced.

**Tests.** The two about links in `tests/e2e/test_backups.py`.
