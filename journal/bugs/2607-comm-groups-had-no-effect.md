# 2607. `--comm-groups` silently had no effect

**Found by** a model that tested imports.

**How it showed.** Four all-gathers of two ranks became one of eight.

**Cause.** Some generators name a group by `comm_group`, and only `pg_name` was read.

**Fix.** Both are read. The option is an error if no collective uses any of its groups.

**Cost.** A trace with `comm_group` and no `--comm-groups` is now refused, and the error names the option.

**Test.** `test_given_groups_are_used_or_refused` in `tests/e2e/test_job_imports.py`.
