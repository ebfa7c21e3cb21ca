# 441. Two lines of a chart shared one key

**Found by** a model that tested a comparison of nine candidates.

**Cause.** After eight colours, lines differ in their dashes. Chart.js draws a key as a box, and with a height of 0 the box's two long sides lie on each other and fill each other's gaps.
The test compared the lines' settings, and not their keys. Bars had no second mark at all, and the dashes ran out at 32 lines.

**Fix.** The legend is now text beside the chart, with each key drawn as SVG from its line's own settings. Dashes gain a dot, and bars grow paler, with every eight more. Red is kept for drops, however many paths there are.

**Option not taken.** A taller box would show the dashes. But Chart.js's legend is part of the bitmap, and cuts off long names and late rows on a phone ([447](447-pages-and-drafts.md)). Text wraps, and a keyboard can reach it.

**Test.** `tests/e2e/test_report.py` compares the keys of 12 lines on a page, and of 64 lines and bars.
