# 4263. A reload kills a supervisor that has only just started (open)

**Found by** one chance failure of `test_nor_is_one_that_was_added_after_the_other_folders_were_copied` on a busy machine. The spare's machine logged nothing after its start, and none of its processes ran.

**How it shows.** `cluster serve` died of a `SIGHUP` that came 5 or 20 ms after its start, and survived one at 50 ms or later. A busy machine widens that window.

**Cause.** The supervisor handled the signal only once it had read its share. Until then the default action applied.

**Why it stays.** The command now blocks the signal as it begins, so a large share or a slow disk no longer widens the window. The time in which the program is loaded remains, and only the parent can close that. A supervisor that changes release is its own parent, and has no window.

**Cost.** That machine's processes do not run until the supervisor is started again.

**Test.** `test_a_reload_while_the_share_is_still_being_read_stops_nothing`, which failed before. The test above reloaded a supervisor that it had not seen running, and now waits for the whole cluster first.
