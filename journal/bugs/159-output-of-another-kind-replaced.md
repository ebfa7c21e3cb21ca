# 159. One command replaced another's output

**Found by** a model that tested the rehearsal commands.

## How it showed

`rehearse --out .` deleted an imported trace named `flows.csv`. `report --out r/summary.json` put a page in a summary, and `trace generate` wrote over a recorded schedule. All exited 0.

## Cause

A seal said that Heliostat wrote the file, and not what it wrote. The fix of 8 began to seal results, which opened the second way.

## Fix

A seal names the kind of the contents, and that of another kind counts as broken. A trace's seal names none, so that traces which 0.5.0 sealed are still replaced.

## Cost

A file of notices that 0.5.0 generated passes for a trace, so `--notices` replaces it only with the same bytes.

## Test

`test_no_command_replaces_output_of_another_kind`, which failed first. The tester's script passes.
