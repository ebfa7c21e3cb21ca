# 5104. The shares of real boxes grew with the square of their number

**Found by** timing `cluster split` with a `tors.toml` that gives each ToR two networks. Every box needs the whole list, and the devices' addresses too, so every share got a copy.

| Boxes | Folder without the list | With it, before | With it and two devices' port names, now |
|---|---|---|---|
| 1,100 | 50 MB | 123 MB | |
| 4,096 | 0.17 GB | 1.2 GB, in 10 core-seconds | 0.17 GB, in 2.9 |
| 16,376 | 0.66 GB | About 18 GB, by that growth. It was not run | 0.70 GB, in 12 |

Port names for 16 spines, or a list of fibres, would have made it ten times as much.

**Fix.** Beyond 1,024 boxes, their shares have `fabric.toml`, `devices.toml` and `tors.toml` as hard links to one file. Each split writes that file anew, so no link leads to the folder's own.
Smaller clusters keep their copies, since an edit of one linked share would change the others.

**Left.** Copying the shares out still sends each box the whole list.

**Test.** `test_boxes_have_one_copy_of_a_list_that_grows_with_them`.
