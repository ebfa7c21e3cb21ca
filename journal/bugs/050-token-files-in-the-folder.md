# 50. The folder's token files overruled the keyring

**Found by** a model that tested access and files.

**How it showed.** A rotated token that was copied over `operator.token` got 401. Deleting the revoked file ended HTTP on every replica.

**Cause.** A token that matched a file was taken for that file's original credential. The server read two files once, and would not start without them.

**Fix.** The keyring is asked first, so an issued token stays what it is, and a revoked one is refused even from a file. The files are read for each request,
and any may be missing. So no change of a token needs a restart, on which two pages of the manual had disagreed.

**Cost.** Three small reads for each request that shows one of the folder's tokens.

**Tests.** `test_the_folders_token_files_take_effect_at_once_and_change_no_issued_token` in `tests/e2e/test_revocation.py`.
