# 2602. A row vanished if its first cell was a name that began with `#`

**Found by** a model that tested imports.

**How it showed.** A trace with the column `job` first lost every row of job `#4711`, silently.

**Cause.** Every line that began with `#` was a comment.

**Fix.** Such a line is refused, by its number, if the first column holds names or is unknown, and the line has the width of a row and a number where one belongs. The error says how to mark either meaning.
Where the first column is a number, a row can be commented out as before.

**Why not read it as a row.** The manual says that `#` lines are skipped, so `#nightly,0,1,2,5` may well be a row that someone has switched off. Either guess would be silently wrong for somebody.

**Cost.** A file with rows commented out that way needs a space after each `#`.

**Test.** `ARowThatMayBeginWithANameIsNotTakenForAComment` in `tests/trace/trace_test.cpp`.
