# 2701. The live page lost a request's outcome

**Found by** a model that tested the pages and commands.

**How it showed.** A second control, then Cancel, showed "Nothing was changed" for a drain that had committed. A move to another replica blanked "It may have taken effect".

**Cause.** Previews and answers shared one place, in which the latest question won.

**Fix.** Each request has its own line. The last ten go along to another replica in the address, as fixed words, so that no link can put its own text there.

**Cost.** None.

**Test.** `tests/e2e/test_http_page.py`, in Chromium. It failed on 0.7.0.
