# 2130. `cluster split` left the cabling behind

**Found by** a model that tested the core.

**How it showed.** No share could start once `fabric.toml` named a file of fibres.

**Cause.** The fabric file was copied as it was.

**Fix.** A share gets such fibres written in place. Copying the file would not do for a path outside the folder.

**Cost.** Those shares lose the fabric file's comments.

**Test.** `tests/e2e/test_cluster_folders.py`, which failed on 0.7.0.
