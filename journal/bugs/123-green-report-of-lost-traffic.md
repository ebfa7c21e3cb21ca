# 123. A report was green though most of the trace was refused

**Found by** a model that tried the pages in a browser.

## How it showed

With a host killed before its only flow began, the headline said "nothing was dropped".

## Cause

The headline knew only of drops. Refused bytes and unfinished flows are not among them.

## Fix

It names all three, and the page is amber if the best run has any.

## Cost

None.

## Test

`test_a_run_that_lost_most_of_its_trace_is_not_green`, in a browser.
