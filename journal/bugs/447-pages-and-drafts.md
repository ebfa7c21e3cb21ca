# 447. Small faults of the pages, and drafts left by a stopped command

**Found by** a model that tested the pages on a phone, on paper and with a keyboard.

| What showed | Cause | Fix |
|---|---|---|
| The live page lost the focus when a replica went | A dead replica's link becomes text. If it was the page's own replica, the page moves to another | The focus stays on that part of the page, and its id travels after the token in the address |
| Drains past four were hidden | The page showed only the note of `status`, which names a few | A table of all drains, those that are not safe first. Lists of nodes scroll instead of stopping at 20 |
| It advised pasting a revoked token | The advice was fixed text | After a refusal it gives the command that issues one. The test runs that command |
| In print, figures broke between digits | Cells could break anywhere, so that a wide table fitted | Only names wrap. A comparison is printed in tables of up to six candidates |
| On a phone, legends were cut | See [441](441-two-lines-one-key.md) | |
| A stopped rehearsal left `*.partial-PID` files | Destructors remove drafts, and a signal runs none | A handler removes the drafts of any command, and then lets the signal act |

**Option not taken.** A draft made with `O_TMPFILE` has no name until it is committed, so even SIGKILL would leave nothing. NFS lacks it, so the handler would be needed anyway, and a draft that can be seen shows that a run is under way.
After SIGKILL, the next run in that results folder removes the drafts, as before.

**Test.** `tests/e2e/test_http_page.py`, `test_report.py` and `test_output_paths.py`.
