# 2702. The map of circuits froze

**Found by** a model that tested the pages and commands.

**How it showed.** After a tap or keyboard focus it showed 10 circuits, 20 s after there were 16.

**Cause.** It was not redrawn while in use, since that lost the cursor and the focus.

**Fix.** It is redrawn whenever it changes, and keeps both.

**Cost.** None.

**Test.** `tests/e2e/test_http_page.py`, in Chromium. It failed on 0.7.0.
