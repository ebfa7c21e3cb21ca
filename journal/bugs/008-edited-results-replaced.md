# 8. Edited results were overwritten

**Found by** a model that tested the rehearsal commands.

## How it showed

`rehearse` exited 0 and replaced a `schedule.jsonl` or `settings.toml` that a user had edited, in a folder where a run had once been
interrupted, or in a copy made with `cp first/* work/`. It replaced a `report.html` that had been saved by `sed -i` in any folder.

## Cause

Wherever the list of checksums said nothing, a file was taken for ours by how it began. An edit leaves the beginning alone. The list
was empty after a kill, and missing in such a copy. A page's seal was an extended attribute, which an editor that writes a new file drops.

## Fix

A file is removed only if a checksum shows that it is unedited. Each result is sealed as it is committed, so a kill needs no guess. A page
holds its seal in its first line, which follows a copy and survives any editor. A file that users also write, and that nothing vouches for, is refused.

That left folders of 0.3.0 and 0.4.0, which have no checksums and are promised to be reusable:

| Option | Outcome |
|---|---|
| Refuse them | Breaks that promise |
| Trust files that are no newer than the summary | A copy or a checkout gives any order |
| Rename them to `NAME.earlier` | Chosen. Nothing is lost, and the run goes ahead |

Such a folder is known by its summary, which has no `drains`. The log of a killed run is set aside in the same way.

## What went wrong on the way

Setting every unproven file aside would have been simpler, but a user who has just put a plan in a copied folder expects to find it under its name.

## Cost

A copy of results without the hidden list is now refused as an output folder, where it used to be replaced. Pages have one more line.

## Test

`test_an_edited_result_is_never_replaced` and its three neighbours in `tests/e2e/test_output_paths.py`. Eleven of their cases failed on 0.5.0. The three scripts that first showed it pass.
