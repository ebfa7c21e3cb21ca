# 138. Commands run as root left files that the service could not read

**Found by** a model that tested the operator's tools.

**How it showed.** The service's folders have mode 0700, so an operator uses `sudo`. `replica adopt` then left a log to root with mode 0600, and no replica could start.
`notices token --replace` did the same to the token, which the replica then refused, old and new.

**Cause.** A file is replaced by renaming a draft over it, and the draft belongs to whoever made it. Only edits of `cluster.toml` and `fabric.toml` copied the owner.

**Fix.** In `AtomicFile`, which every such write goes through: a draft that root makes gets the owner of the file that it replaces, or of its folder if the file is new.
A folder that anyone may write to is left out, as its owner says nothing about who needs the file. If the file system refuses, the write goes on as it did before.

**Cost.** New output that root writes into a user's folder now belongs to that user.

**Test.** `tests/base/atomic_file_test.cpp`.
