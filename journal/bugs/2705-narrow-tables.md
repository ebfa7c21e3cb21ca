# 2705. Tables hid figures on a phone

**Found by** a model that tested the pages and commands.

**How it showed.** At 390 px a long name covered the figures beside it, and the Drains card hid rows with no sign.

**Cause.** The first column stays in view, and had no greatest width. Phones draw no scroll bar.

**Fix.** That column wraps at 36% of the screen. The card says how many parts it has when it scrolls.

**Cost.** None.

**Test.** `tests/e2e/test_report.py`, in Chromium. It failed on 0.7.0. Also `tests/e2e/test_http_page.py`.
