# 812. A recording could not be rehearsed once absent racks had been brought in

**Found by** a model that tested absent racks beside recordings. `rehearse --from` ended with "the recorded state cannot be set up: ToR 12 is drained".

**Cause.** Two things said which racks were absent: the recorded drains, and `absent_tors` in the recorded settings. An undrain changes only the first, as a leader reads its file once.
A rehearsal is a new cluster, so it drained the listed racks, and then refused their circuits.

**Fix.** For the ToRs of a recording, its drains alone count. Leaving the key out of the recorded settings would not have helped someone who gives a copy of their own file to `--fabric`.

The same trial found that a result's warning named every drained part, up to 4,096 in one line. It now names eight.

**Tests.** `test_racks_that_were_brought_in_are_present_whatever_the_fabric_file_still_says`, and `test_results_name_only_the_first_few_drains`.
