# 2703. The report rounded and mislabelled

**Found by** a model that tested the pages and commands.

**How it showed.** Jobs of 12,242.53 and 12,292.13 ms read 12,200 and 12,300. A fault on ToR 5's host read `tor:1`. "These lost most" headed rows that lost nothing.

**Cause.** Every time had three digits, hosts were named only by number, and the list of pairs was filled up with those that waited most.

**Fix.** Jobs have two decimals, a host is shown with its ToRs, and the list has only losers if there are any.

**Cost.** None.

**Test.** `tests/e2e/test_report.py`, in Chromium. It failed on 0.7.0.
