# 124. Reports misled in five small ways

**Found by** a model that tried the pages in a browser.

## How it showed

Two comparisons side by side said that adaptive beat adaptive. Drains were not listed. Bytes that died with a switch stood under `tor_down`. Only the first candidate's dark time was drawn. A phone cut long labels.

## Cause

Candidates kept their names from each folder. The rows of deaths all followed the last cause. The rest had never been drawn.

## Fix

Names say which folder they are from. Each death follows its own cause. Drains and each dark time are shown. Long labels are broken into lines, and a bar's figure drops its name if that would not fit.

## Cost

None.

## Test

The last three tests of `tests/e2e/test_report.py`, in a browser.
