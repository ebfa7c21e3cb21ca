# 2606. One machine's Chakra files passed for the whole job

**Found by** a model that tested imports.

**How it showed.** An all-gather among 16 ranks was imported as one among 8.

**Cause.** PyTorch lists no ranks for its default group, and the importer did not read `group_size`.

**Fix.** A group whose size differs from the ranks found is an error.

**Cost.** None.

**Test.** A case of `test_chakra_names_what_it_cannot_read` in `tests/e2e/test_job_imports.py`.
