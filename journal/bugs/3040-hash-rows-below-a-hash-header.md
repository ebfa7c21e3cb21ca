# 3040. Rows that began with `#` still vanished right below a header that did

**Found by** a model that tested the fixes of backups and imports.

**How it showed.** As 2602. A row with one field too many vanished too.

**Cause.** The search for a plain header skips comments by itself, and the fix of 2602 missed that loop.

**Fix.** It makes the same check, which counts unless a plain header does follow. A line that is too wide may be a row as well.

**Cost.** None.

**Test.** `ARowThatMayBeginWithANameIsNotTakenForAComment` in `tests/trace/trace_test.cpp`.
