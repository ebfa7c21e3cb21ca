# 2704. Wrong words for reserved circuits, devices and lists

**Found by** a model that tested the pages and commands.

**How it showed.** A reserved circuit was called pinned. A look-up showed 20 of 30 pairs without saying so. An undrain of spine 999 was previewed. A drained device was safe "if its servers are out of use".

**Cause.** The planner holds reserved circuits as pins. The page asked for the default number of pairs, and checked nothing before an undrain. Any drain that showed no spine was taken for a ToR's.

**Fix.** The leader tells reserved from pinned. The page asks for all pairs, counts the rest, and checks the numbers. Only a ToR has servers.

**Cost.** `pinned` in `explain --json` is now false for a circuit that is only reserved.

**Test.** `tests/e2e/test_http_page.py`, in Chromium. It failed on 0.7.0. Also `tests/e2e/test_operator_words.py`.
